#include "job/recovery/name_watch.hpp"

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "job/bootstrap/hosts.hpp"
#include "sennit/status.hpp"

namespace sennit::recovery {

std::optional<Address> NameWatch::look() try {
  if (const auto literal = Address::parse(name_); literal || name_.empty()) return literal;
  if (lookup_.valid() && lookup_.wait_for(Duration::zero()) != std::future_status::ready) return latest_;
  std::future<Address> ended = std::move(lookup_);
  const auto task = std::make_shared<std::packaged_task<Address()>>(
      [name = name_, own = own_] { return bootstrap::resolve_root(name, own, now()); });
  std::future<Address> next = task->get_future();
  start_library_thread("sennit-lookup", [task] { (*task)(); }).detach();
  lookup_ = std::move(next);
  return ended.valid() ? latest_ = ended.get() : latest_;
} catch (const Error&) {
  return latest_ = std::nullopt;  // No machine has the name, or there is no thread to be had.
}

}  // namespace sennit::recovery
