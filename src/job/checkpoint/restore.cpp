#include "job/checkpoint/restore.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sennit::checkpoint {

using Kind = Collective::Kind;

void Restore::open() {
  next_step_ = &Restore::count_holdings;
  start_opening({.restores = 1}, buffers_);
}

void Restore::count_holdings() {
  if (!end_opening()) return;
  Version& version = store_.committed();
  if (version.number == 0) {
    if (store_.knows_history()) return finish();
    return refuse(Errc::data_lost,
                  "the checkpoint is lost: every rank that knew whether one was saved has failed, before any "
                  "replacement could restore it");
  }
  corrupt_copies_ = std::erase_if(
      version.copies, [&](const auto& entry) { return !is_intact(entry.second.bytes(), version.number, entry.first); });
  for (const auto& [part, copy] : version.copies)
    own_holdings_.push_back({seat_.rank, part, copy.bytes().size(), version.own == part});
  if (version.own && !version.copies.contains(*version.own))
    own_holdings_.push_back({seat_.rank, *version.own, 0, true});

  counts_.resize(seat_.placement.size());
  counts_[seat_.rank] = own_holdings_.size();
  next_step_ = &Restore::gather_holdings;
  start_({Kind::all_gather, {&counts_[seat_.rank], 1}, counts_});
}

void Restore::gather_holdings() {
  std::size_t total = 0;
  for (const std::size_t count : counts_) total += std::min<std::size_t>(count, store_.committed().parts);
  all_holdings_.resize(total);  // If a count was absurd, the collective refuses this size.
  next_step_ = &Restore::move_copies;
  start_({.kind = Kind::all_gather, .in = own_holdings_, .out = all_holdings_, .counts = counts_});
}

void Restore::move_copies() {
  Version& version = store_.committed();
  const RepairPlan plan(seat_.placement, version.parts, all_holdings_);
  if (!plan.lost.empty()) return refuse_for_loss(plan.lost);
  version.own = plan.own_part[seat_.rank];
  restored_ = {version.number, static_cast<int>(version.parts), static_cast<int>(*version.own), {}};
  for (Part part = 0; part < version.parts; ++part) {
    if (plan.reader[part] == seat_.rank && part != version.own) restored_.inherited.push_back(static_cast<int>(part));
  }

  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (const auto& [part, from, to, size_bytes] : plan.moves) {
    if (from == seat_.rank) sends.push_back({static_cast<int>(to), version.copies.at(part).bytes()});
    if (to == seat_.rank) receives.push_back({static_cast<int>(from), (arriving_[part] = Copy(size_bytes)).bytes()});
  }
  next_step_ = &Restore::check_arrivals;
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
}

void Restore::check_arrivals() {
  Version& version = store_.committed();
  auto& [corrupt_at, misfit_at] = complaints_;
  const auto intact = [&](const auto& entry) { return is_intact(entry.second.bytes(), version.number, entry.first); };
  if (std::ranges::all_of(arriving_, intact)) {
    version.copies.merge(arriving_);
    if (misfit()) misfit_at = seat_.rank + 1;
  } else {
    corrupt_at = seat_.rank + 1;
  }
  next_step_ = &Restore::fill_buffers;
  start_({Kind::all_reduce, complaints_, complaints_, ReduceOp::max});
}

void Restore::fill_buffers() {
  const auto [corrupt_at, misfit_at] = complaints_;
  if (corrupt_at != 0) {
    // Its holder had verified it a moment before. This is a peer's failure, so the caller recovers and restores again.
    return refuse(Errc::protocol_error,
                  fmt::format("rank {} was sent a corrupt copy of the checkpoint", corrupt_at - 1));
  }
  if (misfit_at != 0) {
    return refuse(Errc::invalid_argument,
                  fmt::format("cannot restore version {} of the checkpoint: {}", restored_.version,
                              misfit().value_or(fmt::format("the buffers of rank {} do not fit", misfit_at - 1))));
  }
  const std::vector<SavedBuffer> saved = own_buffers();
  for (const NamedBuffer& buffer : buffers_) buffer.take(find_buffer(saved, buffer.name()).value());
  finish();
}

void Restore::refuse_for_loss(std::span<const Part> lost) {
  constexpr std::size_t kMostNamed = 8;
  const std::size_t named = std::min(lost.size(), kMostNamed);
  refuse(Errc::data_lost,
         fmt::format("version {} of the checkpoint is lost: no intact copy is left of what rank{} {}{} saved; more has "
                     "failed since the last save or restore than `copies` = {} allows",
                     store_.committed().number, lost.size() > 1 ? "s" : "", fmt::join(lost.first(named), ", "),
                     lost.size() > named ? fmt::format(" and {} more", lost.size() - named) : "",
                     seat_.placement.copies()));
}

std::vector<SavedBuffer> Restore::own_buffers() const {
  return buffers_in(store_.committed().copies.at(restored_.part).bytes()).value();
}

std::optional<std::string> Restore::misfit() const {
  const std::vector<SavedBuffer> saved = own_buffers();
  for (const NamedBuffer& buffer : buffers_) {
    const std::optional<ConstBytes> bytes = find_buffer(saved, buffer.name());
    if (!bytes) return fmt::format("rank {} saved no buffer named \"{}\"", restored_.part, buffer.name());
    if (buffer.can_take(bytes->size())) continue;
    return fmt::format("rank {} saved {} bytes as \"{}\", and the buffer for them has {} bytes or is read-only",
                       restored_.part, bytes->size(), buffer.name(), buffer.bytes().size());
  }
  return std::nullopt;
}

}  // namespace sennit::checkpoint
