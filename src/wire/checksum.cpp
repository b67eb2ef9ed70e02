#include "base/trial.hpp"
#include "wire/checksum.hpp"

#include "wire/crc32c/crc32c.hpp"

namespace sennit::wire {
namespace {

const Crc32c& fastest() {
  static const Crc32c chosen = Crc32c::available().front();
  static const Crc32c old = Crc32c::old();
  return trial::on(14) ? old : chosen;
}

}  // namespace

Checksum& Checksum::add(ConstBytes bytes) {
  state_ = fastest().sum(state_, bytes.data(), bytes.size());
  return *this;
}

Checksum& Checksum::add_copy(ConstBytes bytes, std::byte* to) {
  state_ = fastest().sum_and_copy(state_, bytes.data(), bytes.size(), to);
  return *this;
}

}  // namespace sennit::wire
