#include "reliable/send/lane_output.hpp"

#include <bit>

#include "reliable/loss/loss_detector.hpp"

namespace sennit::reliable {
namespace {

// Without workers, lanes gain only their flows. Those must be tried first, which costs as much as 200 KB of data.
constexpr std::uint64_t kTimesMoreWithoutWorkers = 8;
constexpr Duration kLookPeriod = std::chrono::microseconds(200);
// Loss recovery has long since repeated a burst that has waited so long for room.
constexpr Duration kLongestRefusal = std::chrono::milliseconds(20);

}  // namespace

bool LaneOutput::has_use(std::uint64_t backlog, Time now) {
  if (!provider_has_lanes_ || (backlog < kTimesMoreWithoutWorkers * least_bytes_ && !crew_.has_idle_cores(now)))
    return false;
  return ring_size_ != 0 || open();
}

bool LaneOutput::open() {
  std::vector<Lane> lanes(crew_.size());
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    lanes[index].socket = provider_.open_lane(index);
    if (!lanes[index].socket) return provider_has_lanes_ = false;
  }
  const std::size_t ring_size = std::bit_ceil(4 * lanes.size() + kBurstsInTurn);
  jobs_ = std::make_unique<Job[]>(ring_size);
  records_.resize(ring_size);
  lanes_ = std::move(lanes);
  ring_size_ = ring_size;
  return true;
}

// While the caller sends one burst, each worker may finish one and begin the next.
std::size_t LaneOutput::bursts_wanted(Time now) {
  const std::size_t working = crew_.working();
  if (waiting() > 2 * working) return 0;
  // A few bursts are enough to call workers for, and the caller may have to send them all.
  return working != 0 ? kBurstsInTurn : crew_.has_idle_cores(now) ? kBurstsInTurn / lanes::kStretch : 1;
}

bool LaneOutput::add(const LaneBurst& burst, const SentRecord& record) {
  if (waiting() >= ring_size_) return false;
  const std::size_t index = added_.load(std::memory_order_relaxed) % ring_size_;
  Job& job = jobs_[index];
  withdraw(job);
  job.burst = burst;
  records_[index] = &record;
  job.state.store(State::waiting, std::memory_order_release);
  added_.fetch_add(1, std::memory_order_release);
  idle_ = false;
  return true;
}

void LaneOutput::withdraw(Job& job) {
  State state = job.state;
  if (state == State::free || (state == State::waiting && job.state.compare_exchange_strong(state, State::free)))
    return;
  crew_.await([&] { return job.state == State::free; });
}

void LaneOutput::withdraw(const SentRecord& record) {
  for (std::size_t index = 0; index < ring_size_; ++index) {
    if (records_[index] != &record) continue;
    withdraw(jobs_[index]);
    records_[index] = nullptr;
  }
}

void LaneOutput::withdraw_all() {
  for (std::size_t index = 0; index < ring_size_; ++index) withdraw(jobs_[index]);
}

bool LaneOutput::help(Time now) {
  Lane& lane = lanes_.front();
  now = crew_.time(now);
  if (!send(lane, now)) return false;
  // The peer would soon take the burst of a worker that has lost its core for lost, and the loss for congestion.
  if (now - looked_at_ > kLookPeriod) {
    crew_.lend_core();
    looked_at_ = now;
  }
  if (const std::size_t bursts = waiting(); bursts > 1) crew_.call(*this, bursts - 1, now);
  const bool has_room = !build_next(lane, crew_.time(now)) || send(lane, now);
  if (bytes_by_workers_.load(std::memory_order_relaxed) != 0)
    statistics_.bytes_by_workers += bytes_by_workers_.exchange(0, std::memory_order_relaxed);
  idle_ = has_room && waiting() == 0;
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

bool LaneOutput::build_next(Lane& lane, Time now) {
  for (std::size_t number = claimed_; number != added_.load(std::memory_order_acquire);) {
    if (!claimed_.compare_exchange_weak(number, number + 1)) continue;
    Job& job = jobs_[number++ % ring_size_];
    if (State waiting = State::waiting; !job.state.compare_exchange_strong(waiting, State::claimed)) continue;
    const auto set_free = [](Job* done) { done->state.store(State::free, std::memory_order_release); };
    const std::unique_ptr<Job, decltype(set_free)> claim(&job);
    const paths::Departure& departure = job.burst.departure;
    lane.built = {{lane.staging.get(), build(lane, job.burst, now)}};
    lane.burst = {departure.to,   {&lane.built, 1},  job.burst.packet_bytes,
                  departure.flow, departure.adapter, departure.ecn};
    lane.built_at = now;
    return true;
  }
  return false;
}

std::size_t LaneOutput::build(Lane& lane, const LaneBurst& burst, Time now) {
  wire::Header header = burst.header;
  // The lowest bits may name the adapter.
  const wire::Timestamp late = std::max(wire::timestamp_of(now), header.timestamp) - header.timestamp;
  header.timestamp += late - late % LossDetector::kLanes;

  const std::size_t bytes = burst.head_size + burst.payload.size(), overhead = burst.codec.overhead_bytes();
  const std::size_t packets = (bytes - 1) / (burst.packet_bytes - overhead) + 1;
  const Bytes to(lane.staging.get(), bytes + packets * overhead);
  ConstBytes head(burst.head.data(), burst.head_size);
  burst.codec.seal(to, burst.packet_bytes, header, burst.first_number, 0,
                   [&] { return head.empty() ? burst.payload : std::exchange(head, {}); });
  return to.size();
}

bool LaneOutput::send(Lane& lane, Time now) {
  if (lane.built.bytes.empty()) return true;
  if (now - lane.built_at < kLongestRefusal && !lane.socket->send(lane.burst)) return false;
  lane.built = {};
  return true;
}

}  // namespace sennit::reliable
