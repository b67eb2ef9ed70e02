#include "job/checkpoint/store.hpp"

#include <utility>

#include "base/assert.hpp"

namespace sennit::checkpoint {
namespace {

constexpr unsigned kPartsBits = 24;

std::uint64_t name_of(const Version& version) { return version.number << kPartsBits | version.parts; }

}  // namespace

Vote Store::vote() const {
  return {.latest = name_of(committed_),
          .knows_history = knows_history_ || ledger_->misses_none(),
          .met_in = hold_ ? hold_->met_in() : 0,
          .others_met_since = ledger_->met_since(hold_.get())};
}

bool Store::is_possible(const Vote& result, std::uint32_t ranks, std::uint32_t most_parts) const {
  if (result.latest == name_of(committed_) || (candidate_.number != 0 && result.latest == name_of(candidate_)))
    return true;
  // Only a rank that has no version can be without the latest.
  const std::uint64_t number = result.latest >> kPartsBits, parts = result.latest % (1U << kPartsBits);
  return committed_.number == 0 && number != 0 && number != candidate_.number && number < UINT64_MAX >> kPartsBits &&
         parts >= ranks && parts <= most_parts;
}

void Store::follow(const Vote& result) {
  const std::uint64_t latest = result.latest >> kPartsBits;
  knows_history_ = result.knows_history != 0;
  if (latest == 0) {
    hold_.reset();
  } else if (!hold_) {
    hold_ = std::make_unique<Ledger::Hold>(ledger_, result.met_in);
  }
  ledger_->learn(result.others_met_since);
  if (latest != committed_.number) {
    const auto parts = static_cast<std::uint32_t>(result.latest % (1U << kPartsBits));
    if (candidate_.number != latest) candidate_ = {.number = latest, .parts = parts};
    commit();
  }
  candidate_ = {};
}

void Store::note_met_in(std::uint32_t epoch) {
  if (hold_) hold_->note_met_in(epoch);
}

Version& Store::new_candidate(std::uint32_t parts, std::uint32_t epoch) {
  SENNIT_ASSERT(parts != 0 && parts < 1U << kPartsBits);
  // A first version counts as met at once, since none is committed unless every rank has it.
  if (!hold_) hold_ = std::make_unique<Ledger::Hold>(ledger_, epoch);
  return candidate_ = {.number = committed_.number + 1, .parts = parts};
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
