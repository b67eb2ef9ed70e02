#include "job/checkpoint/save.hpp"

#include <algorithm>

namespace sennit::checkpoint {

using Kind = Collective::Kind;

Save::Save(Store& store, const Seat& seat, StartCollective start, NamedBuffers buffers, std::size_t first_slice_bytes)
    : Procedure(store, seat, std::move(start)),
      buffers_(std::move(buffers)),
      writer_(buffers_),
      first_slice_bytes_(first_slice_bytes),
      owners_sizes_(seat.owners.size()) {}

void Save::open() {
  next_step_ = &Save::exchange_sizes;
  start_opening(
      {.saves = 1, .size_bytes = size_bytes_, .skips_alike = skips_alike_, .inverted_buffers = ~buffers_.size()},
      buffers_);
}

void Save::exchange_sizes() {
  if (!end_opening()) return;
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (const Rank holder : seat_.holders) sends.push_back({static_cast<int>(holder), bytes_of(size_bytes_)});
  for (std::size_t i = 0; i < owners_sizes_.size(); ++i)
    receives.push_back({static_cast<int>(seat_.owners[i]), bytes_of(owners_sizes_[i])});
  next_step_ = &Save::write_copy;
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
}

void Save::write_copy() {
  for (const std::uint64_t size_bytes : owners_sizes_) require_of_peers(size_bytes <= opening_.size_bytes);
  version_ = &store_.new_candidate(seat_.placement.size());
  version_->own_part = seat_.rank;
  version_->placed_for = {seat_.epoch, seat_.placement.leaving()};
  const auto add_copy = [&](Part part, std::size_t size_bytes) {
    version_->copies[part] = store_.allocate(part, size_bytes);
  };
  add_copy(seat_.rank, size_bytes_);
  for (std::size_t i = 0; i < owners_sizes_.size(); ++i) add_copy(seat_.owners[i], owners_sizes_[i]);
  writer_.label(version_->number, seat_.rank, seat_.slot);
  if (opening_.skips_alike == 0) return send_slices();

  const std::vector<std::uint64_t> own = writer_.write_at_once(version_->copies.at(seat_.rank).bytes(), for_each_);
  for (const std::uint64_t digest : std::span(own).first(~opening_.inverted_buffers))
    digests_.insert(digests_.end(), {digest, ~digest});
  next_step_ = &Save::exchange_holes;
  start_({Kind::all_reduce, digests_, digests_, ReduceOp::max});
}

void Save::exchange_holes() {
  // Two alike buffers in a row have the same padding between them on every rank.
  for (std::size_t buffer = 0, run = 0; 2 * buffer < digests_.size(); ++buffer) {
    run = digests_[2 * buffer] == ~digests_[2 * buffer + 1] ? run + 1 : 0;
    if (run == 1) alike_.push_back(writer_.places()[buffer]);
    if (run != 0) alike_.back().size_bytes = writer_.places()[buffer].end() - alike_.back().offset;
  }
  std::erase_if(alike_, [](const Extent& extent) { return extent.size_bytes == 0; });
  for (const Extent& extent : alike_) own_offsets_.push_back(extent.offset);
  owners_offsets_.assign(seat_.owners.size(), own_offsets_);
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (const Rank holder : seat_.holders)
    sends.push_back({static_cast<int>(holder), std::as_bytes(std::span(own_offsets_))});
  for (std::size_t i = 0; i < owners_offsets_.size(); ++i)
    receives.push_back({static_cast<int>(seat_.owners[i]), std::as_writable_bytes(std::span(owners_offsets_[i]))});
  next_step_ = &Save::send_around_holes;
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
}

void Save::send_around_holes() {
  const auto add_rest = [this](auto& messages, Rank peer, Part part, std::span<const std::uint64_t> offsets) {
    const Bytes copy = version_->copies.at(part).bytes();
    std::size_t begin = 0;
    for (std::size_t i = 0; i < alike_.size(); ++i) {
      require_of_peers(begin <= offsets[i] && offsets[i] <= copy.size() &&
                       alike_[i].size_bytes <= copy.size() - offsets[i]);
      messages.push_back({static_cast<int>(peer), copy.subspan(begin, offsets[i] - begin)});
      begin = offsets[i] + alike_[i].size_bytes;
      if (part != seat_.rank) version_->holes[part].push_back({offsets[i], alike_[i]});
    }
    messages.push_back({static_cast<int>(peer), copy.subspan(begin)});
  };
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (const Rank holder : seat_.holders) add_rest(sends, holder, seat_.rank, own_offsets_);
  for (std::size_t i = 0; i < owners_offsets_.size(); ++i)
    add_rest(receives, seat_.owners[i], seat_.owners[i], owners_offsets_[i]);
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
  has_snapshot_ = true;
  next_step_ = &Save::prepare;
}

void Save::send_slices() {
  const Bytes own = version_->copies.at(seat_.rank).bytes();
  for (std::size_t begin = 0, slice_bytes = first_slice_bytes_; begin < opening_.size_bytes;
       begin += slice_bytes, slice_bytes *= 2) {
    const auto slice_of = [&](Bytes copy) {
      const Bytes rest = copy.subspan(std::min(begin, copy.size()));
      return rest.first(std::min(slice_bytes, rest.size()));
    };
    writer_.write_until(own, begin + slice_bytes);
    std::vector<Outgoing> sends;
    std::vector<Incoming> receives;
    for (const Rank holder : seat_.holders) sends.push_back({static_cast<int>(holder), slice_of(own)});
    for (const Rank owner : seat_.owners)
      receives.push_back({static_cast<int>(owner), slice_of(version_->copies.at(owner).bytes())});
    start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
  }
  has_snapshot_ = true;
  next_step_ = &Save::prepare;
}

void Save::prepare() {
  version_->has_all_copies = true;
  next_step_ = &Save::commit;
  start_({Kind::barrier});
}

void Save::commit() {
  store_.commit();
  next_step_ = &Save::finish;
  start_({Kind::barrier});
}

}  // namespace sennit::checkpoint
