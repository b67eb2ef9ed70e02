// Memory regions and counters.
#include "bindings.hpp"
#include "interruptible.hpp"

namespace sennit::python {
namespace {

struct Region {
  py::object counter;
  std::optional<Buffer> buffer;
  std::optional<ProcessBound<MemoryRegion>> region;  ///< Last, so that it is closed first.
};

std::unique_ptr<Region> open_region(EndpointHandle& owner, py::handle memory, bool readable, bool writable,
                                    std::optional<std::uint64_t> key, py::object counter) {
  auto opened = std::make_unique<Region>();
  const Bytes bytes = opened->buffer.emplace(memory, writable ? Buffer::write : Buffer::read).bytes();
  RegionOptions options{
      .rights = static_cast<Rights>((readable ? int(Rights::read) : 0) | (writable ? int(Rights::write) : 0)),
      .write_counter = counter_from(counter)};
  if (key) options.key = RegionKey{*key};
  opened->counter = std::move(counter);
  opened->region.emplace(owner.domain(), bytes, options);
  return opened;
}

/// `errors_before` is the count at the start of a wait that this call continues.
void wait_for(CounterHandle& self, std::uint64_t threshold, double timeout,
              std::optional<std::uint64_t> errors_before) {
  Status status;
  interruptibly(timeout_from_seconds(timeout), [&](Duration slice) {
    const GilReleased released;
    const auto [errors, last_failure] = self->failures();
    if (!errors_before) errors_before = errors;
    const bool failed = errors > *errors_before;
    status = self->wait(threshold, failed ? Duration::zero() : slice);
    if (failed && status == Errc::timed_out) status = last_failure;  // Another waiter has seen it first.
    return status != Errc::timed_out;
  });
  status.check();
}

}  // namespace

Counter* counter_from(py::handle counter) { return counter.is_none() ? nullptr : &*counter.cast<CounterHandle&>(); }

void define_memory(py::module_& module) {
  module.def("start_of", [](py::handle memory) {
    const Buffer buffer(memory, Buffer::read);
    return buffer.bytes().empty() ? 0 : reinterpret_cast<std::uintptr_t>(buffer.bytes().data());
  });
  py::class_<Region>(module, "Region")
      .def(py::init(&open_region))
      .def("remote",
           [](const Region& self) {
             const RemoteAddress remote = self.region.value()->remote();
             return std::pair(static_cast<std::uint64_t>(remote.key), remote.offset);
           })
      .def("close", [](Region& self) {
        self.region.reset();
        self.buffer.reset();
      });
  py::class_<CounterHandle>(module, "Counter")
      .def(py::init([](EndpointHandle& owner) { return std::make_unique<CounterHandle>(owner.domain()); }))
      .def(
          "value", [](CounterHandle& self) { return self->value(); }, WithoutGil())
      .def(
          "errors", [](CounterHandle& self) { return self->errors(); }, WithoutGil())
      .def(
          "peek_errors", [](CounterHandle& self) { return self->failures().first; }, WithoutGil())
      .def("add", [](CounterHandle& self, std::uint64_t count) { self->add(count); })
      .def("wait", &wait_for)
      .def("descriptor", [](CounterHandle& self) { return self->descriptor(); });
}

}  // namespace sennit::python
