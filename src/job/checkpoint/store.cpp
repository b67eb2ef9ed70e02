#include "job/checkpoint/store.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/assert.hpp"
#include "job/checkpoint/crc64.hpp"

namespace sennit::checkpoint {
namespace {

std::uint64_t word_of(const Version& version) { return version.number << kPartsBits | version.parts; }

}  // namespace

void Version::fill_holes(Part part) const {
  const auto found = holes.find(part);
  if (found == holes.end()) return;
  const std::scoped_lock lock(filled->mutex);
  if (!filled->parts.insert(part).second) return;
  for (const auto& [offset, from] : found->second)
    std::memcpy(&copies.at(part).bytes()[offset], &copies.at(own_part).bytes()[from.offset], from.size_bytes);
}

Store::Store(std::shared_ptr<Ledger> ledger, std::string name, std::uint64_t disk_every)
    : ledger_(std::move(ledger)),
      name_(std::move(name)),
      name_hash_(extend_checksum(0, std::as_bytes(std::span(name_)))),
      disk_every_(disk_every) {}

std::string Store::title() const {
  return name_.empty() ? "the checkpoint" : fmt::format("the checkpoint \"{}\"", name_);
}

NameFault Store::claim_name() {
  if (claim_) return NameFault::none;
  auto claim = Ledger::Claim::try_make(ledger_, name_hash_);
  if (!claim) return NameFault::in_use;
  if (ledger_->is_overfull()) return NameFault::too_many;
  claim->attach(*this);
  claim_ = std::move(claim);
  return NameFault::none;
}

Vote Store::vote() const {
  return {.latest = std::max(word_of(committed_), claim_ ? claim_->vote_of_parcels() : 0),
          .knows_history = knows_history_ || !ledger_->may_be_saved(name_hash_)};
}

bool Store::is_possible(const Vote& result, std::uint32_t most_parts) const {
  if (result.latest == word_of(committed_) || (candidate_.number != 0 && result.latest == word_of(candidate_)))
    return true;
  // Only a rank that has no version can be without the latest.
  const std::uint64_t number = result.latest >> kPartsBits, parts = result.latest % (1U << kPartsBits);
  return committed_.number == 0 && number != 0 && number != candidate_.number && number <= kMostVersion && parts != 0 &&
         parts <= most_parts;
}

void Store::follow(const Vote& result) {
  const std::uint64_t latest = result.latest >> kPartsBits;
  knows_history_ = result.knows_history != 0;
  claim_->set_saved(latest != 0 || !knows_history_);
  if (latest != committed_.number) {
    const auto parts = static_cast<std::uint32_t>(result.latest % (1U << kPartsBits));
    if (candidate_.number != latest) candidate_ = {.number = latest, .parts = parts};
    commit();
  }
  candidate_ = {};
  for (auto& [label, parcel] : claim_->take_parcels()) {
    if (label.version != result.latest || committed_.copies.contains(label.part)) continue;
    Copy copy(parcel->size() - sizeof label);
    std::memcpy(copy.bytes().data(), parcel->data() + sizeof label, copy.bytes().size());
    committed_.copies[label.part] = std::move(copy);
    parcel.reset();
  }
}

std::vector<ParcelLabel> Store::needed_copies(const Leavers& leavers) const {
  std::vector<ParcelLabel> labels;
  for (const Version* version : {&committed_, &candidate_}) {
    if (version == &candidate_ && !version->has_all_copies) continue;
    if (!leavers.ranks.empty() && version->placed_for == leavers) continue;
    for (const auto& [part, copy] : version->copies)
      labels.push_back({name_hash_, word_of(*version), word_of(committed_), part, copies_, disk_every_});
  }
  return labels;
}

// The copy's holes are neither read nor filled, since the thread that writes it to disk may be filling them.
Parcel Store::pack(const ParcelLabel& label) const {
  const Version& version = label.version == word_of(committed_) ? committed_ : candidate_;
  const ConstBytes copy = version.copies.at(label.part).bytes();
  auto parcel = std::make_shared<bootstrap::Message>(sizeof label + copy.size());
  std::byte* end = parcel->data();
  const auto append = [&](ConstBytes bytes) { end = std::copy_n(bytes.data(), bytes.size(), end); };
  append(bytes_of(label));
  std::size_t done = 0;
  if (const auto holes = version.holes.find(label.part); holes != version.holes.end()) {
    for (const auto& [offset, from] : holes->second) {
      append(copy.subspan(done, offset - done));
      append(version.copies.at(version.own_part).bytes().subspan(from.offset, from.size_bytes));
      done = offset + from.size_bytes;
    }
  }
  append(copy.subspan(done));
  return parcel;
}

Version& Store::new_candidate(std::uint32_t parts) {
  SENNIT_ASSERT(parts != 0 && parts < 1U << kPartsBits);
  claim_->set_saved(true);  // Now, since another rank may commit the version before this one does.
  return candidate_ = {.number = committed_.number + 1, .parts = parts, .filled = std::make_shared<Filled>()};
}

void Store::commit() {
  spare_ = std::exchange(committed_, std::exchange(candidate_, {})).copies;
  knows_history_ = true;
}

void Store::forget() {
  claim_->set_saved(true);
  knows_history_ = false;
  committed_ = {};
  candidate_ = {};
}

Copy Store::allocate(Part part, std::size_t size_bytes) {
  Copy copy;
  if (auto spare = spare_.extract(part)) copy = std::move(spare.mapped());
  copy.resize(size_bytes);
  return copy;
}

}  // namespace sennit::checkpoint
