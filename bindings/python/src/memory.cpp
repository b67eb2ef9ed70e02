// Memory regions and counters.
#include "bindings.hpp"

namespace sennit::python {
namespace {

struct Region {
  py::object counter;
  std::optional<Buffer> buffer;
  std::optional<ProcessBound<MemoryRegion>> region;  ///< Last, so that it is closed first.
};

/// The memory that a region owns, as a buffer. Every view of it refers to this, and so keeps it from being freed.
struct OwnedMemory {
  std::shared_ptr<std::byte> start;
  std::size_t size_bytes;
};

RegionOptions region_options(bool readable, bool writable, std::optional<std::uint64_t> key, py::handle counter) {
  RegionOptions options{
      .rights = static_cast<Rights>((readable ? int(Rights::read) : 0) | (writable ? int(Rights::write) : 0)),
      .write_counter = counter_from(counter)};
  if (key) options.key = RegionKey{*key};
  return options;
}

std::unique_ptr<Region> open_region(EndpointHandle& owner, py::handle memory, bool readable, bool writable,
                                    std::optional<std::uint64_t> key, py::object counter) {
  auto opened = std::make_unique<Region>();
  const Bytes bytes = opened->buffer.emplace(memory, writable ? Buffer::write : Buffer::read).bytes();
  opened->counter = std::move(counter);
  opened->region.emplace(owner.domain(), bytes, region_options(readable, writable, key, opened->counter));
  return opened;
}

std::unique_ptr<Region> allocate_region(EndpointHandle& owner, std::size_t size_bytes, bool readable, bool writable,
                                        std::optional<std::uint64_t> key, py::object counter) {
  auto opened = std::make_unique<Region>();
  opened->counter = std::move(counter);
  opened->region.emplace(owner.domain().allocate(size_bytes, region_options(readable, writable, key, opened->counter)));
  return opened;
}

bool is_device_array(py::handle object) try {
  // DLPack's types of device that are not the host: CUDA, OpenCL, Vulkan, Metal, ROCm and oneAPI.
  static constexpr std::array kGpus{2, 4, 7, 8, 10, 14};
  if (!py::hasattr(object, "__dlpack_device__")) return py::hasattr(object, "__cuda_array_interface__");
  const py::tuple device = object.attr("__dlpack_device__")();
  return std::ranges::count(kGpus, int(py::int_(py::object(device[0])))) != 0;
} catch (const py::error_already_set& error) {
  if (!error.matches(PyExc_Exception)) throw;  // Such as Ctrl-C.
  return false;
}

bool wait_for(CounterHandle& self, EndpointHandle& owner, std::uint64_t threshold, double timeout,
              std::uint64_t errors_before, std::uint64_t task, std::uint64_t loop) {
  return self.wait(owner, threshold, timeout_from_seconds(timeout), errors_before, {task, loop});
}

}  // namespace

void refuse_device_array(py::handle object) {
  if (!is_device_array(object)) return;
  throw Error(Errc::device_memory,
              "the array is in a GPU's memory, which the CPU cannot touch; copy it to the host, "
              "as with `tensor.cpu().numpy()` or `cupy.asnumpy(array)`");
}

void define_memory(py::module_& module) {
  module.def("refuse_device_array", &refuse_device_array);
  py::class_<OwnedMemory>(module, "OwnedMemory", py::buffer_protocol()).def_buffer([](OwnedMemory& self) {
    return py::buffer_info(reinterpret_cast<std::uint8_t*>(self.start.get()),
                           static_cast<py::ssize_t>(self.size_bytes));
  });
  module.def("start_of", [](py::handle memory) {
    const Buffer buffer(memory, Buffer::read);
    return buffer.bytes().empty() ? 0 : reinterpret_cast<std::uintptr_t>(buffer.bytes().data());
  });
  py::class_<Region>(module, "Region")
      .def(py::init(&open_region))
      .def_static("allocate", &allocate_region)
      .def("memory",
           [](const Region& self) {
             const MemoryRegion& region = *self.region.value();
             return OwnedMemory{region.keep_memory(), region.bytes().size()};
           })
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
