#include "bindings/libfabric/fabric.hpp"

#include <algorithm>
#include <span>

#include "bindings/libfabric/completion_queue.hpp"
#include "bindings/libfabric/counter.hpp"
#include "bindings/libfabric/domain.hpp"
#include "bindings/libfabric/event_queue.hpp"
#include "sennit/job.hpp"

namespace sennit::plugin {
namespace {

int open_domain(Fabric& fabric, fi_info* info, fid_domain** opened, void* context) {
  *opened = new Domain(fabric, *info, context);
  return 0;
}

int open_event_queue(Fabric& fabric, fi_eq_attr* attributes, fid_eq** opened, void* context) {
  *opened = new EventQueue(fabric, *attributes, context);
  return 0;
}

bool may_sleep_on(fid* object) {
  if (object->fclass == FI_CLASS_CNTR) return Counter::from(object).prepare_to_sleep();
  if (object->fclass == FI_CLASS_EQ) return EventQueue::from(object).empty();
  return CompletionQueue::from(object).prepare_to_sleep();
}

int try_wait(Fabric& /*fabric*/, fid** objects, int count) {
  return std::ranges::all_of(std::span(objects, count), may_sleep_on) ? 0 : -FI_EAGAIN;
}

fi_ops_fabric fabric_table = {
    .size = sizeof(fi_ops_fabric),
    .domain = Call<&open_domain>::from_c,
    .passive_ep = NotOffered<"passive endpoints">::from_c,
    .eq_open = Call<&open_event_queue>::from_c,
    .wait_open = NotOffered<"wait sets">::from_c,
    .trywait = Call<&try_wait>::from_c,
};

}  // namespace

Fabric::Fabric(void* context) : Object(context), native_(settings_under_launcher()) { ops = &fabric_table; }

}  // namespace sennit::plugin
