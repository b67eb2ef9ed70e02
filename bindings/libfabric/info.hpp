#pragma once

#include <rdma/fabric.h>

#include <cstdint>

namespace sennit::plugin {

/// The answer to `fi_getinfo`: the offer, with the addresses that the arguments name. Throws if there is none.
fi_info* make_info(std::uint32_t api_version, const char* node, const char* service, std::uint64_t flags,
                   const fi_info* hints);

}  // namespace sennit::plugin
