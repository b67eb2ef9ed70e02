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
  start_opening({.saves = 1, .size_bytes = size_bytes_}, buffers_);
}

void Save::exchange_sizes() {
  if (!end_opening()) return;
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (const Rank holder : seat_.holders) sends.push_back({static_cast<int>(holder), bytes_of(size_bytes_)});
  for (std::size_t i = 0; i < owners_sizes_.size(); ++i)
    receives.push_back({static_cast<int>(seat_.owners[i]), bytes_of(owners_sizes_[i])});
  next_step_ = &Save::send_copies;
  start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
}

void Save::send_copies() {
  for (const std::uint64_t size_bytes : owners_sizes_) require_of_peers(size_bytes <= opening_.size_bytes);
  Version& version = store_.new_candidate(seat_.placement.size());
  const auto add_copy = [&](Part part, std::size_t size_bytes) {
    return (version.copies[part] = store_.allocate(part, size_bytes)).bytes();
  };
  const Bytes own = add_copy(seat_.rank, size_bytes_);
  std::vector<Bytes> others;
  for (std::size_t i = 0; i < owners_sizes_.size(); ++i) others.push_back(add_copy(seat_.owners[i], owners_sizes_[i]));
  writer_.label(version.number, seat_.rank, seat_.slot);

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
    for (std::size_t i = 0; i < others.size(); ++i)
      receives.push_back({static_cast<int>(seat_.owners[i]), slice_of(others[i])});
    start_({.kind = Kind::exchange, .sends = sends, .receives = receives});
  }
  has_snapshot_ = true;
  next_step_ = &Save::prepare;
}

void Save::prepare() {
  next_step_ = &Save::commit;
  start_({Kind::barrier});
}

void Save::commit() {
  store_.commit();
  next_step_ = &Save::finish;
  start_({Kind::barrier});
}

}  // namespace sennit::checkpoint
