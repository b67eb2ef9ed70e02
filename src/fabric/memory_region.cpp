#include "sennit/memory_region.hpp"

#include <fmt/core.h>

#include "base/byte_order.hpp"
#include "fabric/access.hpp"
#include "fabric/domain_state.hpp"

namespace sennit::fabric {

class RegionState : public InDomain {
 public:
  RegionState(std::shared_ptr<DomainState> owner, Scatter memory, const RegionOptions& options)
      : InDomain(std::move(owner)),
        start_{options.key ? *options.key : load<RegionKey>(Secret::generate().bytes().data()), options.base} {
    for (const Bytes piece : memory.pieces()) {
      if (piece.empty()) continue;
      if (piece.data() == nullptr) throw Error(Errc::invalid_argument, "cannot register memory at a null pointer");
      pieces_.push_back(piece);
    }
    const auto locked = lock();
    if (!domain().regions.open(start_.key, memory, options).ok()) {
      throw Error(Errc::invalid_argument,
                  fmt::format("cannot register memory: key {:#x} is in use, or base + size passes 2^64",
                              static_cast<std::uint64_t>(start_.key)));
    }
    try {
      tell_transports(&Transport::memory_registered);
    } catch (...) {
      withdraw();
      throw;
    }
  }

  ~RegionState() {
    const auto locked = lock();
    withdraw();
  }

  RemoteAddress start() const { return start_; }

 private:
  void withdraw() {
    domain().regions.close(start_.key);
    tell_transports(&Transport::memory_deregistered);
  }

  void tell_transports(void (Transport::*tell)(ConstBytes)) {
    progress().lanes().for_each_transport([&](Transport& transport) {
      for (const ConstBytes piece : pieces_) (transport.*tell)(piece);
    });
  }

  const RemoteAddress start_;
  std::vector<ConstBytes> pieces_;
};

}  // namespace sennit::fabric

namespace sennit {

MemoryRegion::MemoryRegion(Domain& domain, Scatter memory, const RegionOptions& options)
    : state_(fabric::make_state<fabric::RegionState>(fabric::Access::state(domain), memory, options)) {}
MemoryRegion::MemoryRegion(MemoryRegion&&) noexcept = default;
MemoryRegion& MemoryRegion::operator=(MemoryRegion&&) noexcept = default;
MemoryRegion::~MemoryRegion() = default;

RegionKey MemoryRegion::key() const { return state_->start().key; }

RemoteAddress MemoryRegion::remote() const { return state_->start(); }

void MemoryRegion::set_write_counter(Counter* counter) {
  const auto locked = state_->lock();
  state_->domain().regions.set_write_counter(key(), counter);
}

}  // namespace sennit
