#include "job/checkpoint/ledger.hpp"

#include <algorithm>
#include <utility>

#include "base/random.hpp"

namespace sennit::checkpoint {
namespace {

/// It is never 0, and is small enough that sums do not overflow.
std::uint64_t hash_of(std::uint64_t serial) { return mix(~serial) >> 16 | 1; }

}  // namespace

Ledger::Hold::Hold(std::shared_ptr<Ledger> ledger, unsigned its_mark, std::uint64_t its_serial)
    : mark(its_mark), serial(its_serial), ledger_(std::move(ledger)) {
  const std::scoped_lock lock(ledger_->mutex_);
  ++ledger_->holds_.at(mark);
  ledger_->sums_[mark] += hash_of(serial);
  ledger_->keep_locked();
}

// It keeps nothing, since a process that is failing destroys its checkpoints too.
Ledger::Hold::~Hold() {
  const std::scoped_lock lock(ledger_->mutex_);
  --ledger_->holds_[mark];
  ledger_->sums_[mark] -= hash_of(serial);
}

void Ledger::keep_with(std::function<void(Marks)> keep) {
  const std::scoped_lock lock(mutex_);
  keep_ = std::move(keep);
  keep_(kept_ = open_locked());
}

void Ledger::learn(Marks open) {
  const std::scoped_lock lock(mutex_);
  missed_ &= open;
  keep_locked();
}

Ledger::Marks Ledger::open(const Hold* apart_from) const {
  const std::scoped_lock lock(mutex_);
  return open_locked(apart_from);
}

bool Ledger::misses_none() const {
  const std::scoped_lock lock(mutex_);
  return missed_ == 0;
}

std::uint64_t Ledger::census(Marks marks) const {
  const std::scoped_lock lock(mutex_);
  return (missed_ & marks) != 0 ? 0 : census_locked(marks);
}

void Ledger::compare(Marks marks, std::uint64_t census) {
  const std::scoped_lock lock(mutex_);
  if (census == census_locked(marks)) missed_ &= ~marks;
}

std::uint64_t Ledger::turn() const {
  const std::scoped_lock lock(mutex_);
  return turn_;
}

void Ledger::catch_up(std::uint64_t turn) {
  const std::scoped_lock lock(mutex_);
  turn_ = std::max(turn_, turn);
}

unsigned Ledger::choose(Marks free, std::uint64_t from_turn) {
  for (unsigned tried = 0; tried < kSharedMark; ++tried) {
    const auto mark = static_cast<unsigned>(from_turn++ % kSharedMark);
    catch_up(from_turn);
    if ((free >> mark & 1) != 0) return mark;
  }
  return kSharedMark;
}

Ledger::Marks Ledger::open_locked(const Hold* apart_from) const {
  Marks open = missed_;
  for (unsigned mark = 0; mark < holds_.size(); ++mark) {
    const unsigned ignored = apart_from != nullptr && apart_from->mark == mark ? 1 : 0;
    open |= Marks{holds_[mark] > ignored} << mark;
  }
  return open;
}

std::uint64_t Ledger::census_locked(Marks marks) const {
  std::uint64_t sum = 0;
  for (unsigned mark = 0; mark < sums_.size(); ++mark) sum += (marks >> mark & 1) * sums_[mark];
  return ~sum;
}

void Ledger::keep_locked() {
  if (const Marks open = open_locked(); keep_ && open != kept_) keep_(kept_ = open);
}

}  // namespace sennit::checkpoint
