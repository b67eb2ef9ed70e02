#include "job/checkpoint/procedure.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <set>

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
      slot(rank) {
  for (const Slot gone : dropped) slot += gone <= slot;
  const Holders all = placement.holders();
  holders.assign(all[rank].begin() + 1, all[rank].end());
  for (Rank owner = 0; owner < all.size(); ++owner) {
    if (owner != rank && std::ranges::count(all[owner], rank) != 0) owners.push_back(owner);
  }
}

void Procedure::start_opening(Opening own, const NamedBuffers& buffers) {
  std::set<std::string_view> names;
  for (const NamedBuffer& buffer : buffers) {
    if (!is_impossible(buffer.bytes()) && !is_device_memory(buffer.bytes())) names.insert(buffer.name());
  }
  opening_ = own;
  opening_.vote = store_.vote();
  opening_.copies = seat_.placement.copies();
  opening_.inverted_copies = ~opening_.copies;
  opening_.has_a_bad_list = names.size() != buffers.size() ? seat_.rank + 1 : 0;
  own_opening_ = opening_;
  const Values fields(&opening_, sizeof opening_ / sizeof(std::uint64_t), element_type_of<std::uint64_t>());
  start_({Collective::Kind::all_reduce, fields, fields, ReduceOp::max});
}

bool Procedure::end_opening() {
  using Fields = std::array<std::uint64_t, sizeof(Opening) / sizeof(std::uint64_t)>;
  require_of_peers(
      std::ranges::equal(std::bit_cast<Fields>(opening_), std::bit_cast<Fields>(own_opening_), std::greater_equal()) &&
      opening_.size_bytes <= kMostCopyBytes && opening_.has_a_bad_list <= seat_.placement.size() &&
      opening_.vote.met_in <= seat_.epoch &&
      store_.is_possible(opening_.vote, seat_.placement.size(), seat_.first_size));
  store_.follow(opening_.vote);
  if (opening_.saves != 0 && opening_.restores != 0) {
    refuse(Errc::invalid_argument,
           "some ranks save the checkpoint while others restore it: after a recovery, every rank calls `restore`");
  } else if (opening_.copies != ~opening_.inverted_copies) {
    refuse(Errc::invalid_argument, fmt::format("some ranks ask for {} copies of the checkpoint, and others for {}",
                                               ~opening_.inverted_copies, opening_.copies));
  } else if (opening_.has_a_bad_list != 0) {
    refuse(Errc::invalid_argument, fmt::format("rank {} lists two buffers of one name, or a value that cannot be used",
                                               opening_.has_a_bad_list - 1));
  }
  return !done_;
}

void Procedure::refuse(Errc code, const std::string& message) {
  refusal_.emplace(code, message);
  finish();
}

}  // namespace sennit::checkpoint
