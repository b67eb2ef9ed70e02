#include "pair_figures.hpp"

#include <fmt/core.h>

#include <cstdio>
#include <cstring>

#include "base/clock.hpp"
#include "night/step_summary.hpp"

namespace sennit::night {
namespace {

using Kind = Request::Kind;

constexpr std::size_t kPairRegionBytes = 64 << 20, kWindow = 64, kMiB = 1 << 20;
constexpr std::chrono::duration<double> kRunTime(0.5);

double microseconds(Duration time) { return time.count() / 1e3; }

class Pair {
 public:
  explicit Pair(Library& library) : library_(library), leads_(library.place().rank == 0) {
    library.allocate_window(kPairRegionBytes);
    memory_ = library.allocate_buffers(kPairRegionBytes + 2 * sizeof(std::uint64_t));
    library.share_windows();
  }

  void measure() {
    const StepSummary trips = chain([&] { ping_pong(); });
    print("latency_us", microseconds(trips.p50) / 2);
    print("latency_p99_us", microseconds(trips.p99) / 2);
    print("rate_8B_million_per_s", stream(Kind::send, 8, 2 * kWindow) / 1e6);
    print("rate_4K_million_per_s", stream(Kind::send, 4096, 2 * kWindow) / 1e6);
    print("send_GB_per_s", stream(Kind::send, kMiB, kPairRegionBytes / kMiB) * kMiB / 1e9);
    print("hot_GB_per_s", stream(Kind::send, kMiB, 1) * kMiB / 1e9);
    print("read_GB_per_s", stream(Kind::read, kMiB, kPairRegionBytes / kMiB) * kMiB / 1e9);
    print("write_GB_per_s", stream(Kind::write, kMiB, kPairRegionBytes / kMiB) * kMiB / 1e9);
    print("fetch_add_us", microseconds(chain([&] { fetch_add(); }).p50));
  }

 private:
  void post(Kind kind, std::size_t offset, std::size_t size, std::uint32_t tag = 0) {
    library_.post({kind, leads_ ? 1 : 0, tag, offset, memory_.subspan(offset, size), ++last_token_});
  }
  std::size_t wait() {
    finished_.clear();
    library_.wait(finished_);
    return finished_.size();
  }
  void complete(std::size_t count) {
    for (std::size_t done = 0; done < count;) done += wait();
  }

  /// Returns the leader's number on both ranks, once both have called it. The follower's answer confirms delivery.
  std::uint64_t agree(std::uint64_t number) {
    std::memcpy(&memory_[kPairRegionBytes], &number, sizeof number);
    for (const bool sends : {leads_, !leads_}) {
      post(sends ? Kind::send : Kind::receive, kPairRegionBytes, sizeof number, 1);
      complete(1);
    }
    std::memcpy(&number, &memory_[kPairRegionBytes], sizeof number);
    return number;
  }

  /// Grows the count until a run is long enough to time, and returns the rate of a last one of about `kRunTime`.
  template <class Run>
  double per_second(Run run) {
    const auto seconds_for = [&](std::size_t count) {
      const Time start = now();
      run(count);
      agree(0);
      return to_seconds(now() - start);
    };
    seconds_for(4);  // Connections are made on first use.
    for (std::size_t count = 16;; count *= 4) {
      const double share = seconds_for(count) / kRunTime.count();
      if (const std::size_t last = agree(share < 0.1 ? 0 : count / share + 1)) return last / seconds_for(last);
    }
  }

  template <class Step>
  StepSummary chain(Step step) {
    std::vector<Duration> times;
    per_second([&](std::size_t count) {
      times.resize(count);
      Time last = now();
      for (Duration& time : times) {
        step();
        const Time before = std::exchange(last, now());
        time = last - before;
      }
    });
    return StepSummary(std::move(times));
  }

  void ping_pong() {
    if (leads_) post(Kind::send, 0, 8);
    post(Kind::receive, 64, 8);
    complete(leads_ ? 2 : 1);
    if (!leads_) post(Kind::send, 64, 8), complete(1);
  }

  void fetch_add() {
    if (leads_) post(Kind::fetch_add, 0, 8), complete(1);
  }

  double stream(Kind kind, std::size_t size, std::size_t slots) {
    return per_second([&](std::size_t count) {
      if (!leads_ && kind != Kind::send) return;
      for (std::size_t posted = 0, done = 0; done < count; done += wait()) {
        for (; posted < std::min(count, done + (leads_ ? kWindow : 2 * kWindow)); ++posted) {
          post(leads_ ? kind : Kind::receive, posted % slots * size, size);
        }
      }
    });
  }

  void print(const char* name, double value) const {
    if (leads_) fmt::print("{{\"{}\":{}}}\n", name, value);
    std::fflush(stdout);
  }

  Library& library_;
  bool leads_;
  Bytes memory_;
  Token last_token_ = 0;
  std::vector<Library::Finished> finished_;
};

}  // namespace

int print_pair_figures(Library& library) {
  Pair(library).measure();
  return 0;
}

}  // namespace sennit::night
