#include "job/checkpoint/ledger.hpp"

#include <algorithm>
#include <utility>

namespace sennit::checkpoint {

Ledger::Hold::Hold(std::shared_ptr<Ledger> ledger, Epoch met_in) : ledger_(std::move(ledger)) {
  const std::scoped_lock lock(ledger_->mutex_);
  entry_ = ledger_->holds_.insert(met_in);
  ledger_->keep_locked();
}

// It keeps nothing, since a process that is failing destroys its checkpoints too.
Ledger::Hold::~Hold() {
  const std::scoped_lock lock(ledger_->mutex_);
  ledger_->holds_.erase(entry_);
}

void Ledger::Hold::note_met_in(Epoch epoch) {
  const std::scoped_lock lock(ledger_->mutex_);
  auto node = ledger_->holds_.extract(entry_);
  node.value() = std::max(node.value(), epoch);
  entry_ = ledger_->holds_.insert(std::move(node));
  ledger_->keep_locked();
}

void Ledger::enter(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  came_in_ = std::min(came_in_, epoch);
}

void Ledger::learn(Epoch met_since) {
  const std::scoped_lock lock(mutex_);
  learned_ = std::max(learned_, met_since);
  keep_locked();
}

void Ledger::note_loss() {
  const std::scoped_lock lock(mutex_);
  has_lost_one_ = true;
}

bool Ledger::misses_none() const {
  const std::scoped_lock lock(mutex_);
  return misses_none_locked();
}

Ledger::Epoch Ledger::met_since(const Hold* apart_from) const {
  const std::scoped_lock lock(mutex_);
  return met_since_locked(apart_from);
}

void Ledger::keep_with(std::function<void(Epoch)> keep) {
  const std::scoped_lock lock(mutex_);
  keep_ = std::move(keep);
  keep_(kept_ = met_since_locked());
}

Ledger::Epoch Ledger::met_since_locked(const Hold* apart_from) const {
  if (!misses_none_locked()) return 0;
  auto oldest = holds_.begin();
  if (apart_from != nullptr && *oldest == apart_from->met_in()) ++oldest;
  return oldest == holds_.end() ? kNoneOpen : *oldest;
}

void Ledger::keep_locked() {
  if (const Epoch since = met_since_locked(); keep_ && since != kept_) keep_(kept_ = since);
}

}  // namespace sennit::checkpoint
