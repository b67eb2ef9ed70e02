#include "bindings/libfabric/memory_region.hpp"

#include <algorithm>
#include <cstring>

#include "bindings/libfabric/io_vector.hpp"
#include "src/base/memory_range.hpp"
#include "src/fabric/objects/page_probe.hpp"

namespace sennit::plugin {
namespace {

Rights to_rights(std::uint64_t access) {
  const bool read = (access & FI_REMOTE_READ) != 0;
  if ((access & FI_REMOTE_WRITE) != 0) return read ? Rights::read_write : Rights::write;
  return read ? Rights::read : Rights::none;
}

std::uint64_t base_of(const Domain& domain, const fi_mr_attr& attributes) {
  return domain.virtual_addresses() && attributes.iov_count > 0
             ? reinterpret_cast<std::uintptr_t>(attributes.mr_iov[0].iov_base)
             : 0;
}

/// Without FI_MR_ALLOCATED, a range needs its pages only when they are accessed. Open MPI also asks for the right to
/// write in every registration, even of constants. So a range that lacks some right now is checked at each access.
sennit::MemoryRegion open_region(Domain& domain, const IoVec& memory, RegionOptions options) {
  try {
    return {domain.native(), memory, options};
  } catch (const Error& error) {
    const auto pieces = memory.pieces();
    const auto is_absurd = [&](Bytes piece) { return !options.sparse && is_impossible(piece); };
    if (error.code() != Errc::invalid_argument || std::ranges::any_of(pieces, is_absurd)) throw;
    const bool for_writing = options.rights == Rights::write || options.rights == Rights::read_write;
    if (options.sparse ||
        std::ranges::all_of(pieces, [&](Bytes piece) { return fabric::is_mapped_for(piece, for_writing); }))
      throw Refusal(options.key ? FI_ENOKEY : FI_EINVAL, error.what());
    if (pieces.size() != 1) throw;
  }
  options.sparse = true;
  return open_region(domain, memory, options);
}

sennit::MemoryRegion register_natively(Domain& domain, const fi_mr_attr& attributes) {
  const ScatterVector memory(attributes.mr_iov, attributes.iov_count);
  RegionOptions options{.rights = to_rights(attributes.access)};
  // MPICH and OpenSHMEM register the whole address space this way, and then name memory by its address.
  options.sparse = attributes.iov_count == 1 && attributes.mr_iov[0].iov_base == nullptr;
  options.base = base_of(domain, attributes);
  // The requested key means nothing without remote access, and clients then pass the same one for every region.
  const bool is_chosen = !domain.provider_keys() && options.rights != Rights::none;
  if (is_chosen) options.key = RegionKey{attributes.requested_key};
  return open_region(domain, memory.list(), options);
}

// Only the fields that `fi_mr_attr` had in API 1.0 are read: an older client's struct ends there.
int register_attributes(Domain& domain, const fi_mr_attr* attributes, std::uint64_t flags, fid_mr** opened) {
  require((flags & (FI_RMA_PMEM | FI_HMEM_DEVICE_ONLY | kDmaBufferRegistration)) == 0, FI_EBADFLAGS,
          "only ordinary memory can be registered");
  require(attributes->offset == 0, FI_EINVAL, "a region's offset is reserved and must be 0");
  *opened = new MemoryRegion(domain, *attributes);
  return 0;
}

int register_vector(Domain& domain, const iovec* pieces, std::size_t count, std::uint64_t access, std::uint64_t offset,
                    std::uint64_t key, std::uint64_t flags, fid_mr** opened, void* context) {
  const fi_mr_attr attributes{pieces, count, access, offset, key, context};
  return register_attributes(domain, &attributes, flags, opened);
}

int register_range(Domain& domain, const void* start, std::size_t size, std::uint64_t access, std::uint64_t offset,
                   std::uint64_t key, std::uint64_t flags, fid_mr** opened, void* context) {
  const iovec piece{const_cast<void*>(start), size};
  return register_vector(domain, &piece, 1, access, offset, key, flags, opened, context);
}

}  // namespace

fi_ops_mr registration_table = {
    .size = sizeof(fi_ops_mr),
    .reg = Call<&register_range>::from_c,
    .regv = Call<&register_vector>::from_c,
    .regattr = Call<&register_attributes>::from_c,
};

MemoryRegion::MemoryRegion(Domain& domain, const fi_mr_attr& attributes)
    : Object(attributes.context),
      domain_(domain),
      native_(register_natively(domain, attributes)),
      base_(base_of(domain, attributes)) {
  key = static_cast<std::uint64_t>(native_.key());
}

int MemoryRegion::bind(::fid* other, std::uint64_t flags) {
  if (other->fclass == FI_CLASS_EP) return 0;  // It is open through every endpoint of the domain already.
  Counter& counter = Counter::from(other);
  require(flags == FI_REMOTE_WRITE, FI_EBADFLAGS, "a region's counter counts FI_REMOTE_WRITE only");
  native_.set_write_counter(&counter.native());
  write_counter_ = counter;
  return 0;
}

int MemoryRegion::control(int command, void* argument) {
  if (command == FI_GET_RAW_MR) {
    const auto& raw = *static_cast<struct fi_mr_raw_attr*>(argument);
    if (std::exchange(*raw.key_size, sizeof key) < sizeof key) return -FI_ETOOSMALL;
    std::memcpy(raw.raw_key, &key, sizeof key);
    *raw.base_addr = base_;
    return 0;
  }
  // A region is born enabled, and follows its pages wherever they are mapped.
  return command == FI_ENABLE || command == FI_REFRESH ? 0 : Object::control(command, argument);
}

}  // namespace sennit::plugin
