#include "sim/survival/checkpointing_application.hpp"

#include <algorithm>

#include "sim/faults/plan.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

using namespace checkpoint;

constexpr std::size_t kFirstSliceBytes = 3000;
constexpr double kSavesWithoutRestoring = 0.1;

}  // namespace

std::vector<std::byte> CheckpointingApplication::data_of(Attempt attempt, int part) const {
  Random random(mix(mix(mix(program_.seed) + attempt.epoch) + attempt.number) + part);
  std::vector<std::byte> data(any_magnitude(random, program_.largest_collective_bytes));
  for (std::byte& byte : data) byte = static_cast<std::byte>(random.next());
  return data;
}

void CheckpointingApplication::begin_epoch(const membership::View& view, std::uint32_t rank, StartCollective start) {
  job_.marks.restores_interrupted += restore_.has_value();
  job_.marks.saves_interrupted += save_.has_value();
  job_.marks.saves_returned_only_elsewhere += save_ && job_.checker.is_split({seat_->epoch, saves_begun_});
  restore_.reset();
  save_.reset();
  job_.checker.entered(view);

  std::vector<Address> addresses;
  for (const membership::Member& member : view.members) addresses.push_back(member.monitor);
  ledger_->learn(view.checkpoints);
  seat_.emplace(view.epoch, rank, Placement(addresses, job_.copies), program_.slots, view.empty_slots(program_.slots));
  start_ = std::move(start);
  saves_begun_ = 0;
  computes_until_ = {};
  if (!store_.committed().copies.empty() && world_.random.chance(job_.corruption)) corrupt_a_copy();
  store_.allow({.grow = 1, .shrink = 1});
  if (!Random(mix(program_.seed) + view.epoch).chance(kSavesWithoutRestoring))
    restore_.emplace(store_, *seat_, start_, buffers_);
}

void CheckpointingApplication::corrupt_a_copy() {
  const std::map<Part, Copy>& copies = store_.committed().copies;
  const auto& [part, copy] = *std::next(copies.begin(), static_cast<int>(world_.random.below(copies.size())));
  copy.bytes()[world_.random.below(copy.bytes().size())] ^= std::byte{1} << world_.random.below(8);
  world_.trace.say("slot {}'s copy of part {} is corrupted", self_.slot, part);
  job_.checker.corrupted(seat_->epoch, self_);
}

std::optional<Time> CheckpointingApplication::advance(Time now) {
  if (now < computes_until_) return computes_until_;
  if (!restore_ && !save_ && saves_begun_ == program_.calls) return std::nullopt;
  job_.on_step(seat_->epoch, self_);
  restore_ ? advance_restore() : advance_save(now);
  return now;
}

void CheckpointingApplication::advance_restore() {
  const Attempt before = attempt_;
  restore_->advance();
  if (!restore_->done()) return;
  job_.marks.corrupt_copies += restore_->corrupt_copies();
  if (const std::optional<Error>& refusal = restore_->refusal()) {
    world_.trace.say("slot {}: {}", self_.slot, refusal->what());
    if (refusal->code() != Errc::data_lost || attempt_ != before)
      throw Violation("checkpoint-mixed", "slot {} was wrongly refused: {}", self_.slot, refusal->what());
    ++job_.marks.losses_reported;
    job_.checker.loss_reported(seat_->epoch, refusal->what());
  } else {
    const Restored& restored = restore_->restored();
    if (!restored) attempt_ = {};
    world_.trace.say("slot {} has restored part {} of version {}, which is save {} of epoch {}", self_.slot,
                     restored.part, restored.version, attempt_.number, attempt_.epoch);
    job_.marks.restores_returned += restored.version != 0;
    job_.marks.parts_inherited += restored.inherited.size();
    if (restored) check_data(restored);
    job_.checker.restore_returned(seat_->epoch, seat_->rank, attempt_, restored);
  }
  restore_.reset();
}

void CheckpointingApplication::check_data(const Restored& restored) const {
  bool right = data_ == data_of(attempt_, restored.part) && (!skips_alike_ || alike_ == data_of(attempt_, -1));
  for (const int part : restored.inherited) {
    const std::vector<SavedBuffer> saved = buffers_in(store_.committed().copies.at(part).bytes()).value();
    right = right && std::ranges::equal(saved.at(0).bytes, bytes_of(attempt_)) &&
            std::ranges::equal(saved.at(1).bytes, data_of(attempt_, part));
  }
  if (!right) throw Violation("checkpoint-mixed", "slot {} has restored data that nobody saved", self_.slot);
}

void CheckpointingApplication::advance_save(Time now) {
  if (!save_) {
    attempt_ = {seat_->epoch, ++saves_begun_};
    data_ = data_of(attempt_, static_cast<int>(seat_->rank));
    if (skips_alike_) alike_ = data_of(attempt_, -1);
    save_.emplace(store_, *seat_, start_, buffers_, kFirstSliceBytes);
    if (skips_alike_) save_->skip_alike();
  }
  const bool had_snapshot = save_->has_snapshot();
  save_->advance();
  if (save_->has_snapshot() != had_snapshot) {
    std::ranges::fill(data_, std::byte{0});
    alike_.clear();
    if (world_.random.chance(0.3)) computes_until_ = now + any_magnitude(world_.random, program_.most_computing);
  }
  if (!save_->done()) return;
  if (save_->refusal()) throw Violation("checkpoint-lost", "a save was refused: {}", save_->refusal()->what());
  world_.trace.say("slot {} has saved version {}", self_.slot, store_.committed().number);
  ++job_.marks.saves_returned;
  job_.checker.save_returned({seat_->epoch, saves_begun_}, store_.committed().number);
  save_.reset();
  computes_until_ = now + any_magnitude(world_.random, program_.most_computing);
}

}  // namespace sennit::sim
