#include "bindings/libfabric/queue_wait_object.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <initializer_list>
#include <utility>

#include "bindings/libfabric/errors.hpp"
#include "src/base/uncancelable.hpp"

namespace sennit::plugin {

QueueWaitObject::QueueWaitObject(int native)
    : either_(epoll_create1(EPOLL_CLOEXEC)), held_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  const auto watch = [this](int descriptor) {
    epoll_event interest{.events = EPOLLIN, .data = {}};
    return epoll_ctl(either_, EPOLL_CTL_ADD, descriptor, &interest) == 0;
  };
  if (watch(native) && watch(held_)) return;
  close();
  refuse(FI_EMFILE, "no descriptor is left for a completion queue: raise `ulimit -n`");
}

QueueWaitObject::~QueueWaitObject() { close(); }

void QueueWaitObject::set_holding(bool holding) {
  if (std::exchange(holding_, holding) == holding) return;
  eventfd_t signals = 0;
  const Uncancelable uncancelable;
  holding ? eventfd_write(held_, 1) : eventfd_read(held_, &signals);
}

void QueueWaitObject::close() const {
  const Uncancelable uncancelable;
  for (const int descriptor : {either_, held_}) {
    if (descriptor >= 0) ::close(descriptor);
  }
}

}  // namespace sennit::plugin
