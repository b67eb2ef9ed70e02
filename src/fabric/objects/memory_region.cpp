#include "sennit/memory_region.hpp"

#include <fmt/core.h>
#include <sys/mman.h>

#include "base/device_memory.hpp"
#include "base/memory_range.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/objects/domain_state.hpp"
#include "fabric/objects/page_probe.hpp"
#include "sennit/counter.hpp"

namespace sennit::fabric {
namespace {

/// The memory of a region that owns it.
struct Allocation {
  std::shared_ptr<std::byte> start{};
  std::size_t size_bytes = 0;

  Bytes bytes() const { return {start.get(), size_bytes}; }
};

// It has pages of its own, so that a shared mapping could take their place without a change to the interface.
Allocation map_pages(std::size_t size_bytes) {
  if (size_bytes == 0) return {};
  if (size_bytes >= kAddressSpaceBytes)
    throw Error(Errc::invalid_argument, "cannot allocate a region of a negative or absurd size");
  void* start = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) {
    throw Error(Errc::out_of_resources,
                fmt::format("cannot allocate a region of {} bytes; check the free memory, `ulimit -v` and "
                            "vm.max_map_count",
                            size_bytes));
  }
  return {{static_cast<std::byte*>(start), [size_bytes](std::byte* pages) { munmap(pages, size_bytes); }}, size_bytes};
}

/// Refuses memory in which a peer's access would fault, and so kill this process.
void require_accessible(Bytes piece, Rights rights) {
  if (is_impossible(piece))
    throw Error(Errc::invalid_argument, "cannot register memory at a null pointer, or of a negative or absurd size");
  if (is_device_memory(piece)) Status(Errc::device_memory).check();
  const bool for_writing = rights == Rights::write || rights == Rights::read_write;
  if (is_mapped_for(piece, for_writing)) return;
  throw Error(Errc::invalid_argument,
              for_writing && is_mapped_for(piece, false)
                  ? "cannot register read-only memory for writing; give the region only the right to read"
                  : "cannot register memory that the CPU cannot read: part of it is unmapped, protected or on a GPU; "
                    "check its address and size, or copy the data to a region from `allocate`");
}

}  // namespace

class RegionState : public InDomain {
 public:
  RegionState(std::shared_ptr<DomainState> owner, IoVec memory, const RegionOptions& options, Allocation owned = {})
      : InDomain(std::move(owner)),
        start_{options.key ? *options.key : RegionKey{unguessable_number()}, options.base},
        owned_(std::move(owned)) {
    require_own(options.write_counter);
    if (options.rights > Rights::read_write) {
      throw Error(Errc::invalid_argument, "a region's rights can only be to read, to write, both or neither");
    }
    if (memory.strides() != nullptr) {
      throw Error(Errc::invalid_argument,
                  "a region cannot be strided; register the whole array, and let peers give strides");
    }
    if (options.sparse && memory.pieces().size() != 1) {
      throw Error(Errc::invalid_argument, "a sparse region must be one range of addresses");
    }
    for (const Bytes piece : memory.pieces()) {
      if (!piece.empty() && !options.sparse && !owned_.start) require_accessible(piece, options.rights);
    }
    watch_all_threads_for_exit();  // The memory's owner may be a static object that is younger than the domain.
    const auto locked = lock();
    domain().program.goes_on();
    if (!domain().regions.open(start_.key, memory, options, &is_accessible).ok()) {
      throw Error(Errc::invalid_argument,
                  fmt::format("cannot register memory: key {:#x} is in use, or base + size passes 2^64",
                              static_cast<std::uint64_t>(start_.key)));
    }
    if (!owned_.start && memory.size_bytes() != 0) domain().exit_guard.region_lent(start_.key);
    mark_as_remote(options.write_counter);
  }

  ~RegionState() {
    const auto locked = lock();
    using Cause = messaging::ClosedKeys::Cause;
    domain().regions.close(start_.key, std::uncaught_exceptions() != 0 ? Cause::exception : Cause::program);
    domain().program.region_closed();
  }

  RemoteAddress start() const { return start_; }
  const Allocation& owned() const { return owned_; }

  void set_write_counter(Counter* counter) {
    require_own(counter);
    const auto locked = lock();
    mark_as_remote(counter);
    domain().regions.set_write_counter(start_.key, counter);
  }

 private:
  void require_own(const Counter* counter) const {
    if (!shares_domain_with(counter))
      throw Error(Errc::invalid_argument, "a region's counter must belong to its own domain");
  }

  const RemoteAddress start_;
  const Allocation owned_;  ///< Empty if the memory was lent.
};

}  // namespace sennit::fabric

namespace sennit {

MemoryRegion Domain::allocate(std::size_t size_bytes) { return allocate(size_bytes, {}); }

MemoryRegion Domain::allocate(std::size_t size_bytes, const RegionOptions& options) {
  return MemoryRegion(fabric::setting_up([&] {
    if (options.sparse) throw Error(Errc::invalid_argument, "a region that owns its memory cannot be sparse");
    const fabric::Allocation memory = fabric::map_pages(size_bytes);
    return fabric::make_state<fabric::RegionState>(state_, memory.bytes(), options, memory);
  }));
}

MemoryRegion::MemoryRegion(std::shared_ptr<fabric::RegionState> state) : state_(std::move(state)) {}
MemoryRegion::MemoryRegion(Domain& domain, IoVec memory, const RegionOptions& options)
    : state_(fabric::make_state<fabric::RegionState>(fabric::Access::state(domain), memory, options)) {}
MemoryRegion::MemoryRegion(MemoryRegion&&) noexcept = default;
MemoryRegion& MemoryRegion::operator=(MemoryRegion&&) noexcept = default;
MemoryRegion::~MemoryRegion() = default;

RegionKey MemoryRegion::key() const& { return state_->start().key; }

RemoteAddress MemoryRegion::remote() const& { return state_->start(); }

Bytes MemoryRegion::bytes() const& { return state_->owned().bytes(); }

std::shared_ptr<std::byte> MemoryRegion::keep_memory() const { return state_->owned().start; }

void MemoryRegion::set_write_counter(Counter* counter) { state_->set_write_counter(counter); }

}  // namespace sennit
