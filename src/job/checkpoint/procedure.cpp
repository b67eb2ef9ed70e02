#include "job/checkpoint/procedure.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cctype>
#include <set>
#include <utility>

#include "base/device_memory.hpp"
#include "base/memory_range.hpp"

namespace sennit::checkpoint {

Seat::Seat(std::uint32_t epoch_number, Rank own_rank, Placement job_placement, std::uint32_t jobs_first_size,
           std::vector<Slot> dropped_slots)
    : epoch(epoch_number),
      rank(own_rank),
      placement(std::move(job_placement)),
      first_size(jobs_first_size),
      dropped(std::move(dropped_slots)),
      slot(slot_of(rank)) {
  const Holders all = placement.holders();
  holders.assign(all[rank].begin() + 1, all[rank].end());
  for (Rank owner = 0; owner < all.size(); ++owner) {
    if (owner != rank && std::ranges::count(all[owner], rank) != 0) owners.push_back(owner);
    neighbours += placement.share_machine(owner, rank) ? 1 : 0;
  }
}

Slot Seat::slot_of(Rank any) const {
  Slot its_slot = any;
  for (const Slot gone : dropped) its_slot += gone <= its_slot;
  return its_slot;
}

bool Seat::lacks(Slot any) const { return any == kNoSlot || std::ranges::binary_search(dropped, any); }

std::string how_to_allow(std::string_view word) {
  std::string upper(word);
  std::ranges::transform(upper, upper.begin(), [](unsigned char letter) { return std::toupper(letter); });
  const std::string in_fortran = word == "grow"     ? "`part=` to the restore"
                                 : word == "shrink" ? "`inherited=` to the restore"
                                                    : fmt::format("`may_{}=.true.`", word);
  return fmt::format(
      "start it with SENNIT_MAY_{1}=1, or give the checkpoint `.may_{0} = true` in C++, `may_{0}=True` in "
      "Python, `sennit_checkpoint_allow(checkpoint, SENNIT_MAY_{1})` in C, or {2} in Fortran",
      word, upper, in_fortran);
}

void Procedure::advance() {
  if (is_sharing_list_) {
    require_of_peers(listed_.is_valid());
    store_.ledger().forget_unclaimed_but(listed_);
    return finish();
  }
  take_step();
  if (done_ && !refusal_) share_shortest_list();
}

void Procedure::share_shortest_list() {
  const std::uint64_t length = ~opening_.shortest_list >> 32;
  require_of_peers(opening_.longest_list <= SavedNames::kMost);
  if (length >= opening_.longest_list) return;
  if (opening_.shortest_list != own_opening_.shortest_list) listed_ = SavedNames::none();
  listed_.hashes.resize(length);
  done_ = false;
  is_sharing_list_ = true;
  start_({Collective::Kind::all_reduce, listed_.hashes, listed_.hashes, ReduceOp::max});
}

void Procedure::start_opening(Opening own, const NamedBuffers& buffers) {
  std::set<std::string_view> names;
  for (const NamedBuffer& buffer : buffers) {
    if (!is_impossible(buffer.bytes()) && !is_device_memory(buffer.bytes())) names.insert(buffer.name());
  }
  opening_ = own;
  opening_.name = store_.name_hash();
  opening_.inverted_name = ~opening_.name;
  opening_.name_fault = static_cast<std::uint64_t>(store_.claim_name());
  opening_.vote = store_.vote();
  opening_.allowed = store_.allowed();
  opening_.copies = seat_.placement.copies();
  opening_.inverted_copies = ~opening_.copies;
  opening_.disk_every = store_.disk_every();
  opening_.inverted_disk_every = ~opening_.disk_every;
  opening_.has_a_bad_list = names.size() != buffers.size() ? seat_.rank + 1 : 0;
  listed_ = store_.ledger().saved();
  opening_.longest_list = listed_.hashes.size();
  opening_.shortest_list = listed_.is_known ? ~(opening_.longest_list << 32 | seat_.rank) : 0;
  own_opening_ = opening_;
  const Values fields(&opening_, sizeof opening_ / sizeof(std::uint64_t), element_type_of<std::uint64_t>());
  start_({Collective::Kind::all_reduce, fields, fields, ReduceOp::max});
}

bool Procedure::end_opening() {
  using Fields = std::array<std::uint64_t, sizeof(Opening) / sizeof(std::uint64_t)>;
  require_of_peers(
      std::ranges::equal(std::bit_cast<Fields>(opening_), std::bit_cast<Fields>(own_opening_), std::greater_equal()) &&
      opening_.size_bytes <= kMostCopyBytes && opening_.has_a_bad_list <= seat_.placement.size());
  check_name();
  if (done_) return false;
  require_of_peers(store_.is_possible(opening_.vote, store_.disk_every() != 0 ? kMostParts : seat_.first_size));
  store_.set_copies(seat_.placement.copies());
  store_.follow(opening_.vote);
  if (opening_.saves != 0 && opening_.restores != 0) {
    refuse(Errc::invalid_argument,
           "some ranks save the checkpoint while others restore it: after a recovery, every rank calls `restore`");
  } else if (opening_.copies != ~opening_.inverted_copies) {
    refuse(Errc::invalid_argument, fmt::format("some ranks ask for {} copies of the checkpoint, and others for {}",
                                               ~opening_.inverted_copies, opening_.copies));
  } else if (opening_.disk_every != ~opening_.inverted_disk_every) {
    refuse(Errc::invalid_argument,
           "either all ranks give the checkpoint a folder, with the same `disk_every`, or none");
  } else if (opening_.has_a_bad_list != 0) {
    refuse(Errc::invalid_argument, fmt::format("rank {} lists two buffers of one name, or a value that cannot be used",
                                               opening_.has_a_bad_list - 1));
  }
  return !done_;
}

void Procedure::check_name() {
  if (names_differ()) {
    refuse(Errc::invalid_argument,
           fmt::format(
               "rank {} saves or restores {} while another rank uses one of another name: all ranks must use their "
               "checkpoints in the same order",
               seat_.rank, store_.title()));
  } else if (opening_.name_fault == static_cast<std::uint64_t>(NameFault::too_many)) {
    refuse(Errc::out_of_resources,
           fmt::format("a job can use at most {} checkpoints at once: destroy some, or put more buffers into each",
                       SavedNames::kMost));
  } else if (opening_.name_fault != 0) {
    refuse(Errc::invalid_argument,
           fmt::format(
               "{} has the same name as another that is still in use: destroy that one, or give each its own name, by "
               "`Checkpoint(job, {{.name = \"mesh\"}})` in C++, `sennit_checkpoint_open_named` in C, or "
               "`Checkpoint(job, name=\"mesh\")` in Python",
               store_.title()));
  }
}

void Procedure::refuse(Errc code, const std::string& message) {
  refusal_.emplace(code, message);
  finish();
}

void OpeningOnly::take_step() {
  if (!std::exchange(has_voted_, true))
    return start_opening({.saves = call_ == Of::save, .restores = call_ == Of::restore}, buffers_);
  if (end_opening()) finish();
}

}  // namespace sennit::checkpoint
