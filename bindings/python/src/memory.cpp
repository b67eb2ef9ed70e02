// Memory regions and counters.
#include "bindings.hpp"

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

bool wait_for(CounterHandle& self, EndpointHandle& owner, std::uint64_t threshold, double timeout,
              std::uint64_t errors_before, std::uint64_t task, std::uint64_t loop) {
  return self.wait(owner, threshold, timeout_from_seconds(timeout), errors_before, {task, loop});
}

}  // namespace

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
      .def("value", &CounterHandle::value)
      .def("errors", &CounterHandle::errors)
      .def("errors_seen", &CounterHandle::errors_seen)
      .def("add", [](CounterHandle& self, std::uint64_t count) { self.in_library().add(count); })
      .def("wait", &wait_for)
      .def("descriptor", [](CounterHandle& self) { return self.in_library().descriptor(); });
}

}  // namespace sennit::python
