#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>

#include "bindings/libfabric/errors.hpp"
#include "sennit/buffers.hpp"
#include "sennit/limits.hpp"

namespace sennit::plugin {

/// An array of `iovec`s as a scatter-gather list. `list()` is good for as long as this object exists.
template <class Byte>
class IoVector {
 public:
  IoVector(const iovec* pieces, std::size_t count) : count_(count) {
    require(count <= Limits::pieces, FI_EINVAL, "more pieces than iov_limit");
    for (std::size_t i = 0; i < count; ++i) {
      std::construct_at(&pieces_[i], static_cast<Byte*>(pieces[i].iov_base), pieces[i].iov_len);
    }
  }

  BufferList<Byte> list() const { return std::span(pieces_, count_); }

 private:
  std::size_t count_;
  union {  // Only the first `count_` are initialized.
    std::span<Byte> pieces_[Limits::pieces];
  };
};

using GatherVector = IoVector<const std::byte>;
using ScatterVector = IoVector<std::byte>;

}  // namespace sennit::plugin
