#include "fabric/objects/access.hpp"
#include "fabric/objects/domain_state.hpp"

namespace sennit {

Domain::Domain(Fabric& fabric) : state_(fabric::make_state<fabric::DomainState>(fabric::Access::state(fabric))) {}
Domain::Domain(Domain&&) noexcept = default;
Domain& Domain::operator=(Domain&&) noexcept = default;
Domain::~Domain() = default;

void Domain::progress() {
  const std::scoped_lock locked(state_->progress);
  state_->progress.poll();
}

}  // namespace sennit
