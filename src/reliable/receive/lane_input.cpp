#include "reliable/receive/lane_input.hpp"

#include <algorithm>
#include <tuple>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

// journal/lanes.md has the measurements.
constexpr Duration kLongestGap = 500us;  // Several times what a burst takes to send without offload.
constexpr Duration kLongestLull = 1ms;
constexpr Duration kPauseAfterEmptyRead = 3us;  // Each read takes a lock that the kernel needs to deliver.
constexpr std::size_t kSliceBytes = 1 << 20;
// Lanes overtake each other by whole bursts. So where packets are being lost, a gap of so few is not waited for.
constexpr std::size_t kFewPackets = 2;

}  // namespace

bool LaneInput::open() {
  std::vector<Lane> lanes(crew_.size());
  for (std::size_t index = 0; index < lanes.size(); ++index) {
    lanes[index].socket = provider_.open_lane(index);
    if (!lanes[index].socket) return provider_has_lanes_ = false;
  }
  waiting_.reserve(lanes.size() * kSlotsInLane);
  taken_.reserve(lanes.size() * kSlotsInLane);
  lanes_ = std::move(lanes);
  return true;
}

void LaneInput::engage(Time now) {
  const std::uint64_t session_id = std::exchange(input_.spread_session, 0);
  if (!provider_has_lanes_ || (lanes_.empty() && !open())) return;
  engaged_ = true;
  bulk_at_ = now;
  if (crew_.working() != 0) call_workers(0, now);
  const ActiveSession* active = sessions_.active_for(session_id);
  if (active == nullptr) return;
  const auto known = std::ranges::find(codecs_.begin(), codecs_.end() - 1, session_id, &SessionCodec::session_id);
  std::shift_right(codecs_.begin(), known + 1, 1);
  codecs_.front() = {session_id, active->protection.in};
}

void LaneInput::call_workers(std::size_t wanted, Time now) {
  workers_may_hold_ = true;
  if (!workers_read_.load(std::memory_order_relaxed)) workers_read_ = true;
  crew_.call(*this, wanted, now);
}

bool LaneInput::stop_reading() {
  if (!workers_may_hold_) return true;
  workers_read_ = false;
  workers_may_hold_ = std::ranges::any_of(lanes_, [](const Lane& lane) {
    return std::ranges::any_of(lane.states, [](const auto& state) {
      const State seen = state;
      return seen == State::reading || seen == State::filled;
    });
  });
  return !workers_may_hold_;
}

bool LaneInput::step(std::size_t lane_number, Time now) {
  Lane& lane = lanes_[lane_number];
  if (now < lane.reads_again_at || !workers_read_.load(std::memory_order_relaxed)) return false;
  if (read(lane) == Read::filled) return true;
  lane.reads_again_at = now + kPauseAfterEmptyRead;
  return false;
}

LaneInput::Read LaneInput::read(Lane& lane) {
  // The first that is free is the likeliest to be in the cache.
  const auto state = std::ranges::find_if(lane.states, [](const auto& each) { return each == State::free; });
  if (state == lane.states.end()) return Read::no_slot;
  const auto index = static_cast<std::size_t>(state - lane.states.begin());
  Slot& slot = lane.slots[index];
  // Either `stop_reading` sees this store, or the load after it sees that workers must not read.
  *state = State::reading;
  State outcome = State::free;
  const auto publish = [&](std::atomic<State>* published) { published->store(outcome, std::memory_order_release); };
  const std::unique_ptr<std::atomic<State>, decltype(publish)> reading(&*state, publish);
  const bool may_read = &lane == lanes_.data() || workers_read_;
  if (!may_read || !lane.socket->receive({&lane.space[index * kSlotBytes], kSlotBytes}, slot.arrival))
    return Read::empty;
  slot.opened = open_arrival(slot);
  outcome = State::filled;
  return Read::filled;
}

wire::Opened LaneInput::open_arrival(const Slot& slot) {
  const Arrival& arrival = slot.arrival;
  const Bytes first = arrival.bytes.first(
      arrival.packet_bytes != 0 ? std::min(arrival.packet_bytes, arrival.bytes.size()) : arrival.bytes.size());
  if (arrival.bounced || first.size() < wire::Header::kBytes || !wire::belongs_to_session(first)) return {};
  const wire::Header header = wire::read_header(first, 0);
  const auto known = std::ranges::find(slot.codecs, header.session_id, &SessionCodec::session_id);
  if (known == slot.codecs.end() || header.session_id == 0 || header.has_hello) return {};
  return known->codec.open(arrival.bytes, first.size());
}

std::optional<Duration> LaneInput::receive(Time now) {
  // Not even an exception may leave a copy under way.
  const auto finish = [](LaneInput* self) { self->set_taken_free(); };
  std::unique_ptr<LaneInput, decltype(finish)> slice(this);
  std::size_t bytes = 0;
  for (std::size_t reads = 0; bytes < kSliceBytes && reads < kSlotsInLane;) {
    collect(now);
    const std::size_t more = take_in_order(Time::min(), now);
    bytes += more;
    if (more != 0) continue;
    const Read outcome = read(lanes_.front());
    if (outcome == Read::filled) {
      ++reads;
      // More is waiting than those who are at work can read.
      if ((bytes != 0 || reads > 1) && crew_.has_idle_cores(now)) call_workers(crew_.working() + 1, now);
      continue;
    }
    if (bytes != 0 || waiting_.empty()) break;
    const Time since = oldest_wait();
    // A worker may have lost its core with what is missing.
    if (now - std::max(since, lent_core_at_) > kLongestGap / 4) {
      crew_.lend_core();
      lent_core_at_ = now;
    }
    collect(now);
    bytes = take_in_order(outcome == Read::no_slot ? since : now - kLongestGap, now);
    break;
  }
  const bool took = !taken_.empty();
  // The workers come to their copies when they have finished what they are reading, which is time enough for one read.
  if (took && workers_may_hold_ && crew_.working() != 0) read(lanes_.front());
  slice.reset();
  notice_bulk(now);
  gap_ends_at_ = waiting_.empty() ? kNever : took ? now : oldest_wait() + kLongestGap;
  if (now - bulk_at_ > kLongestLull && stop_reading() && waiting_.empty()) engaged_ = false;
  if (workers_may_hold_ && crew_.working() == 0 && !crew_.has_idle_cores(now)) stop_reading();
  return took ? std::optional(last_wait_) : std::nullopt;
}

Time LaneInput::oldest_wait() const { return std::ranges::min(waiting_, {}, &Collected::since).since; }

void LaneInput::collect(Time now) {
  const std::size_t before = waiting_.size();
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    for (std::size_t slot = 0; slot < kSlotsInLane; ++slot) {
      std::atomic<State>& state = lanes_[lane].states[slot];
      if (state.load(std::memory_order_acquire) != State::filled) continue;
      state.store(State::collected, std::memory_order_relaxed);
      const Arrival& arrival = lanes_[lane].slots[slot].arrival;
      const ConstBytes bytes = arrival.bytes;
      if (lane != 0) statistics_.bytes_by_workers += bytes.size();
      const bool in_session =
          !arrival.bounced && bytes.size() >= wire::Header::kBytes && wire::belongs_to_session(bytes);
      const ActiveSession* active = in_session ? sessions_.active_for(wire::id_of(bytes)) : nullptr;
      const wire::Header header = active ? wire::read_header(bytes, active->in.reassembly.in_order()) : wire::Header{};
      waiting_.push_back({header.session_id, header.offset, bytes.size(), lane, slot, now});
    }
  }
  if (!waiting_.empty()) sessions_.read_age_clock(now);
  if (waiting_.size() == before) return;
  // What belongs to no active session comes last, since it may be the news of a peer's exit.
  std::ranges::sort(waiting_, {}, [this](const Collected& each) {
    const Time at = lanes_[each.lane].slots[each.slot].arrival.at.value_or(each.since);
    return std::tuple(~each.session_id, each.offset, at, each.lane, each.slot);
  });
}

bool LaneInput::is_ahead_of_gap(const Collected& collected) const {
  const ActiveSession* active = collected.session_id != 0 ? sessions_.active_for(collected.session_id) : nullptr;
  if (active == nullptr) return false;
  const std::size_t certain_loss = network_.lossy() ? kFewPackets * active->session->packet_bytes : 0;
  return collected.offset > active->in.known_sent() + certain_loss;
}

std::size_t LaneInput::take_in_order(Time lost_by, Time now) {
  std::size_t bytes = 0;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    // A gap is as old as the oldest arrival behind it.
    const auto is_overdue = [&](const Collected& each) {
      return each.session_id == next->session_id && each.since <= lost_by;
    };
    if (is_ahead_of_gap(*next) && std::none_of(next, waiting_.end(), is_overdue)) {
      ++next;
      continue;
    }
    taken_.push_back(*next);
    next = waiting_.erase(next);
    take(taken_.back(), now);
    bytes += std::max<std::size_t>(taken_.back().size, 1);
  }
  return bytes;
}

void LaneInput::take(const Collected& collected, Time now) {
  const Slot& slot = lanes_[collected.lane].slots[collected.slot];
  last_wait_ = now - std::min(slot.arrival.at.value_or(now), now);
  carrier_.hand_on(slot.arrival, now);
  // Anything but the packets of an open session may end one, and with it the operation that a copy is for.
  const ActiveSession* active = collected.session_id != 0 ? sessions_.active_for(collected.session_id) : nullptr;
  const bool is_intact = slot.opened.bytes.size() == slot.arrival.bytes.size() && slot.opened.damaged == 0;
  const bool shares_copies = active != nullptr && active->session->usable() && is_intact;
  if (!shares_copies) copies_.join();
  const bool has_help = shares_copies && crew_.working() != 0;
  if (has_help) crew_.call(copies_, 0, now);
  input_.from_lane = {&copies_, has_help ? std::optional(collected.lane) : std::nullopt};
  demultiplexer_.take(slot.arrival, slot.opened, now);
}

void LaneInput::set_taken_free() {
  input_.from_lane = {};
  copies_.join();
  for (const Collected& taken : taken_) {
    lanes_[taken.lane].slots[taken.slot].codecs = codecs_;
    lanes_[taken.lane].states[taken.slot].store(State::free, std::memory_order_release);
  }
  taken_.clear();
}

}  // namespace sennit::reliable
