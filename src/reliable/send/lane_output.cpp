#include "reliable/send/lane_output.hpp"

#include <bit>

#include "providers/burst_cutter.hpp"
#include "reliable/loss/loss_detector.hpp"

namespace sennit::reliable {
namespace {

// Without workers, lanes gain only their flows. Those must be tried first, which costs as much as 200 KB of data.
constexpr std::uint64_t kTimesMoreWithoutWorkers = 8;
constexpr std::size_t kLeastTurnToWakeFor = 8 << 10;
// A worker takes some bursts' time to wake, and the caller pays for part of that. See journal/waking-workers.md.
constexpr std::size_t kBytesToWakeForEachPeer = 2 * ProviderLimits::most_burst_bytes;
constexpr Duration kSharingAfterTurn = std::chrono::milliseconds(4);  // Unless the worker falls asleep before.
constexpr Duration kLookPeriod = std::chrono::microseconds(200);
// Loss recovery has long since repeated a burst that has waited so long for room.
constexpr Duration kLongestRefusal = std::chrono::milliseconds(20);
// A turn that takes so long has met a full device or a stuck worker. The caller then does better alone.
constexpr Duration kLongestTurn = std::chrono::milliseconds(2), kRestAfterLateTurn = 50 * kLongestTurn;

constexpr std::uint64_t bit_of(std::size_t index) { return std::uint64_t{1} << index; }

/// The first of the set bits from `start` on, in a circle. There must be one.
std::size_t first_from(std::uint64_t bits, int start) {
  return (start + std::countr_zero(std::rotr(bits, start))) % 64;
}

}  // namespace

bool LaneBurst::gather(SendStream& stream) {
  std::size_t done = 0;
  for (ConstBytes& piece : pieces) {
    piece = stream.piece_at(header.offset + done);
    done += piece.size();
    if (done >= bytes) return true;
  }
  return false;
}

bool LaneOutput::suits(std::uint64_t backlog, Time now) {
  return backlog >= (now < shares_until_ ? 2 : 1) * least_bytes_ && provider_has_lanes_ &&
         (backlog >= kTimesMoreWithoutWorkers * least_bytes_ || crew_.has_idle_cores(now)) && open();
}

bool LaneOutput::open() {
  if (ring_) return true;
  std::vector<Lane> lanes(crew_.size());
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    lanes[index].socket = provider_.open_lane(index);
    if (!lanes[index].socket) return provider_has_lanes_ = false;
  }
  ring_ = std::make_unique<Ring>();
  lanes_ = std::move(lanes);
  return true;
}

// While the caller sends one burst, each worker may finish one and begin the next.
std::size_t LaneOutput::bursts_wanted(const Address& to, Time now) {
  const std::size_t working = crew_.working();
  if (waiting() > 2 * working || last_turn_for(to)) return 0;
  // A few bursts are enough to call workers for, and the caller may have to send them all.
  return working != 0 ? kBurstsInTurn : crew_.has_idle_cores(now) ? kBurstsInTurn / lanes::kStretch : 1;
}

std::size_t LaneOutput::prepare(const LaneBurst& burst, SentRecord* record, bool is_spread) {
  const std::size_t index = first_from(~busy_.load(), oldest_.load(std::memory_order_relaxed));
  oldest_.store(static_cast<int>((index + 1) % kJobs), std::memory_order_relaxed);
  busy_ |= bit_of(index);
  turns_ &= ~bit_of(index);
  last_turns_ &= turns_;
  if (!burst.uncopied.bytes.empty()) copying_ |= bit_of(index);
  if (record != nullptr) record->on_lanes = true;
  ring_->notes[index] = {record, burst.route.to, time_};
  Job& job = ring_->jobs[index];
  job.burst = burst;
  job.is_spread = is_spread;
  job.finished.clear();
  job.follower.store(kNobody, std::memory_order_relaxed);
  job.state.store(State::waiting, std::memory_order_relaxed);
  idle_ = false;
  return index;
}

// The workers still have their last bursts to send when this returns, so they do not wait for the next record.
void LaneOutput::finish_copies(Time now) {
  crew_.call(*this, waiting(), now);
  Lane& lane = lanes_.front();
  while ((ready_ & copying_) != 0 && send(lane, crew_.time(now)) && build_next(lane, crew_.time(now))) continue;
  // If the provider has no room, the rest is only copied.
  const Mask taken_back = ready_.fetch_and(~copying_) & copying_;
  for (; copying_ != 0; copying_ &= copying_ - 1) {
    const int index = std::countr_zero(copying_);
    Job& job = ring_->jobs[index];
    if ((taken_back & bit_of(index)) != 0) {
      job.burst.uncopied.copy();
    } else {
      crew_.await([&] { return job.state == State::past; });
    }
  }
  ready_ |= taken_back;
}

// One worker gains as much as three, since the caller then has about as much left to do.
void LaneOutput::note_turn(std::size_t bytes, std::size_t peers_waiting, const AreWaiting& are_waiting, Time now) {
  if (peers_waiting < least_peers_ || bytes < kLeastTurnToWakeFor || now < rests_until_ || !provider_has_lanes_) return;
  if (!crew_.has_spare_cores(now)) return;
  if ((crew_.working() == 0 && !are_waiting(least_peers_ * kBytesToWakeForEachPeer)) || !open()) return;
  shares_until_ = now + kSharingAfterTurn;
  crew_.call(*this, 1, now);
}

void LaneOutput::begin_turn(const LaneBurst& burst, SentRecord& record) {
  open_turn_ = prepare(burst, &record, false);
  turns_ |= bit_of(*open_turn_);
}

void LaneOutput::end_turn() {
  if (!open_turn_) return;
  const std::size_t index = *std::exchange(open_turn_, std::nullopt);
  const std::optional<std::size_t> last = last_turn_for(ring_->notes[index].to);
  if (last) last_turns_ &= ~bit_of(*last);
  turns_ |= bit_of(index);
  last_turns_ |= bit_of(index);
  std::uint8_t nobody = kNobody;
  if (!last || !ring_->jobs[*last].follower.compare_exchange_strong(nobody, index)) ready_ |= bit_of(index);
}

std::optional<std::size_t> LaneOutput::last_turn_for(const Address& to) const {
  for (Mask left = last_turns_; left != 0; left &= left - 1) {
    const int index = std::countr_zero(left);
    if (ring_->notes[index].to == to && (busy_ & bit_of(index)) != 0) return index;
  }
  return std::nullopt;
}

std::size_t LaneOutput::send_behind_turns(std::span<const Burst> bursts) {
  std::size_t taken = 0;
  for (; taken < bursts.size(); ++taken) {
    const Burst& burst = bursts[taken];
    if (open_turn_) {
      const LaneBurst& begun = ring_->jobs[*open_turn_].burst;
      const std::size_t full = begun.bytes / (begun.route.packet_bytes - begun.codec.overhead_bytes());
      if (size_bytes(burst) > (packets_in_burst(limits_, burst.packet_bytes) - full) * burst.packet_bytes) end_turn();
    }
    const bool is_for_lane = (shares_ && busy() < kMostTurns / 2 + 1) || last_turn_for(burst.to);
    // The packet builder would take a burst that is not the device's for one that the device has finished.
    if (!open_turn_ && (!is_for_lane || !has_free_job() || provider_.unfinished_sends() != 0)) {
      if (provider_.send({&burst, 1}) == 0) break;
      continue;
    }
    if (!open_turn_) open_turn_ = prepare({.route = burst}, nullptr, false);
    std::vector<std::byte>& finished = ring_->jobs[*open_turn_].finished;
    for (const BurstPiece& piece : burst.pieces)
      finished.insert(finished.end(), piece.bytes.begin(), piece.bytes.end());
    end_turn();
  }
  return taken;
}

void LaneOutput::give_up_late_turns(Time now) {
  for (Mask left = turns_; left != 0; left &= left - 1) {
    if (now - ring_->notes[std::countr_zero(left)].added_at > kLongestTurn)
      rests_until_ = std::max(rests_until_, now + kRestAfterLateTurn);
  }
  if (now >= rests_until_) return;
  for (last_turns_ = 0; turns_ != 0; turns_ &= turns_ - 1) release_follower(ring_->jobs[std::countr_zero(turns_)]);
}

void LaneOutput::withdraw(const SentRecord* record) {
  for (Mask left = busy_; left != 0; left &= left - 1) {
    const int index = std::countr_zero(left);
    if (record != nullptr && ring_->notes[index].record != record) continue;
    std::atomic<State>& state = ring_->jobs[index].state;
    if (State seen = State::waiting; !state.compare_exchange_strong(seen, State::past) && seen != State::past)
      crew_.await([&] { return state == State::past; });
  }
}

bool LaneOutput::help(Time now) {
  Lane& lane = lanes_.front();
  time_ = now = crew_.time(now);
  turns_ &= busy_;
  last_turns_ &= turns_;
  // The peer would soon take the burst of a worker that has lost its core for lost, and the loss for congestion.
  const bool looks = now - looked_at_ > kLookPeriod;
  if (looks) give_up_late_turns(now);
  if (!send(lane, now)) return false;
  if (looks) {
    crew_.lend_core();
    looked_at_ = now;
  }
  const std::size_t bursts = waiting();
  if (bursts > 1 && turns_ == 0) crew_.call(*this, bursts - 1, now);
  // The caller has arrivals to read, so it leaves turns to the workers while they keep up.
  const bool leaves = turns_ != 0 && bursts <= crew_.working() && !looks;
  const bool has_room = leaves || !build_next(lane, crew_.time(now)) || send(lane, now);
  if (bytes_by_workers_.load(std::memory_order_relaxed) != 0)
    statistics_.bytes_by_workers += bytes_by_workers_.exchange(0, std::memory_order_relaxed);
  idle_ = has_room && (turns_ & busy_) == 0 && waiting() == 0;
  return has_room;
}

bool LaneOutput::step(std::size_t lane_number, Time now) {
  Lane& lane = lanes_[lane_number];
  if (lane.built.bytes.empty()) {
    if (!build_next(lane, now)) return false;
    bytes_by_workers_.fetch_add(lane.built.bytes.size(), std::memory_order_relaxed);
  }
  return send(lane, now);
}

void LaneOutput::release_follower(Job& job) {
  if (const std::uint8_t follower = job.follower.exchange(kTooLate); follower < kJobs) ready_ |= bit_of(follower);
}

void LaneOutput::finish(std::size_t index) {
  release_follower(ring_->jobs[index]);
  busy_ &= ~bit_of(index);
}

bool LaneOutput::build_next(Lane& lane, Time now) {
  for (Mask ready; (ready = ready_.load(std::memory_order_relaxed)) != 0;) {
    lane.job = first_from(ready, oldest_.load(std::memory_order_relaxed));
    if ((ready_.fetch_and(~bit_of(lane.job)) & bit_of(lane.job)) == 0) continue;
    Job& job = ring_->jobs[lane.job];
    const auto end_claim = [&](Job* claimed) {
      claimed->state.store(State::past, std::memory_order_release);
      if (lane.built.bytes.empty()) finish(lane.job);
    };
    const std::unique_ptr<Job, decltype(end_claim)> claim(&job, end_claim);
    if (State waiting = State::waiting; !job.state.compare_exchange_strong(waiting, State::building)) continue;
    lane.built = {{lane.staging.get(), build(lane, job, now)}};
    lane.burst = job.burst.route;
    lane.burst.pieces = {&lane.built, 1};
    lane.built_at = now;
    return true;
  }
  return false;
}

std::size_t LaneOutput::build(Lane& lane, Job& job, Time now) {
  job.burst.uncopied.copy();
  const LaneBurst& burst = job.burst;
  wire::Header header = burst.header;
  // The lowest bits may name the adapter.
  const wire::Timestamp late = std::max(wire::timestamp_of(now), header.timestamp) - header.timestamp;
  if (job.is_spread) header.timestamp += late - late % LossDetector::kLanes;

  const std::size_t overhead = burst.codec.overhead_bytes(), payload = burst.route.packet_bytes - overhead;
  const std::size_t packets = burst.bytes != 0 ? (burst.bytes + payload - 1) / payload : 0;
  const Bytes to(lane.staging.get(), burst.bytes + packets * overhead);
  const auto next_piece = [piece = burst.pieces.begin()]() mutable { return *piece++; };
  if (!to.empty()) burst.codec.seal(to, burst.route.packet_bytes, header, burst.first_number, 0, next_piece);
  if (!job.finished.empty()) std::memcpy(to.data() + to.size(), job.finished.data(), job.finished.size());
  return to.size() + job.finished.size();
}

bool LaneOutput::send(Lane& lane, Time now) {
  if (lane.built.bytes.empty()) return true;
  if (now - lane.built_at < kLongestRefusal && !lane.socket->send(lane.burst)) return false;
  lane.built = {};
  finish(lane.job);
  return true;
}

}  // namespace sennit::reliable
