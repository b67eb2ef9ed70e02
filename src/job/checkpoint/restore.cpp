#include "job/checkpoint/restore.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace sennit::checkpoint {
namespace {

using Kind = Collective::Kind;

// The flag in the word of a holding. Its other bits are the part's number.
constexpr std::uint32_t kOrphan = 1U << 31;

}  // namespace

void Restore::open() {
  next_step_ = &Restore::count_holdings;
  start_opening({.restores = 1}, buffers_);
}

void Restore::count_holdings() {
  if (!end_opening()) return;
  Version& version = store_.committed();
  if (version.number == 0) {
    if (!store_.knows_history()) {
      return refuse(Errc::data_lost, fmt::format("{} is lost: every rank that knew whether one was saved has failed, "
                                                 "before any replacement could restore it",
                                                 store_.title()));
    }
    next_step_ = &Restore::finish;
    return start_({Kind::barrier});
  }
  for (const auto& [part, holes] : version.holes) version.fill_holes(part);
  version.holes.clear();
  corrupt_copies_ = std::erase_if(
      version.copies, [&](const auto& entry) { return !is_intact(entry.second.bytes(), version.number, entry.first); });
  for (const auto& [part, copy] : version.copies)
    own_words_.push_back(part | (seat_.lacks(saver_of(copy.bytes())) ? kOrphan : 0));

  counts_.resize(seat_.placement.size());
  counts_[seat_.rank] = static_cast<std::uint32_t>(own_words_.size());
  next_step_ = &Restore::gather_holdings;
  start_({Kind::all_gather, {&counts_[seat_.rank], 1}, counts_});
}

void Restore::gather_holdings() {
  const std::vector<std::size_t> counts(counts_.begin(), counts_.end());
  std::size_t total = 0;
  require_of_peers(counts[seat_.rank] == own_words_.size() && std::ranges::max(counts) <= store_.committed().parts);
  for (const std::size_t count : counts) total += count;
  all_words_.resize(total);
  next_step_ = &Restore::exchange_sizes;
  start_({.kind = Kind::all_gather, .in = own_words_, .out = all_words_, .counts = counts});
}

std::vector<Holding> Restore::all_holdings() const {
  std::vector<Holding> holdings;
  holdings.reserve(all_words_.size());
  for (Rank rank = 0; rank < counts_.size(); ++rank) {
    const auto words = std::span(all_words_).subspan(holdings.size(), counts_[rank]);
    require_of_peers(rank != seat_.rank || std::ranges::equal(words, own_words_));
    for (const std::uint32_t word : words) holdings.push_back({rank, word & ~kOrphan, (word & kOrphan) != 0});
  }
  return holdings;
}

void Restore::exchange_sizes() {
  Version& version = store_.committed();
  const RepairPlan plan(seat_.placement, version.parts, all_holdings());
  if (!plan.lost.empty()) return refuse_for_loss(plan.lost);
  const int own = seat_.rank < plan.own_part.size() ? static_cast<int>(plan.own_part[seat_.rank]) : Restored::kNoPart;
  own_parts_ = plan.own_part.size();
  restored_ = {version.number, static_cast<int>(version.parts), own, {}};
  for (Part part = 0; part < version.parts; ++part) {
    if (plan.reader[part] == seat_.rank && std::cmp_not_equal(part, own))
      restored_.inherited.push_back(static_cast<int>(part));
  }

  for (const RepairPlan::Move& move : plan.moves) {
    if (move.from == seat_.rank || move.to == seat_.rank) moves_.push_back(move);
  }
  move_sizes_.resize(moves_.size());
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (std::size_t i = 0; i < moves_.size(); ++i) {
    const auto [part, from, to] = moves_[i];
    if (from == seat_.rank) {
      move_sizes_[i] = version.copies.at(part).bytes().size();
      sends.push_back({static_cast<int>(to), bytes_of(move_sizes_[i])});
    } else {
      receives.push_back({static_cast<int>(from), bytes_of(move_sizes_[i])});
    }
  }
  next_step_ = &Restore::move_copies;
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
}

void Restore::move_copies() {
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (std::size_t i = 0; i < moves_.size(); ++i) {
    const auto [part, from, to] = moves_[i];
    if (from == seat_.rank) {
      sends.push_back({static_cast<int>(to), store_.committed().copies.at(part).bytes()});
    } else {
      require_of_peers(move_sizes_[i] <= kMostCopyBytes);
      receives.push_back({static_cast<int>(from), (arriving_[part] = Copy(move_sizes_[i])).bytes()});
    }
  }
  next_step_ = &Restore::check_arrivals;
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
}

void Restore::check_arrivals() {
  Version& version = store_.committed();
  auto& [corrupt_at, misfit_at] = own_complaints_;
  const auto intact = [&](const auto& entry) { return is_intact(entry.second.bytes(), version.number, entry.first); };
  if (std::ranges::all_of(arriving_, intact)) {
    version.copies.merge(arriving_);
    if (misfit()) misfit_at = seat_.rank + 1;
  } else {
    corrupt_at = seat_.rank + 1;
  }
  next_step_ = &Restore::fill_buffers;
  start_({Kind::all_reduce, own_complaints_, complaints_, ReduceOp::max});
}

void Restore::fill_buffers() {
  const auto [corrupt_at, misfit_at] = complaints_;
  require_of_peers(std::ranges::equal(complaints_, own_complaints_, std::greater_equal()) &&
                   std::ranges::max(complaints_) <= seat_.placement.size());
  if (corrupt_at != 0) {
    // Its holder had verified it a moment before. This is a peer's failure, so the caller recovers and restores again.
    return refuse(Errc::protocol_error,
                  fmt::format("rank {} was sent a corrupt copy of the checkpoint", corrupt_at - 1));
  }
  if (refuse_other_size()) return;
  if (misfit_at != 0) {
    return refuse(Errc::invalid_argument,
                  fmt::format("cannot restore version {} of {}: {}", restored_.version, store_.title(),
                              misfit().value_or(fmt::format("the buffers of rank {} do not fit", misfit_at - 1))));
  }
  if (restored_.part == Restored::kNoPart) return finish();
  const BufferIndex saved = own_buffers();
  for (const NamedBuffer& buffer : buffers_) buffer.take(saved.find(buffer.name()).value());
  finish();
}

bool Restore::refuse_other_size() {
  const std::size_t inherited = restored_.parts - own_parts_, further = seat_.placement.size() - own_parts_;
  const bool must_shrink = inherited != 0 && allowed().shrink == 0;
  if (!must_shrink && (further == 0 || allowed().grow != 0)) return false;
  refuse(Errc::invalid_argument,
         fmt::format("version {} of {} was saved by {} ranks, and this job has {}, so {}: run it with as many, or if "
                     "the program {}, {}",
                     restored_.version, store_.title(), restored_.parts, seat_.placement.size(),
                     must_shrink ? fmt::format("the data of {} would reach no buffer", inherited)
                                 : fmt::format("{} would get no data", further),
                     must_shrink ? "reads the inherited parts or does not need them" : "handles a part of -1",
                     how_to_allow(must_shrink ? "shrink" : "grow")));
  return true;
}

void Restore::refuse_for_loss(std::span<const Part> lost) {
  refuse(
      Errc::data_lost,
      fmt::format("version {} of {} is lost: no intact copy is left of what {} saved; more has failed since the last "
                  "save or restore than `copies` = {} allows",
                  store_.committed().number, store_.title(), ranks_in_words(lost), seat_.placement.copies()));
}

BufferIndex Restore::own_buffers() const {
  return BufferIndex(buffers_in(store_.committed().copies.at(restored_.part).bytes()).value());
}

std::optional<std::string> Restore::misfit() const {
  if (restored_.part == Restored::kNoPart) return std::nullopt;
  const BufferIndex saved = own_buffers();
  for (const NamedBuffer& buffer : buffers_) {
    const std::optional<ConstBytes> bytes = saved.find(buffer.name());
    if (!bytes) return fmt::format("rank {} saved no buffer named \"{}\"", restored_.part, buffer.name());
    if (buffer.can_take(bytes->size())) continue;
    return fmt::format("rank {} saved {} bytes as \"{}\", and the buffer for them has {} bytes or is read-only",
                       restored_.part, bytes->size(), buffer.name(), buffer.bytes().size());
  }
  return std::nullopt;
}

}  // namespace sennit::checkpoint
