#include "job/checkpoint/disk/load.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::checkpoint {

void Load::read(ReadableFiles& files, std::span<const Part> parts) {
  for_each_stored(files, {&site_.folder.path, 1}, id_, parts, [this](const Path&, Part part, const StoredPart& stored) {
    const std::uint64_t before = std::exchange(failure_, 0);
    attempt([&] {
      std::optional<Copy> copy = stored.read();
      if (!copy) return;
      copies_[part] = *std::move(copy);
      found_[part] = kIntact;
    });
    if (failure_ != 0) damage_ = failure_to(fmt::format("read part {} of version {} in", part, id_.version));
    if (failure_ != 0 && failure_code() != EBADMSG) {
      found_[part] = kUnreadable;
      hindrance_ = failure_;
    }
    failure_ = std::max(failure_, before);
  });
}

std::vector<Part> Load::missing() const {
  std::vector<Part> parts;
  for (Part part = 0; part < id_.parts; ++part) {
    if (found_[part] != kIntact) parts.push_back(part);
  }
  return parts;
}

void Load::count(void (Load::*if_complete)(), void (Load::*otherwise)()) {
  after({Collective::Kind::all_reduce, found_, found_, ReduceOp::max},
        [=, this] { (this->*(missing().empty() ? if_complete : otherwise))(); });
}

void Load::read_own_share() {
  found_.resize(id_.parts);
  std::vector<Part> share;
  for (Part part = site_.seat.rank; part < id_.parts; part += site_.seat.placement.size()) share.push_back(part);
  read(site_.files, share);
  count(&Load::forget, &Load::find_neighbours);
}

void Load::find_neighbours() {
  identities_.resize(site_.seat.placement.size());
  std::uint64_t& own = identities_[site_.seat.rank];
  const std::uint64_t before = failure_;  // A new machine has no folder yet.
  attempt([&] { own = site_.files.identity(site_.folder.path); });
  failure_ = before;
  after({Collective::Kind::all_gather, {&own, 1}, identities_}, [this] { read_missing(); });
}

void Load::read_missing() {
  const Seat& seat = site_.seat;
  std::size_t neighbours = 0, own_index = 0;
  for (Rank rank = 0; rank < identities_.size(); ++rank) {
    if (rank == seat.rank) own_index = neighbours;
    neighbours += seat.placement.share_machine(rank, seat.rank) && identities_[rank] == identities_[seat.rank];
  }
  const std::vector<Part> parts = missing();
  std::vector<Part> share;
  for (std::size_t index = own_index; index < parts.size(); index += neighbours) share.push_back(parts[index]);
  read(site_.files, share);
  count(&Load::forget, borrowed().empty() ? &Load::refuse_for_loss : &Load::read_borrowed);
}

void Load::read_borrowed() {
  for_each_borrowed([this](ReadableFiles& files, std::size_t disk) {
    if (site_.examine) {
      for (const Part part : site_.examine(disk - site_.seat.placement.size(), id_)) found_.at(part) = kIntact;
      return;
    }
    bool may_have_it = true;
    attempt([&] { may_have_it = std::ranges::count(Listing(files, site_.folder.path).entries, id_, &Entry::id) != 0; });
    if (may_have_it) read(files, missing());
  });
  count(&Load::forget, &Load::refuse_for_loss);
}

void Load::refuse_for_loss() {
  if (std::ranges::count(found_, kUnreadable) != 0) {
    return after_largest(hindrance_, [this] {
      failure_ = hindrance_;
      refusal_.emplace(Errc::system, failure_to(fmt::format("read version {} of {} in", id_.version, store_.title())));
    });
  }
  after_largest(failure_, [this] {
    std::string detail;
    if (failure_ != 0) {
      detail = fmt::format(" ({})", failure_to("read a file in"));
    } else if (missing().size() == id_.parts) {
      detail =
          " (if you have gone back to a backup, remove the folder on the job's other machines, those of spares too)";
    }
    refusal_.emplace(
        Errc::data_lost,
        fmt::format("version {} of {} in {} is lost: none of the job's disks has an intact copy of what {} "
                    "saved{}; `sennit checkpoint verify` tells more",
                    id_.version, store_.title(), site_.folder.path.string(), ranks_in_words(missing()), detail));
  });
}

void Load::forget() {
  if (site_.examine) return;
  // Its job may have died before it synced the commit. A disk that lacks the folder, or is read-only, has nothing to
  // sync.
  attempt([this] { site_.files.sync(site_.folder.path); });
  store_.forget();
  after({Collective::Kind::barrier}, [this] { take_in(); });
}

void Load::take_in() {
  const Seat& seat = site_.seat;
  for (const auto& [part, copy] : copies_)
    set_saver(copy.bytes(), part < seat.placement.size() ? seat.slot_of(part) : kNoSlot);
  store_.new_candidate(static_cast<std::uint32_t>(id_.parts)) = {id_.version, static_cast<std::uint32_t>(id_.parts),
                                                                 std::move(copies_)};
  after({Collective::Kind::barrier}, [this] { store_.commit(); });
}

}  // namespace sennit::checkpoint
