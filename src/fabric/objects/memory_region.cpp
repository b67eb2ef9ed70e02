#include "sennit/memory_region.hpp"

#include <fmt/core.h>

#include "base/memory_range.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/counter_state.hpp"
#include "fabric/objects/domain_state.hpp"
#include "fabric/objects/page_probe.hpp"
#include "sennit/counter.hpp"

namespace sennit::fabric {

class RegionState : public InDomain {
 public:
  RegionState(std::shared_ptr<DomainState> owner, IoVec memory, const RegionOptions& options)
      : InDomain(std::move(owner)), start_{options.key ? *options.key : RegionKey{unguessable_number()}, options.base} {
    require_own(options.write_counter);
    if (options.rights > Rights::read_write) {
      throw Error(Errc::invalid_argument, "a region's rights can only be to read, to write, both or neither");
    }
    if (options.sparse && memory.pieces().size() != 1) {
      throw Error(Errc::invalid_argument, "a sparse region must be one range of addresses");
    }
    for (const Bytes piece : memory.pieces()) {
      if (piece.empty() || options.sparse) continue;
      if (is_impossible(piece)) {
        throw Error(Errc::invalid_argument,
                    "cannot register memory at a null pointer, or of a negative or absurd size");
      }
      pieces_.push_back(piece);
    }
    watch_all_threads_for_exit();  // The memory's owner may be a static object that is younger than the domain.
    const auto locked = lock();
    if (!domain().regions.open(start_.key, memory, options, &is_accessible).ok()) {
      throw Error(Errc::invalid_argument,
                  fmt::format("cannot register memory: key {:#x} is in use, or base + size passes 2^64",
                              static_cast<std::uint64_t>(start_.key)));
    }
    mark_as_remote(options.write_counter);
    tell_transports(&Transport::memory_registered);
  }

  ~RegionState() {
    const auto locked = lock();
    domain().regions.close(start_.key);
    tell_transports(&Transport::memory_deregistered);
  }

  RemoteAddress start() const { return start_; }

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

  void tell_transports(void (Transport::*tell)(ConstBytes)) {
    bool broken = false;
    progress().poller().for_each([&](PolledTransport& polled) {
      try {
        for (const ConstBytes piece : pieces_) (polled.transport().*tell)(piece);
      } catch (const std::bad_alloc&) {
        polled.break_down();
        broken = true;
      }
    });
    if (broken) progress().posted();  // It goes now, or it might still hold memory that is no longer ours.
  }

  const RemoteAddress start_;
  std::vector<ConstBytes> pieces_;
};

}  // namespace sennit::fabric

namespace sennit {

MemoryRegion::MemoryRegion(Domain& domain, IoVec memory, const RegionOptions& options)
    : state_(fabric::make_state<fabric::RegionState>(fabric::Access::state(domain), memory, options)) {}
MemoryRegion::MemoryRegion(MemoryRegion&&) noexcept = default;
MemoryRegion& MemoryRegion::operator=(MemoryRegion&&) noexcept = default;
MemoryRegion::~MemoryRegion() = default;

RegionKey MemoryRegion::key() const& { return state_->start().key; }

RemoteAddress MemoryRegion::remote() const& { return state_->start(); }

void MemoryRegion::set_write_counter(Counter* counter) { state_->set_write_counter(counter); }

}  // namespace sennit
