#include "providers/loss/injected_loss.hpp"

#include <deque>
#include <vector>

#include "base/random.hpp"
#include "providers/burst_cutter.hpp"

namespace sennit {
namespace {

/// Takes packets out of bursts at random.
class Thinner {
 public:
  Thinner(double chance, std::uint64_t seed) : chance_(chance), random_(seed) {}

  /// The pieces of the result are good until the next call.
  Burst thin(Burst burst) {
    survivors_.clear();
    for (BurstCutter cutter(burst); !cutter.done();) {
      const bool lost = random_.chance(chance_);
      cutter.next_packet([&](const BurstPiece& part) {
        if (!lost) keep(part);
      });
    }
    burst.pieces = survivors_;
    return burst;
  }
  Thinner another() { return {chance_, random_.next()}; }

 private:
  void keep(const BurstPiece& part) {
    BurstPiece* last = survivors_.empty() ? nullptr : &survivors_.back();
    if (last != nullptr && last->key == part.key && last->bytes.data() + last->bytes.size() == part.bytes.data()) {
      last->bytes = {last->bytes.data(), last->bytes.size() + part.bytes.size()};
    } else {
      survivors_.push_back(part);
    }
  }

  double chance_;
  Random random_;
  std::vector<BurstPiece> survivors_;
};

class LossyLane final : public DatagramLane {
 public:
  LossyLane(std::unique_ptr<DatagramLane> inner, Thinner thinner)
      : inner_(std::move(inner)), thinner_(std::move(thinner)) {}

  bool send(const Burst& burst) override {
    const Burst thinned = thinner_.thin(burst);
    return thinned.pieces.empty() || inner_->send(thinned);
  }
  bool receive(Bytes space, Arrival& arrival) override { return inner_->receive(space, arrival); }

 private:
  std::unique_ptr<DatagramLane> inner_;
  Thinner thinner_;
};

class LossyProvider final : public DatagramProvider {
 public:
  LossyProvider(std::unique_ptr<DatagramProvider> inner, double percent, std::uint64_t seed)
      : inner_(std::move(inner)), thinner_(percent / 100, seed) {}

  ProviderLimits limits() const override {
    // Each hole in the middle of a burst may split a piece in two, so leave room.
    ProviderLimits limits = inner_->limits();
    limits.burst_packets = std::min(limits.burst_packets, limits.burst_pieces);
    limits.burst_pieces -= (limits.burst_packets - 1) / 2;
    return limits;
  }

  std::size_t send(std::span<const Burst> bursts) override {
    std::size_t count = 0;
    for (; count < bursts.size() && send_survivors(bursts[count]); ++count) ++accepted_;
    forget_finished();
    return count;
  }

  std::size_t unfinished_sends() override {
    forget_finished();
    return passed_on_.empty() ? 0 : accepted_ - passed_on_.front();
  }

  Address address() const override { return inner_->address(); }
  std::vector<Address> adapters() const override { return inner_->adapters(); }
  std::optional<std::size_t> path_packet_bytes(const Address& to) override { return inner_->path_packet_bytes(to); }
  ProviderDrops drops() const override { return inner_->drops(); }
  std::size_t receive(std::span<Arrival> arrivals) override { return inner_->receive(arrivals); }
  int wait_descriptor() const override { return inner_->wait_descriptor(); }
  bool prepare_to_sleep() override { return inner_->prepare_to_sleep(); }
  std::optional<MemoryKey> register_memory(ConstBytes range) override { return inner_->register_memory(range); }
  void deregister_memory(MemoryKey key) override { inner_->deregister_memory(key); }
  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override {
    std::unique_ptr<DatagramLane> lane = inner_->open_lane(number);
    return lane ? std::make_unique<LossyLane>(std::move(lane), thinner_.another()) : nullptr;
  }

 private:
  bool send_survivors(const Burst& burst) {
    const Burst thinned = thinner_.thin(burst);
    if (thinned.pieces.empty()) return true;
    if (inner_->send({&thinned, 1}) == 0) return false;
    passed_on_.push_back(accepted_);
    return true;
  }

  void forget_finished() {
    for (const std::size_t unfinished = inner_->unfinished_sends(); passed_on_.size() > unfinished;) {
      passed_on_.pop_front();
    }
  }

  std::unique_ptr<DatagramProvider> inner_;
  Thinner thinner_;
  std::uint64_t accepted_ = 0;
  /// The numbers of the bursts that the inner provider still holds. One that was lost whole finishes in its turn.
  std::deque<std::uint64_t> passed_on_;
};

}  // namespace

std::unique_ptr<DatagramProvider> with_injected_loss(std::unique_ptr<DatagramProvider> provider, double percent,
                                                     std::uint64_t seed) {
  if (percent <= 0) return provider;
  return std::make_unique<LossyProvider>(std::move(provider), percent, seed);
}

}  // namespace sennit
