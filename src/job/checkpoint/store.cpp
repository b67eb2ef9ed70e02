#include "job/checkpoint/store.hpp"

#include <utility>

#include "base/assert.hpp"

namespace sennit::checkpoint {
namespace {

constexpr unsigned kPartsBits = 24;

std::uint64_t name_of(const Version& version) { return version.number << kPartsBits | version.parts; }

}  // namespace

Vote Store::vote() const {
  const bool has_version = committed_.number != 0;
  return {.latest = name_of(committed_),
          .knows_history = knows_history_ || ledger_->misses_none(),
          .mark = has_version ? hold_->mark : 0,
          .serial = has_version ? hold_->serial : 0,
          .census = has_version ? ledger_->census(hold_->bit()) : 0,
          .free_marks = ~ledger_->open(hold_.get()),
          .full_census = ledger_->census(Ledger::kAll),
          .turn = ledger_->turn()};
}

bool Store::is_possible(const Vote& result, std::uint32_t ranks, std::uint32_t most_parts) const {
  if (result.mark > Ledger::kSharedMark) return false;
  if (result.latest == name_of(committed_) || (candidate_.number != 0 && result.latest == name_of(candidate_)))
    return true;
  // Only a rank that has no version can be without the latest.
  const std::uint64_t number = result.latest >> kPartsBits, parts = result.latest % (1U << kPartsBits);
  return committed_.number == 0 && number != 0 && number != candidate_.number && number < UINT64_MAX >> kPartsBits &&
         parts >= ranks && parts <= most_parts;
}

void Store::follow(const Vote& result, std::uint32_t epoch) {
  const std::uint64_t latest = result.latest >> kPartsBits;
  knows_history_ = result.knows_history != 0;
  ledger_->catch_up(result.turn);
  if (latest == 0) {
    hold_.reset();
    // Checkpoints may be saved on several threads at once. But their first calls in an epoch come one after the other.
    const bool is_first_call = std::exchange(chosen_in_, epoch) != epoch;
    if (is_first_call) free_serial_ = result.turn;
    if (is_first_call || (result.free_marks >> free_mark_ & 1) == 0)
      free_mark_ = ledger_->choose(result.free_marks, result.turn);
  } else {
    if (!hold_) hold_ = std::make_unique<Ledger::Hold>(ledger_, static_cast<unsigned>(result.mark), result.serial);
    ledger_->compare(hold_->bit(), result.census);
  }
  ledger_->compare(Ledger::kAll, result.full_census);
  ledger_->learn(~result.free_marks);
  if (latest != committed_.number) {
    const auto parts = static_cast<std::uint32_t>(result.latest % (1U << kPartsBits));
    if (candidate_.number != latest) candidate_ = {.number = latest, .parts = parts};
    commit();
  }
  candidate_ = {};
}

Version& Store::new_candidate(std::uint32_t parts, Part own) {
  SENNIT_ASSERT(own < parts && parts < 1U << kPartsBits);
  if (!hold_) hold_ = std::make_unique<Ledger::Hold>(ledger_, free_mark_, free_serial_);
  return candidate_ = {.number = committed_.number + 1, .parts = parts, .own = own};
}

void Store::commit() {
  spare_ = std::exchange(committed_, std::exchange(candidate_, {})).copies;
  knows_history_ = true;
}

Copy Store::allocate(Part part, std::size_t size_bytes) {
  Copy copy;
  if (auto spare = spare_.extract(part)) copy = std::move(spare.mapped());
  copy.resize(size_bytes);
  return copy;
}

}  // namespace sennit::checkpoint
