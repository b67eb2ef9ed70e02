#include "sim/storage/storing_rank.hpp"

#include <numeric>
#include <utility>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::sim {
namespace {

using namespace checkpoint;

// Every version of a part has one size, so that only its contents tell a stale file.
std::vector<std::uint64_t> data_of(DurabilityChecker::State state, int part) {
  std::vector<std::uint64_t> data(1 + part % 3);
  std::iota(data.begin(), data.end(), mix(mix(state) + part));
  return data;
}

}  // namespace

StoringRank::StoringRank(std::shared_ptr<StoringEpoch> epoch, std::shared_ptr<StoringProcess> process, Seat seat)
    : epoch_(std::move(epoch)), process_(std::move(process)), seat_(std::move(seat)) {
  process_->store.allow(epoch_->allowed);
  call_.emplace<TwoLevelRestore>(site(), process_->store, buffers_);
}

Site StoringRank::site() const {
  return {process_->disk, process_->folder, seat_, epoch_->collectives.starter(seat_.rank)};
}

bool StoringRank::step() {
  if (is_finished() || !epoch_->collectives.try_to_end(seat_.rank)) return false;
  const auto advance = [this](auto& call) {
    if constexpr (requires { call.advance(); }) {
      call.advance();
      if (!call.done()) return;
      if (call.refusal()) epoch_->on_refusal(*call.refusal());
      ended(call);
    }
  };
  std::visit(advance, call_);
  if (const Write* write = std::get_if<Write>(&call_); write && write->is_durable() && !has_announced_) {
    has_announced_ = true;
    ++epoch_->marks.versions_called_durable;
    epoch_->checker.called_durable(state_);
    epoch_->on_durable();
  }
  return true;
}

void StoringRank::ended(const TwoLevelRestore& restore) {
  if (restore.refusal()) return void(call_.emplace<std::monostate>());
  const Restored& restored = restore.restored();
  check_parts(restored);
  if (!restored || restored.from_disk) epoch_->checker.restored_from_disk(state_, epoch_->promised_before);
  epoch_->marks.restores_from_disk += restored.from_disk;
  epoch_->marks.restores_past_damage += restored.from_disk && !restore.warnings().empty();
  call_.emplace<Takeover>(site(), process_->store, buffers_, epoch_->wall_time_ns);
}

void StoringRank::check_parts(const Restored& restored) {
  std::vector<int> parts = restored.inherited;
  if (restored && restored.part != Restored::kNoPart) {
    parts.push_back(restored.part);
    if (std::cmp_not_equal(restored.part, seat_.rank) || data_ != data_of(state_, restored.part))
      throw Violation("disk-mixed", "rank {} has restored data that it never saved", seat_.rank);
  }
  std::vector<DurabilityChecker::State>& states = epoch_->states;
  if (!restored && states.empty()) states.push_back(0);
  for (const int part : parts) {
    const std::vector<SavedBuffer> saved = buffers_in(process_->store.committed().copies.at(part).bytes()).value();
    if (states.empty()) states.push_back(load<DurabilityChecker::State>(saved.at(0).bytes.data()));
    const std::vector<std::uint64_t> expected = data_of(states[0], part);
    if (!std::ranges::equal(saved.at(1).bytes, std::as_bytes(std::span(expected))) ||
        !epoch_->parts_read.insert(part).second)
      throw Violation("disk-mixed", "part {} is not of state {}, or went to two ranks", part, states[0]);
  }
  if (++epoch_->restores_returned == seat_.placement.size() &&
      std::cmp_not_equal(epoch_->parts_read.size(), restored.parts))
    throw Violation("disk-lost", "some part of state {} went to no rank", states.at(0));
  // A rank without a part may be the first to return, and cannot tell the state.
  state_ = states.empty() ? epoch_->promised_before : states[0];
}

void StoringRank::ended(const Takeover& takeover) {
  if (takeover.refusal()) return void(call_.emplace<std::monostate>());
  call_.emplace<RollCall>(site(), epoch_->allowed.lack_disks != 0);
}

void StoringRank::ended(const RollCall& call) {
  if (call.refusal()) return void(call_.emplace<std::monostate>());
  state_ = epoch_->states.at(0);
  if (state_ == 0 || !epoch_->writes_what_it_restores) return save_next();
  call_.emplace<Write>(site(), process_->store.committed());
}

void StoringRank::save_next() {
  if (saves_begun_ == epoch_->saves) return void(call_.emplace<std::monostate>());
  if (++saves_begun_ == epoch_->states.size()) epoch_->states.push_back(epoch_->checker.new_state(state_));
  state_ = epoch_->states[saves_begun_];
  data_ = data_of(state_, static_cast<int>(seat_.rank));
  call_.emplace<Save>(process_->store, seat_, site().start, buffers_);
}

void StoringRank::ended(const Save&) {
  has_announced_ = false;
  call_.emplace<Write>(site(), process_->store.committed());
}

void StoringRank::ended(const Write&) { save_next(); }

}  // namespace sennit::sim
