#pragma once

#include <cstdint>

namespace sennit::messaging {

/// The commonest forms of a send, for each of which the short path is compiled. None has any option but a context, a
/// label and immediate data, besides what its name says.
enum class PlainSend : std::uint8_t {
  signaled,
  quiet_copy,  ///< libfabric's inject.
  inject,
};

}  // namespace sennit::messaging
