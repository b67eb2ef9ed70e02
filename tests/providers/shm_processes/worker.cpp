#include "providers/shm_processes/worker.hpp"

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/clock.hpp"
#include "base/random.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

// Fills every buffer that the library has given back. No payload holds this byte.
constexpr std::byte kPoison{0xa5};
constexpr std::size_t kPatterns = 1 << 16;
// The promised 10 s, and as much again for a loaded machine.
constexpr Duration kOverdue = 20s;

bool all_are(ConstBytes bytes, std::byte value) {
  return bytes.empty() || (bytes[0] == value && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

RegionKey key_for_writer(int rank) { return RegionKey{mix(rank + 1)}; }

/// One operation after another with one peer. Its two buffers take turns, so that each rests in poison for a while.
struct Lane {
  int peer;
  Operation operation;  ///< A transport that writes reads it back next.
  std::array<std::vector<std::byte>, 2> buffers;
  Tag tag = 0;  ///< Says which pattern, and how much of it.
  Time since = kNever;
};

class Worker {
 public:
  Worker(int rank, const std::vector<Address>& addresses, const Workload& workload, Ledger& ledger, std::uint64_t seed)
      : workload_(workload),
        row_(ledger.of[rank]),
        random_(seed),
        fabric_({.providers = "shm", .key = "storm", .peer_timeout = workload.peer_timeout}),
        endpoint_(domain_, {.address = addresses[rank]}) {
    for (std::size_t i = 0; i < kPatterns + workload.largest; ++i) patterns_.push_back(std::byte(mix(i) & 0x7f));
    const std::vector<std::byte> rested(workload.largest, kPoison);
    for (int peer = 0; peer < workload.workers; ++peer) {
      peers_.insert(addresses[peer], Identity::kFirst);
      if (peer == rank) continue;
      regions_.emplace_back(domain_, windows_.emplace_back(workload.largest),
                            RegionOptions{.key = key_for_writer(peer)});
      using enum Operation;
      for (const Operation operation : {send, send, receive, write})
        lanes_.push_back({peer, operation, {rested, rested}});
    }
    own_key_ = key_for_writer(rank);
    endpoint_.enable(peers_, {.send_queue = &queue_, .receive_queue = &queue_});
  }

  void step() {
    const Time start = now();
    for (Lane& lane : lanes_) {
      if (lane.since == kNever && post(lane).ok()) lane.since = start;
      if (lane.since != kNever && start - lane.since > kOverdue) ++row_.overdue;
    }
    std::array<Completion, 32> batch;
    for (const Completion& done : std::span(batch).first(queue_.wait(batch, 10ms))) {
      if (is_peer_failure(done.status.code())) peers_.forget_keys(done.peer).check();
      finish(done);
    }
    row_.fetched_bytes = endpoint_.statistics().shm_single_copy_bytes;
  }

 private:
  ConstBytes content_of(Tag tag) const {
    return ConstBytes(patterns_).subspan(tag % kPatterns, std::min<std::size_t>(tag / kPatterns, workload_.largest));
  }

  Status post(Lane& lane) {
    const Peer peer = Peer(lane.peer);
    const Bytes whole = lane.buffers[0];
    if (lane.operation == Operation::receive) return endpoint_.receive(peer, 0, whole, {&lane, ~Tag{0}});
    if (lane.operation == Operation::read) {
      return endpoint_.read(peer, {own_key_}, whole.first(content_of(lane.tag).size()), {&lane});
    }
    const std::size_t limit = random_.chance(0.3) ? workload_.largest : workload_.largest >> random_.below(18);
    lane.tag = random_.below(limit + 1) * kPatterns + random_.below(kPatterns);
    const Bytes data = whole.first(content_of(lane.tag).size());
    std::ranges::copy(content_of(lane.tag), data.begin());
    const Status status = lane.operation == Operation::send ? endpoint_.send(peer, lane.tag, data, {&lane})
                                                            : endpoint_.write(peer, {own_key_}, data, {&lane});
    if (!status.ok()) std::ranges::fill(data, kPoison);
    return status;
  }

  void finish(const Completion& done) {
    Lane& lane = *static_cast<Lane*>(done.context);
    Ledger::Pair& pair = row_.with[lane.peer];
    const bool receiving = lane.operation == Operation::receive;
    if (!done.status.ok()) {
      ++pair.failed;
    } else if (receiving || lane.operation == Operation::read) {
      const ConstBytes expected = content_of(receiving ? done.tag : lane.tag);
      const ConstBytes found = ConstBytes(lane.buffers[0]).first(done.size);
      const bool right =
          found.size() == expected.size() && std::memcmp(found.data(), expected.data(), found.size()) == 0;
      const bool of_new_incarnation = !receiving && all_are(found, std::byte{0});
      pair.wrong_bytes += !right && !of_new_incarnation;
      ++(receiving ? pair.received : pair.read_back);
      row_.bytes += done.size;
    }
    rest(lane, !receiving ? content_of(lane.tag).size() : done.status.ok() ? done.size : workload_.largest);
    if (lane.operation == Operation::read) {
      lane.operation = Operation::write;
    } else if (lane.operation == Operation::write && done.status.ok()) {
      lane.operation = Operation::read;
    }
  }

  // The bytes that the operation could not use are poison still, unless it overran.
  void rest(Lane& lane, std::size_t used) {
    std::memset(lane.buffers[0].data(), static_cast<int>(kPoison), used);
    std::swap(lane.buffers[0], lane.buffers[1]);
    row_.late_writes += !all_are(lane.buffers[0], kPoison);
    lane.since = kNever;
  }

  const Workload& workload_;
  Ledger::Row& row_;
  Random random_;
  std::vector<std::byte> patterns_;
  std::deque<std::vector<std::byte>> windows_;
  std::deque<Lane> lanes_;
  RegionKey own_key_{};
  Fabric fabric_;
  Domain domain_{fabric_};
  AddressVector peers_{domain_};
  CompletionQueue queue_{domain_};
  std::vector<MemoryRegion> regions_;
  Endpoint endpoint_;
};

}  // namespace

void run_worker(int rank, const std::vector<Address>& addresses, const Workload& workload, Ledger& ledger,
                std::uint64_t seed) {
  workload.prepare(rank);
  for (Worker worker(rank, addresses, workload, ledger, seed);; workload.between(rank)) worker.step();
}

}  // namespace sennit::shm
