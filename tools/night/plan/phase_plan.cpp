#include "night/plan/phase_plan.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "night/plan/shuffle.hpp"

namespace sennit::night {
namespace {

constexpr std::size_t kSmallestPhaseBytes = 64;
constexpr int kChainRanks = 4;
constexpr double kLongestComputingNanosecondsPerByte = 0.25;

}  // namespace

/// Writes one rank's script for one step. A tag names one message of each sender in the step.
class PhasePlan::Writer {
 public:
  Writer(const PhasePlan& plan, int rank, std::uint32_t step) : plan_(plan), rank_(rank), step_(step) {}

  std::vector<Action> write() && {
    constexpr std::array kPhases = {&Writer::overlap, &Writer::late, &Writer::relay, &Writer::request};
    const Shuffle order(kPhases.size(), plan_.prng_(Draw::phase_order, step_));
    for (int place = 0; place < static_cast<int>(kPhases.size()); ++place) {
      (this->*kPhases[order.at(place)])();
      wait();
      compute(0.5);
    }
    return std::move(script_);
  }

 private:
  enum Tag { kOverlap = 0, kLate = 4, kRelay = 6, kQuestion, kAnswer };

  void overlap() {
    for (int tag = kOverlap; tag < kLate; ++tag) receive(source(tag), tag);
    for (int tag = kOverlap; tag < kLate; ++tag) send(destination(tag), tag);
    compute(1);
  }

  void late() {
    for (int tag = kLate; tag < kRelay; ++tag) send(destination(tag), tag);
    compute(1);
    for (int tag = kLate; tag < kRelay; ++tag) receive(source(tag), tag);
  }

  void relay() {
    const Shuffle line = line_for(kRelay);
    const int place = line.position_of(rank_);
    if (place % kChainRanks != 0) {
      receive(line.at(place - 1), kRelay);
      wait();
      compute(0.1);
    }
    if ((place + 1) % kChainRanks != 0 && place + 1 < plan_.ranks_) send(line.at(place + 1), kRelay);
  }

  void request() {
    receive(source(kQuestion), kQuestion);
    send(destination(kQuestion), kQuestion);
    wait();
    receive(destination(kQuestion), kAnswer);
    send(source(kQuestion), kAnswer);
  }

  // For each tag the ranks stand in a fresh random ring.
  Shuffle line_for(int tag) const { return {plan_.ranks_, plan_.prng_(Draw::phase_peers, step_, tag)}; }
  int along(int tag, int distance) const {
    const Shuffle line = line_for(tag);
    return line.at((line.position_of(rank_) + distance) % plan_.ranks_);
  }
  int destination(int tag) const { return along(tag, 1); }
  int source(int tag) const { return along(tag, plan_.ranks_ - 1); }

  void send(int to, int tag) { transfer(Action::Kind::send, rank_, to, tag); }
  void receive(int from, int tag) { transfer(Action::Kind::receive, from, from, tag); }

  /// Sizes spread evenly over the octaves.
  void transfer(Action::Kind kind, int sender, int peer, int tag) {
    const std::uint64_t key = plan_.prng_(Draw::phase_message, step_, tag, sender);
    Random random(key);
    const double range = static_cast<double>(plan_.largest_bytes()) / kSmallestPhaseBytes;
    const double factor = tag == kQuestion ? 1 : std::pow(range, random.fraction());
    const std::size_t size_bytes =
        std::min(static_cast<std::size_t>(kSmallestPhaseBytes * factor), plan_.largest_bytes());
    script_.push_back(
        {.kind = kind, .peer = peer, .tag = tag, .slot = slots_used_++, .size_bytes = size_bytes, .key = key});
  }

  /// Between half of this share of the longest computing and all of it.
  void compute(double share) {
    Random random(plan_.prng_(Draw::phase_computing, step_, rank_, script_.size()));
    const double longest = kLongestComputingNanosecondsPerByte * static_cast<double>(plan_.step_bytes_) * share;
    const auto nanoseconds = static_cast<Duration::rep>(longest * (1 + random.fraction()) / 2);
    script_.push_back({.kind = Action::Kind::compute, .duration = Duration(nanoseconds)});
  }

  void wait() {
    script_.push_back({.kind = Action::Kind::wait});
    slots_used_ = 0;
  }

  const PhasePlan& plan_;
  int rank_;
  std::uint32_t step_;
  std::size_t slots_used_ = 0;
  std::vector<Action> script_;
};

std::vector<Action> PhasePlan::script(int rank, std::uint32_t step) const { return Writer(*this, rank, step).write(); }

std::size_t PhasePlan::largest_bytes() const { return std::max(step_bytes_ / 4, kSmallestPhaseBytes); }

}  // namespace sennit::night
