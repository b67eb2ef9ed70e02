// A job that is hard on single ranks, written as many libfabric programs are: every rank polls without ever sleeping.
//
// In each step every rank takes a ticket from a counter at rank 0, and sends 64 to 256 KB to that step's root. The root
// posts 32 receives at a time, from any source, whose tags name the senders in rank order. So nearly all senders wait
// for it while it holds their unexpected messages. It checks every byte and every ticket, and then starts the next step
// through a tree. bench/run gather runs this on netlab.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "fabric_library.hpp"

namespace sennit::night {
namespace {

using Finished = Library::Finished;
using Words = std::vector<std::uint64_t>;

constexpr std::size_t kLeastWords = 8 << 10, kMostWords = 32 << 10;
constexpr int kReceivesAtOnce = 32, kFanOut = 8;
constexpr std::uint32_t kRelease = 0;

std::uint32_t tag_of(int sender) { return sender + 1; }

/// The first word is left for the ticket.
Words contribution(int rank, int step) {
  Random random(std::uint64_t{1} * step << 32 | rank);
  Words words(kLeastWords + random.below(kMostWords - kLeastWords));
  for (std::uint64_t& word : words) word = random.next();
  return words;
}

Bytes bytes_in(Words& words) { return std::as_writable_bytes(std::span(words)); }

class Gather {
 public:
  Gather(const std::string& provider, bool yields) : library_(provider, yields) {
    library_.allocate_window(sizeof(std::uint64_t));
    library_.share_windows();
  }

  bool reports() const { return rank_ == 0; }
  int ranks() const { return ranks_; }
  std::uint64_t wrong() const { return wrong_; }
  void finish() { library_.linger(); }

  /// The roots are spread over the job, and so over its machines.
  void run_step(int step, int steps) {
    root_ = static_cast<int>(std::int64_t{step} * ranks_ / steps);
    const int place = (rank_ + ranks_ - root_) % ranks_;
    place == 0 ? collect(step) : contribute(step);
    if (place != 0) complete({.kind = Request::Kind::receive, .peer = rank_at((place - 1) / kFanOut), .tag = kRelease});
    int children = 0;
    for (int child = place * kFanOut + 1; child <= place * kFanOut + kFanOut && child < ranks_; ++child, ++children) {
      library_.post({.kind = Request::Kind::send, .peer = rank_at(child), .tag = kRelease});
    }
    await(children);
  }

 public:
  int rank_at(int place) const { return (root_ + place) % ranks_; }

  void contribute(int step) {
    Words words = contribution(rank_, step);
    complete({.kind = Request::Kind::fetch_add, .buffer = bytes_in(words).first(sizeof words[0])});
    complete({.kind = Request::Kind::send, .peer = root_, .tag = tag_of(rank_), .buffer = bytes_in(words)});
  }

  void collect(int step) {
    std::vector<Words> buffers(kReceivesAtOnce, Words(kMostWords));
    std::vector<int> senders(kReceivesAtOnce);
    Words tickets;
    int next = 1;
    const auto post = [&](Token slot) {
      if (next == ranks_) return;
      senders[slot] = rank_at(next++);
      library_.post({Request::Kind::receive, kAnyRank, tag_of(senders[slot]), 0, bytes_in(buffers[slot]), slot});
    };
    for (Token slot = 0; slot < kReceivesAtOnce; ++slot) post(slot);
    while (std::ssize(tickets) < ranks_ - 1) {
      for (const auto [slot, size] : await(1)) {
        Words expected = contribution(senders[slot], step);
        tickets.push_back(expected[0] = buffers[slot][0]);
        wrong_ += size != bytes_in(expected).size() || std::memcmp(expected.data(), buffers[slot].data(), size) != 0;
        post(slot);
      }
    }
    std::ranges::sort(tickets);
    for (std::size_t i = 0; i < tickets.size(); ++i) wrong_ += tickets[i] != step * tickets.size() + i;
  }

  void complete(const Request& request) {
    library_.post(request);
    await(1);
  }

  std::vector<Finished> await(int least) {
    std::vector<Finished> finished;
    while (std::ssize(finished) < least) library_.wait(finished);
    return finished;
  }

  FabricLibrary library_;
  int rank_ = library_.place().rank, ranks_ = library_.place().ranks;
  int root_ = 0;
  std::uint64_t wrong_ = 0;
};

int run(const std::string& provider, int steps, bool yields) {
  Gather gather(provider, yields);
  std::vector<double> seconds;
  for (int step = 0; step < steps; ++step) {
    const Time start = now();
    timespec a,b; clock_gettime(CLOCK_PROCESS_CPUTIME_ID,&a);
    gather.run_step(step, steps);
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID,&b);
    if (gather.root_==gather.rank_) fmt::print(stderr,"[{:.1f}s cpu {}]\n",to_seconds(now()-start),(b.tv_sec-a.tv_sec)*1000+(b.tv_nsec-a.tv_nsec)/1000000);
    seconds.push_back(to_seconds(now() - start));
  }
  if (gather.reports()) {
    const double first = seconds.front();
    std::ranges::sort(seconds);
    fmt::print(
        R"({{"ranks": {}, "wrong": {}, "first_step_s": {:.3f}, "median_step_s": {:.3f}, "slowest_step_s": {:.3f}}})"
        "\n",
        gather.ranks(), gather.wrong(), first, seconds[seconds.size() / 2], seconds.back());
    std::fflush(stdout);
  }
  if (gather.wrong() != 0) fmt::print(stderr, "plugin-gather: a root found {} wrong\n", gather.wrong());
  gather.finish();
  return gather.wrong() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace sennit::night

int main(int argc, char** argv) try {
  CLI::App app("A shared counter and a gather over libfabric, with every rank polling");
  std::string provider = "sennit";
  int steps = 5;
  app.add_option("--provider", provider, "Such as 'tcp;ofi_rxm' or sennit");
  app.add_option("--steps", steps)->check(CLI::PositiveNumber);
  bool yields = false;
  app.add_flag("--yield", yields, "Offer the core after each poll that finds nothing");
  CLI11_PARSE(app, argc, argv);
  return sennit::night::run(provider, steps, yields);
} catch (const std::exception& error) {
  fmt::print(stderr, "plugin-gather: {}\n", error.what());
  return 1;
}
