// A rank of a surviving job. Each step is a collective of a kind and size that all ranks draw alike, with a message to
// the next rank under way beside it. Every result is checked, and names its epoch. After a failure it recovers.
#include <algorithm>
#include <random>

#include "record.h"
#include "sennit/sennit.hpp"

namespace {

using namespace sennit;
using Words = std::vector<std::uint64_t>;

class Step {
 public:
  Step(Job& job, Group& group, std::uint64_t number)
      : group_(group), stamp_(std::uint64_t{job.epoch()} << 32 | number) {}

  bool run(std::size_t largest) {
    std::mt19937_64 draw(stamp_);
    const int ranks = group_.size();
    const int me = group_.rank();
    const int root = static_cast<int>(draw() % ranks);
    const std::size_t most = draw() % 40 == 0 ? largest / 8 / ranks : draw() % 4 == 0 ? 20000 : 100;
    count_ = 1 + draw() % most;
    Words in = block(me, 0);
    Words out(count_);
    Words expected;
    switch (draw() % 5) {
      case 0:
        group_.all_reduce(in, out);
        expected = sum(0);
        break;
      case 1:
        out = in;
        group_.broadcast(out, root);
        expected = block(root, 0);
        break;
      case 2:
        out.resize(count_ * ranks);
        group_.async_all_gather(in, out).wait().check();
        for (int rank = 0; rank < ranks; ++rank) append(expected, block(rank, 0));
        break;
      case 3:
        for (int rank = 1; rank < ranks; ++rank) append(in, block(me, rank));
        group_.reduce_scatter(in, out);
        expected = sum(me);
        break;
      default:
        for (int rank = 1; rank < ranks; ++rank) append(in, block(me, rank));
        out.resize(in.size());
        group_.all_to_all(in, out);
        for (int rank = 0; rank < ranks; ++rank) append(expected, block(rank, me));
    }
    std::ranges::fill(in, 0xbad);
    return out == expected;
  }

 private:
  static void append(Words& whole, const Words& part) { whole.insert(whole.end(), part.begin(), part.end()); }

  Words block(std::uint64_t from, std::uint64_t to) const {
    Words words(count_);
    fill(words.data(), count_ * 8, stamp_ ^ from << 56 ^ to << 48);
    return words;
  }

  Words sum(int to) const {
    Words total(count_);
    for (int rank = 0; rank < group_.size(); ++rank)
      std::ranges::transform(total, block(rank, to), total.begin(), std::plus());
    return total;
  }

  Group& group_;
  std::uint64_t stamp_;
  std::size_t count_ = 0;
};

void run_epoch(Job& job, const Arguments& arguments) {
  std::uint64_t roster = 0;
  for (const std::uint64_t member : job.all_gather(arguments.incarnation << 16 | arguments.rank))
    roster = roster * 1000003 + member;
  record("roster %u %d %" PRIu64, job.epoch(), job.size(), roster);
  Group half = job.world().split(job.rank() % 2);
  for (std::uint64_t number = 0; job.world().all_reduce(int{closing}) == 0; ++number) {
    const std::uint64_t stamp = std::uint64_t{job.epoch()} << 32 | number;
    std::uint64_t passed = 0;
    const Peer next{static_cast<std::uint32_t>((job.rank() + 1) % job.size())};
    job.endpoint().inject(next, 1, bytes_of(stamp)).check();
    if (!Step(job, number % 3 == 0 ? half : job.world(), number).run(arguments.largest))
      record("wrong the result of a collective");
    job.endpoint().async_receive(kAnyPeer, 1, bytes_of(passed)).wait().check();
    if (passed != stamp) record("wrong a message of another step or epoch");
    record("step %u %" PRIu64, job.epoch(), number);
    usleep(static_cast<useconds_t>(kTickSeconds * 1e6));
  }
  job.finish();
}

}  // namespace

int main(int count, char** words) {
  const Arguments arguments = begin(count, words);
  try {
    Job job = Job::join({.survive = true});
    record("open");
    while (true) {
      try {
        run_epoch(job, arguments);
        record("ended");
        return 0;
      } catch (const PeerFailed& error) {
        record("failed %u %s", job.epoch(), name(error.code()).data());
      }
      const std::size_t lost = job.recover().lost.size();
      record("recovered %u %zu", job.epoch(), lost);
    }
  } catch (const Error& error) {
    record("gave-up %s %s", name(error.code()).data(), error.what());
    return 1;
  }
}
