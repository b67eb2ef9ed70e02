#include "job/checkpoint/ledger.hpp"

#include <algorithm>
#include <utility>

namespace sennit::checkpoint {

std::unique_ptr<Ledger::Claim> Ledger::Claim::try_make(const std::shared_ptr<Ledger>& ledger, std::uint64_t hash) {
  std::unique_ptr<Claim> claim(new Claim(hash));
  const std::scoped_lock lock(ledger->mutex_);
  if (!ledger->claimed_.emplace(hash, false).second) return nullptr;
  claim->ledger_ = ledger;
  return claim;
}

// It does not call `keep_`, since a process that is failing destroys its checkpoints too.
Ledger::Claim::~Claim() {
  if (!ledger_) return;
  const std::scoped_lock lock(ledger_->mutex_);
  ledger_->claimed_.erase(hash_);
  if (was_used_) ledger_->saved_.erase(hash_);
}

void Ledger::Claim::set_saved(bool is_saved) {
  const std::scoped_lock lock(ledger_->mutex_);
  was_used_ = true;
  ledger_->claimed_.at(hash_) = false;
  is_saved ? ledger_->saved_.insert(hash_) : ledger_->saved_.erase(hash_);
  ledger_->keep_locked();
}

void Ledger::Claim::set_flushed() {
  const std::scoped_lock lock(ledger_->mutex_);
  ledger_->claimed_.at(hash_) = true;
}

void Ledger::learn(const SavedNames& names) {
  const std::scoped_lock lock(mutex_);
  saved_.intersect(names);
  keep_locked();
}

void Ledger::forget_unclaimed_but(const SavedNames& names) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(saved_.hashes, [&](std::uint64_t hash) { return !claimed_.contains(hash) && !names.may_have(hash); });
  keep_locked();
}

SavedNames Ledger::saved() const {
  const std::scoped_lock lock(mutex_);
  return saved_;
}

bool Ledger::may_be_saved(std::uint64_t hash) const {
  const std::scoped_lock lock(mutex_);
  return saved_.may_have(hash);
}

bool Ledger::is_overfull() const {
  const std::scoped_lock lock(mutex_);
  std::size_t names = claimed_.size();
  for (const std::uint64_t hash : saved_.hashes) names += claimed_.contains(hash) ? 0 : 1;
  return names > SavedNames::kMost;
}

bool Ledger::is_all_flushed() const {
  const std::scoped_lock lock(mutex_);
  const auto is_flushed = [this](std::uint64_t hash) { return claimed_.contains(hash) && claimed_.at(hash); };
  return saved_.is_known && std::ranges::all_of(saved_.hashes, is_flushed);
}

void Ledger::keep_with(std::function<void(const SavedNames&)> keep) {
  const std::scoped_lock lock(mutex_);
  keep_ = std::move(keep);
  keep_(kept_ = saved_);
}

void Ledger::keep_locked() {
  if (!keep_ || saved_ == kept_) return;
  keep_(saved_);
  kept_ = saved_;
}

}  // namespace sennit::checkpoint
