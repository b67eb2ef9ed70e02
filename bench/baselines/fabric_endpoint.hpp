// The dozen calls that any libfabric client makes before its first send.
#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>

#include <array>
#include <memory>
#include <span>

namespace sennit::bench {

[[noreturn]] void throw_fabric_error(long result, const char* what);

/// Passes on the result of a libfabric call, unless it is an error.
inline long must(long result, const char* what) {
  if (result < 0) throw_fabric_error(result, what);
  return result;
}

struct FabricCloser {
  void operator()(fi_info* info) const { fi_freeinfo(info); }
  void operator()(auto* object) const { fi_close(&object->fid); }
};
template <class Object>
using Owned = std::unique_ptr<Object, FabricCloser>;

/// Hints for a reliable datagram endpoint. With no provider, FI_PROVIDER chooses.
Owned<fi_info> hints_for(std::uint64_t capabilities, const char* provider = nullptr);

/// One enabled endpoint, with one queue for both directions and a table of peers.
class FabricEndpoint {
 public:
  using Name = std::array<char, FI_NAME_MAX>;

  FabricEndpoint(const fi_info& hints, fi_cq_attr queue_attributes, std::size_t peers);

  const fi_info& info() const { return *info_; }
  fid_ep* get() const { return endpoint_.get(); }
  fid_cq* queue() const { return queue_.get(); }

  Name name() const;
  /// Returns the peer's number. They count from 0.
  fi_addr_t insert(const void* name);
  /// Opens one region to reads and writes, and returns its key, which the provider may have chosen instead.
  std::uint64_t expose(std::span<std::byte> memory, std::uint64_t key);

 private:
  Owned<fi_info> info_;
  Owned<fid_fabric> fabric_;
  Owned<fid_domain> domain_;
  Owned<fid_cq> queue_;
  Owned<fid_av> peers_;
  Owned<fid_mr> region_;
  Owned<fid_ep> endpoint_;
};

}  // namespace sennit::bench
