#include "bulk_figures.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <stdexcept>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "night/contents.hpp"

namespace sennit::night {
namespace {

using Kind = Request::Kind;

constexpr std::size_t kRegionBytes = 1 << 30, kInFlight = 4;
constexpr int kTimedPasses = 2;
constexpr std::size_t kIdleTrips = 2000;
constexpr Token kFirstSmallToken = 1 << 30;

class Bulk {
 public:
  Bulk(Library& library, std::size_t size_bytes)
      : library_(library),
        leads_(library.place().rank == 0),
        size_(size_bytes),
        count_(std::max(kRegionBytes / size_, 1UL)) {
    window_ = library.allocate_window(count_ * size_);
    const Bytes buffers = library.allocate_buffers(window_.size() + 2 * sizeof(std::uint64_t));
    buffer_ = buffers.first(window_.size());
    signal_ = buffers.subspan(window_.size(), sizeof(std::uint64_t));
    echo_ = buffers.subspan(window_.size() + signal_.size(), signal_.size());
    library.share_windows();
  }

  void print(const char* name, Kind kind) {
    pass(kind);  // Connections are made, and windows opened, on first use.
    Duration total{};
    cpu_ = {};
    for (int i = 0; i < kTimedPasses; ++i) total += pass(kind);
    meet();
    const double gigabytes = kTimedPasses * static_cast<double>(window_.size()) / 1e9;
    if (leads_) {
      fmt::print("{{\"{0}, ms a GB\":{1},\"{0}, CPU ms a GB\":{2}}}\n", name, to_seconds(total) * 1e3 / gigabytes,
                 to_seconds(cpu_ + load<Duration>(signal_.data())) * 1e3 / gigabytes);
    }
    std::fflush(stdout);
  }

  /// Prints the 99th percentile of the round trips of 8 bytes to the same peer, while `transfers` large sends go.
  void print_round_trips(const char* name, std::size_t transfers) {
    std::vector<Duration> trips;
    std::size_t posted = 0, done = 0;
    const auto await = [&](std::size_t small) {
      while (small != 0) {
        for (; posted < std::min(transfers, done + kInFlight); ++posted)
          post(leads_ ? Kind::send : Kind::receive, posted);
        wait();
        for (const Library::Finished& each : finished_) each.token >= kFirstSmallToken ? --small : ++done;
      }
    };
    const auto post_small = [&](Kind kind) {
      const Bytes word = kind == Kind::send ? signal_ : echo_;
      library_.post({kind, other(), 2, 0, word, kFirstSmallToken + ++last_token_});
    };
    meet();
    for (bool goes_on = true; goes_on;) {
      const Time start = now();
      if (leads_)
        store<std::uint64_t>(signal_.data(), done < transfers || (transfers == 0 && trips.size() < kIdleTrips));
      post_small(Kind::receive);
      if (!leads_) await(1);
      post_small(Kind::send);
      await(leads_ ? 2 : 1);
      trips.push_back(now() - start);
      goes_on = load<std::uint64_t>((leads_ ? signal_ : echo_).data()) != 0;
    }
    while (done < transfers) done += wait();
    std::ranges::sort(trips);
    if (leads_) fmt::print("{{\"{}, p99 in us\":{}}}\n", name, to_seconds(trips[trips.size() * 99 / 100]) * 1e6);
  }
  std::size_t count() const { return count_; }

 private:
  /// Returns the time until all data has arrived. Making and checking it is left out.
  Duration pass(Kind kind) {
    const Bytes mine = leads_ || kind == Kind::send ? buffer_ : window_;
    const bool is_source = leads_ != (kind == Kind::read);
    ++key_;
    if (is_source) fill(mine, key_);
    meet();
    const Time start = now();
    const Duration cpu_before = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    if (leads_ || kind == Kind::send) stream(leads_ ? kind : Kind::receive);
    meet();
    const Duration time = now() - start;
    cpu_ += read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
    if (!is_source && !holds(mine, key_)) throw std::runtime_error("wrong bytes arrived");
    return time;
  }

  void stream(Kind kind) {
    for (std::size_t posted = 0, done = 0; done < count_; done += wait()) {
      for (; posted < std::min(count_, done + kInFlight); ++posted) post(kind, posted);
    }
  }

  void post(Kind kind, std::size_t index) {
    library_.post({kind, other(), 0, index * size_, buffer_.subspan(index * size_, size_), ++last_token_});
  }

  /// It leaves the other rank's `cpu_` in `signal_` at the leader.
  void meet() {
    for (const bool sends : {leads_, !leads_}) {
      if (sends) store(signal_.data(), cpu_);
      library_.post({sends ? Kind::send : Kind::receive, other(), 1, 0, signal_, ++last_token_});
      while (wait() == 0) continue;
    }
  }

  std::size_t wait() {
    finished_.clear();
    library_.wait(finished_);
    return finished_.size();
  }

  int other() const { return leads_ ? 1 : 0; }

  Library& library_;
  bool leads_;
  std::size_t size_, count_;
  Bytes window_, buffer_, signal_, echo_;
  Duration cpu_{};  ///< What all of this rank's threads have used in the timed passes.
  std::uint64_t key_ = 0;
  Token last_token_ = 0;
  std::vector<Library::Finished> finished_;
};

}  // namespace

int print_bulk_figures(Library& library, std::size_t size_bytes) {
  Bulk bulk(library, size_bytes);
  bulk.print("send", Kind::send);
  bulk.print("read", Kind::read);
  bulk.print("write", Kind::write);
  bulk.print_round_trips("idle round trip", 0);
  bulk.print_round_trips("round trip beside sends", bulk.count());
  return 0;
}

}  // namespace sennit::night
