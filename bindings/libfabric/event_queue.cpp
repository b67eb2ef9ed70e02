#include "bindings/libfabric/event_queue.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "bindings/libfabric/waiting.hpp"
#include "src/base/uncancelable.hpp"

namespace sennit::plugin {

fi_ops_eq EventQueue::table = {
    .size = sizeof(fi_ops_eq),
    .read = Call<&EventQueue::read>::from_c,
    .readerr = Call<&EventQueue::read_error>::from_c,
    .write = Call<&EventQueue::write>::from_c,
    .sread = Call<&EventQueue::wait_and_read>::from_c,
    .strerror = Call<&EventQueue::explain_error>::from_c,
};

EventQueue::EventQueue(Fabric& fabric, const fi_eq_attr& attributes, void* context) : Object(context), fabric_(fabric) {
  ops = &table;
  check_wait_object(attributes.wait_obj);
  descriptor_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  require(descriptor_ >= 0, FI_EMFILE, "no descriptor is left for an event queue: raise `ulimit -n`");
}

EventQueue::~EventQueue() {
  const Uncancelable uncancelable;
  ::close(descriptor_);
}

ssize_t EventQueue::write(std::uint32_t event, const void* entry, std::size_t size, std::uint64_t /*flags*/) {
  const auto* bytes = static_cast<const std::byte*>(entry);
  push(Event{event, {bytes, bytes + size}});
  return static_cast<ssize_t>(size);
}

void EventQueue::write_error(const fi_eq_err_entry& error) { push(error); }

int EventQueue::control(int command, void* argument) { return describe_wait_object(*this, command, argument); }

bool EventQueue::empty() {
  const std::lock_guard lock(mutex_);
  return items_.empty();
}

ssize_t EventQueue::read(std::uint32_t* event, void* entry, std::size_t room, std::uint64_t flags) {
  return wait_and_read(event, entry, room, 0, flags);
}

ssize_t EventQueue::wait_and_read(std::uint32_t* event, void* entry, std::size_t room, int timeout_ms,
                                  std::uint64_t flags) {
  const Uncancelable uncancelable;
  std::unique_lock lock(mutex_);
  const auto filled = [&] { return !items_.empty(); };
  if (timeout_ms < 0) filled_.wait(lock, filled);
  if (timeout_ms > 0) filled_.wait_for(lock, to_timeout(timeout_ms), filled);
  if (!filled()) return -FI_EAGAIN;

  const Event* const oldest = std::get_if<Event>(&items_.front());
  if (oldest == nullptr) return -FI_EAVAIL;
  const std::size_t size = oldest->entry.size();
  require(size <= room, FI_ETOOSMALL, "the buffer is smaller than the event");
  *event = oldest->kind;
  std::ranges::copy(oldest->entry, static_cast<std::byte*>(entry));
  pop_unless_peeking(flags);
  return static_cast<ssize_t>(size);
}

ssize_t EventQueue::read_error(fi_eq_err_entry* error, std::uint64_t flags) {
  const std::lock_guard lock(mutex_);
  const fi_eq_err_entry* const oldest = items_.empty() ? nullptr : std::get_if<fi_eq_err_entry>(&items_.front());
  if (oldest == nullptr) return -FI_EAGAIN;
  const std::size_t size =
      fabric_->api_version < FI_VERSION(1, 5) ? offsetof(fi_eq_err_entry, err_data_size) : sizeof(*error);
  std::memcpy(error, oldest, size);
  pop_unless_peeking(flags);
  return static_cast<ssize_t>(size);
}

const char* EventQueue::explain_error(int code, const void* /*data*/, char* text, std::size_t room) {
  copy_text(fi_strerror(code), text, room);
  return fi_strerror(code);
}

void EventQueue::push(Item item) {
  const Uncancelable uncancelable;
  const std::lock_guard lock(mutex_);
  items_.push_back(std::move(item));
  eventfd_write(descriptor_, 1);
  filled_.notify_all();
}

void EventQueue::pop_unless_peeking(std::uint64_t flags) {
  if ((flags & FI_PEEK) != 0) return;
  items_.pop_front();
  eventfd_t signals = 0;
  if (items_.empty()) eventfd_read(descriptor_, &signals);
}

}  // namespace sennit::plugin
