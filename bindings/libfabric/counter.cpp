#include "bindings/libfabric/counter.hpp"

#include <bit>

#include "bindings/libfabric/waiting.hpp"

namespace sennit::plugin {
namespace {

int add_value(Counter& counter, std::uint64_t count) {
  counter.native().add(count);
  return 0;
}

int add_errors(Counter& counter, std::uint64_t count) {
  counter.native().add(0, count);
  return 0;
}

int set_value(Counter& counter, std::uint64_t count) {
  counter.native().set_value(count);
  return 0;
}

int wait_for(Counter& counter, std::uint64_t threshold, int timeout_ms) {
  const Status status = counter.native().wait(threshold, to_timeout(timeout_ms));
  if (status.ok()) return 0;
  return status == Errc::timed_out ? -FI_ETIMEDOUT : -FI_EAVAIL;
}

fi_ops_cntr counter_table = {
    .size = sizeof(fi_ops_cntr),
    .read = Call<&Counter::read_value>::from_c,
    .readerr = Call<&Counter::read_errors>::from_c,
    .add = Call<&add_value>::from_c,
    .set = Call<&set_value>::from_c,
    .wait = Call<&wait_for>::from_c,
    .adderr = Call<&add_errors>::from_c,
    .seterr = Call<&Counter::set_errors>::from_c,
};

}  // namespace

Counter::Counter(Domain& domain, const fi_cntr_attr& attributes, void* context)
    : Object(context), domain_(domain), native_(domain.native()) {
  ops = &counter_table;
  check_wait_object(attributes.wait_obj);
  require(std::bit_cast<int>(attributes.events) == FI_CNTR_EVENTS_COMP, FI_ENOSYS,
          "a counter can count only completions");
  require(attributes.flags == 0, FI_EBADFLAGS, "a counter takes no flags");
}

void Counter::note_error_entry() {
  const std::lock_guard lock(mutex_);
  known_errors_ = native_.mark_errors_seen(known_errors_ + 1);
}

int Counter::set_errors(std::uint64_t count) {
  const std::lock_guard lock(mutex_);
  native_.set_errors(known_errors_ = count);
  return 0;
}

bool Counter::prepare_to_sleep() {
  const std::uint64_t value = native_.value(), errors = native_.failures().first;
  const bool same_value = value_seen_.exchange(value) == value;
  return errors_seen_.exchange(errors) == errors && same_value;
}

int Counter::control(int command, void* argument) {
  auto* const flags = static_cast<std::uint64_t*>(argument);
  if (command == FI_GETOPSFLAG) {
    *flags = 0;
  } else if (command == FI_SETOPSFLAG) {
    require(*flags == 0, FI_EBADFLAGS, "a counter takes no flags");
  } else {
    return describe_wait_object(native_, command, argument);
  }
  return 0;
}

}  // namespace sennit::plugin
