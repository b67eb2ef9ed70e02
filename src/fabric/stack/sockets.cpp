#include "fabric/stack/sockets.hpp"

#include <thread>

#include "base/clock.hpp"
#include "base/uncancelable.hpp"
#include "providers/loss/injected_loss.hpp"
#include "providers/multi_adapter/multi_adapter.hpp"

namespace sennit::fabric {

Sockets::Sockets(const Selection& selection, const Settings& settings, const std::vector<std::string>& interfaces) {
  if (!selection.datagrams) {
    placeholder_.emplace(settings);
    return;
  }
  provider_ = with_injected_loss(open_adapters(selection.datagrams->open, settings, interfaces), settings.inject_loss,
                                 unguessable_number());
}

const shm::Listener* Sockets::listener() {
  if (!listener_) {
    if (std::optional<shm::Listener> opened = shm::Listener::open(address())) listener_.emplace(std::move(*opened));
  }
  return listener_ ? &*listener_ : nullptr;
}

bool Sockets::finish_sends(Duration timeout) {
  const Uncancelable uncancelable;
  for (const Time began = now(); provider_ && provider_->unfinished_sends() != 0;) {
    const Duration waited = now() - began;
    if (waited > timeout) return false;
    std::this_thread::sleep_for(waited);  // The device may be a thread that needs this core.
  }
  return true;
}

}  // namespace sennit::fabric
