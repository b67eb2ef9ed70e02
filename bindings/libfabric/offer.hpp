// What the provider can do, in libfabric's terms, and how much of it a client's hints get.
#pragma once

#include <rdma/fabric.h>

#include "bindings/libfabric/errors.hpp"
#include "sennit/settings.hpp"

namespace sennit::plugin {

/// Flags that ask for something that Sennit cannot do. Any completion level is accepted, because the one level that
/// Sennit has, in the matched buffer, implies the others; only persistence is beyond it.
inline constexpr std::uint64_t kUnsupportedFlags = FI_TRIGGER | FI_MULTICAST | FI_COMMIT_COMPLETE;

inline void check_flags(std::uint64_t flags) {
  require((flags & kUnsupportedFlags) == 0, FI_EBADFLAGS, "Sennit offers no triggers, multicast or persistence");
}

/// An `fi_info`'s attributes, without the addresses.
struct Offer {
  /// Everything on offer.
  Offer(std::uint32_t api_version, const Settings& settings);

  /// Cuts the offer down to what was asked for. Throws `Refusal` with the first hint that it cannot meet.
  void narrow_to(const fi_info& hints);

  std::uint64_t caps;
  fi_tx_attr transmit;
  fi_rx_attr receive;
  fi_ep_attr endpoint;
  fi_domain_attr domain;
  fi_fabric_attr fabric;
};

}  // namespace sennit::plugin
