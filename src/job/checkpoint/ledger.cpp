#include "job/checkpoint/ledger.hpp"

#include <algorithm>
#include <utility>

#include "base/byte_order.hpp"
#include "job/checkpoint/store.hpp"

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
  ledger_->stores_.erase(hash_);
  if (!was_used_) return;
  ledger_->saved_.erase(hash_);
  std::erase_if(ledger_->parcels_, [this](const auto& entry) { return entry.first.name_hash == hash_; });
}

void Ledger::Claim::attach(const Store& store) {
  const std::scoped_lock lock(ledger_->mutex_);
  ledger_->stores_[hash_] = &store;
}

std::uint64_t Ledger::Claim::vote_of_parcels() const {
  const std::scoped_lock lock(ledger_->mutex_);
  std::uint64_t latest = 0;
  for (const auto& [label, parcel] : ledger_->parcels_) {
    if (label.name_hash == hash_) latest = std::max(latest, label.committed);
  }
  return latest;
}

std::map<ParcelLabel, Parcel> Ledger::Claim::take_parcels() {
  const std::scoped_lock lock(ledger_->mutex_);
  std::map<ParcelLabel, Parcel> taken, &all = ledger_->parcels_;
  for (auto entry = all.lower_bound({hash_}); entry != all.end() && entry->first.name_hash == hash_;)
    taken.insert(all.extract(entry++));
  return taken;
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

std::vector<ParcelLabel> Ledger::needed_copies(const Leavers& leavers) const {
  const std::scoped_lock lock(mutex_);
  std::vector<ParcelLabel> labels;
  labels.reserve(parcels_.size());
  for (const auto& [label, parcel] : parcels_) labels.push_back(label);
  for (const auto& [hash, store] : stores_) {
    for (const ParcelLabel& label : store->needed_copies(leavers))
      labels.emplace_back(label).is_flushed = claimed_.at(hash) ? 1 : 0;
  }
  return labels;
}

Parcel Ledger::pack(const ParcelLabel& label) const {
  const std::scoped_lock lock(mutex_);
  if (parcels_.contains(label)) return parcels_.at(label);
  return stores_.contains(label.name_hash) ? stores_.at(label.name_hash)->pack(label) : nullptr;
}

std::map<std::uint64_t, Ledger::Flush> Ledger::due_flushes() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::uint64_t, Flush> flushes;
  for (const auto& [hash, store] : stores_) {
    if (store->flush()) flushes[hash] = store->flush();
  }
  return flushes;
}

void Ledger::keep_parcel(Parcel parcel) {
  const auto label = load<ParcelLabel>(parcel->data());
  const std::scoped_lock lock(mutex_);
  if (label.copies >= 0 && saved_.may_have(label.name_hash)) parcels_.try_emplace(label, std::move(parcel));
}

std::set<Ledger::NamedFolder> Ledger::folders() const {
  const std::scoped_lock lock(mutex_);
  return folders_;
}

void Ledger::note_folder(NamedFolder folder) {
  const std::scoped_lock lock(mutex_);
  folders_.insert(std::move(folder));
}

bool Ledger::is_shared(const std::string& named) const {
  const std::scoped_lock lock(mutex_);
  return shared_.contains(named);
}

void Ledger::note_shared(const std::string& named, bool is_shared) {
  const std::scoped_lock lock(mutex_);
  is_shared ? void(shared_.insert(named)) : void(shared_.erase(named));
}

void Ledger::note_machine(std::uint32_t rank, std::uint32_t machine) {
  const std::scoped_lock lock(mutex_);
  if (rank >= machines_.size()) machines_.resize(rank + 1);
  machines_[rank] = machine;
}

std::uint32_t Ledger::machine_id_of(std::uint32_t rank) const {
  const std::scoped_lock lock(mutex_);
  return rank < machines_.size() ? machines_[rank] : 0;
}

void Ledger::keep_with(std::function<void(const SavedNames&)> keep) {
  const std::scoped_lock lock(mutex_);
  keep_ = std::move(keep);
  keep_(kept_ = saved_);
}

void Ledger::keep_locked() {
  std::erase_if(parcels_, [this](const auto& entry) { return !saved_.may_have(entry.first.name_hash); });
  if (!keep_ || saved_ == kept_) return;
  keep_(saved_);
  kept_ = saved_;
}

}  // namespace sennit::checkpoint
