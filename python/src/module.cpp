// sennit._core: what must be C++. The package's Python files make it pleasant.
#include <pybind11/stl.h>

#include "process_bound.hpp"
#include "requests.hpp"
#include "sennit/sennit.hpp"

namespace sennit::python {
namespace {

using WithoutGil = py::call_guard<py::gil_scoped_release>;
using Remote = std::pair<std::uint64_t, std::uint64_t>;

RemoteAddress from_python(Remote remote) { return {RegionKey{remote.first}, remote.second}; }

struct Member {
  Requests requests;  ///< First, so that the buffers outlive the endpoint.
  ProcessBound<Job> job;

  explicit Member(Job joined) : job(std::move(joined)) {}
  Endpoint& endpoint() { return job->endpoint(); }
};

struct Region {
  std::optional<Buffer> buffer;
  std::optional<ProcessBound<MemoryRegion>> region;
};

std::unique_ptr<Member> join(const std::map<std::string, std::string>& settings, double timeout) {
  JoinOptions options{.timeout = timeout_from_seconds(timeout)};
  for (const auto& [name, value] : settings) options.settings.set(name, value);
  return std::make_unique<Member>((py::gil_scoped_release(), Job::join(options)));
}

py::bytes all_gather(Member& self, py::handle mine) {
  const Buffer buffer(mine, Buffer::read);
  const auto all = (py::gil_scoped_release(), self.job->all_gather_bytes(buffer.bytes()));
  return {reinterpret_cast<const char*>(all.data()), all.size()};
}

auto send(Member& self, int to, Tag tag, py::handle data) {
  return self.requests.start(data, Buffer::read, [&](void* context, Bytes bytes) {
    return self.endpoint().send(Peer(to), tag, bytes, {.context = context});
  });
}

void inject(Member& self, int to, Tag tag, py::handle data) {
  const Buffer buffer(data, Buffer::read);
  (py::gil_scoped_release(), self.endpoint().inject(Peer(to), tag, buffer.bytes())).check();
}

auto receive(Member& self, int from, Tag tag, Tag ignore, py::handle buffer) {
  return self.requests.start(buffer, Buffer::write, [&](void* context, Bytes bytes) {
    return self.endpoint().receive(Peer(from), tag, bytes, {.context = context, .ignore = ignore});
  });
}

auto read(Member& self, int from, Remote source, py::handle buffer) {
  return self.requests.start(buffer, Buffer::write, [&](void* context, Bytes bytes) {
    return self.endpoint().read(Peer(from), from_python(source), bytes, {.context = context});
  });
}

auto write(Member& self, int to, Remote target, py::handle data) {
  return self.requests.start(data, Buffer::read, [&](void* context, Bytes bytes) {
    return self.endpoint().write(Peer(to), from_python(target), bytes, {.context = context});
  });
}

/// `compare` is empty for the operations that have none, and `result` if nothing is to be fetched.
auto atomic(Member& self, int to, Remote target, AtomicOp op, AtomicType type, py::handle operand, py::handle compare,
            py::handle result) {
  const Buffer operands(operand, Buffer::read);
  const Buffer compared(compare, Buffer::read);
  const std::size_t size = operands.bytes().size();
  const auto unless_empty = [](Bytes bytes) { return bytes.empty() ? nullptr : bytes.data(); };
  return self.requests.start(result, Buffer::write, [&](void* context, Bytes results) -> Status {
    for (const Bytes other : {compared.bytes(), results}) {
      if (!other.empty() && other.size() != size) return Errc::invalid_argument;
    }
    const Atomic atomic{
        op, type, size / size_of(type), operands.bytes().data(), unless_empty(compared.bytes()), unless_empty(results)};
    return self.endpoint().atomic(Peer(to), from_python(target), atomic, {.context = context});
  });
}

std::unique_ptr<Region> expose(Member& self, py::handle memory, bool readable, bool writable) {
  auto exposed = std::make_unique<Region>();
  const Bytes bytes = exposed->buffer.emplace(memory, writable ? Buffer::write : Buffer::read).bytes();
  const auto rights = static_cast<Rights>((readable ? int(Rights::read) : 0) | (writable ? int(Rights::write) : 0));
  exposed->region.emplace(MemoryRegion(self.job->domain(), bytes, {.rights = rights}));
  return exposed;
}

std::map<std::string, std::uint64_t> statistics(Member& self) {
  std::map<std::string, std::uint64_t> values;
  self.endpoint().statistics().for_each([&](const char* name, const char*, auto value) { values[name] = value; });
  return values;
}

void close(Member& self) {
  if (self.job.inherited()) return;
  (py::gil_scoped_release(), self.endpoint().close());
  self.requests.drain(self.job->queue());
}

void define_job(py::module_& module) {
  py::class_<Member>(module, "Job")
      .def(py::init(&join))
      .def_property_readonly("rank", [](const Member& self) { return self.job->rank(); })
      .def_property_readonly("size", [](const Member& self) { return self.job->size(); })
      .def("all_gather", &all_gather)
      .def(
          "refresh", [](Member& self) { return self.job->refresh(); }, WithoutGil())
      .def("send", &send)
      .def("inject", &inject)
      .def(
          "flush", [](Member& self, double timeout) { self.endpoint().flush(timeout_from_seconds(timeout)).check(); },
          WithoutGil())
      .def("receive", &receive)
      .def(
          "cancel", [](Member& self, Request& request) { return self.endpoint().cancel(&request); }, WithoutGil())
      .def("read", &read)
      .def("write", &write)
      .def("atomic", &atomic)
      .def("register", &expose)
      .def("wait",
           [](Member& self, const Request& request, double timeout) {
             return self.requests.wait(self.job->queue(), request, timeout_from_seconds(timeout));
           })
      .def("drain", [](Member& self) { self.requests.drain(self.job->queue()); })
      .def("descriptor", [](Member& self) { return self.job->queue().descriptor(); })
      .def("statistics", &statistics)
      .def("close", &close);
}

void define_results(py::module_& module) {
  py::class_<Completion>(module, "Completion", "How an operation ended.")
      .def_property_readonly("peer", [](const Completion& self) { return static_cast<int>(self.peer); })
      .def_readonly("tag", &Completion::tag)
      .def_readonly("size", &Completion::size, "Bytes moved.")
      .def_readonly("message_size", &Completion::message_size, "Of a receive: the size that was sent.")
      .def_property_readonly("ok", [](const Completion& self) { return self.status.ok(); })
      .def_property_readonly("code", [](const Completion& self) { return name(self.status.code()); })
      .def_property_readonly("outcome", [](const Completion& self) { return explain(self.status.outcome()); })
      .def("__str__", &Completion::describe);
  py::class_<Request, std::shared_ptr<Request>>(module, "Request")
      .def_property_readonly("completion", [](const Request& self) { return self.completion; })
      .def_readonly("callbacks", &Request::callbacks);
  py::class_<Region>(module, "Region")
      .def("remote",
           [](const Region& self) {
             const RemoteAddress remote = self.region.value()->remote();
             return Remote(static_cast<std::uint64_t>(remote.key), remote.offset);
           })
      .def("close", [](Region& self) {
        self.region.reset();
        self.buffer.reset();
      });
}

void define_atomics(py::module_& module) {
#define SENNIT_VALUE(name) value(#name, name)
  using enum AtomicOp;
  // clang-format off
  py::enum_<AtomicOp>(module, "Op", "What an atomic does: see sennit/atomic.hpp.")
      .SENNIT_VALUE(sum).SENNIT_VALUE(product).SENNIT_VALUE(min).SENNIT_VALUE(max)
      .SENNIT_VALUE(logical_or).SENNIT_VALUE(logical_and).SENNIT_VALUE(logical_xor)
      .SENNIT_VALUE(bit_or).SENNIT_VALUE(bit_and).SENNIT_VALUE(bit_xor)
      .SENNIT_VALUE(read).SENNIT_VALUE(write).SENNIT_VALUE(swap).SENNIT_VALUE(masked_swap)
      .SENNIT_VALUE(compare_swap).SENNIT_VALUE(compare_swap_ne).SENNIT_VALUE(compare_swap_le)
      .SENNIT_VALUE(compare_swap_lt).SENNIT_VALUE(compare_swap_ge).SENNIT_VALUE(compare_swap_gt);
  using enum AtomicType;
  py::enum_<AtomicType>(module, "Type")
      .SENNIT_VALUE(i8).SENNIT_VALUE(u8).SENNIT_VALUE(i16).SENNIT_VALUE(u16).SENNIT_VALUE(i32).SENNIT_VALUE(u32)
      .SENNIT_VALUE(i64).SENNIT_VALUE(u64).SENNIT_VALUE(f32).SENNIT_VALUE(f64);
  // clang-format on
#undef SENNIT_VALUE
}

void translate(std::exception_ptr thrown) try {
  if (thrown) std::rethrow_exception(std::move(thrown));
} catch (const Error& error) {
  const py::object raised = py::module_::import("sennit.errors").attr("error_for")(name(error.code()), error.what());
  PyErr_SetObject(py::type::of(raised).ptr(), raised.ptr());
}

}  // namespace

PYBIND11_MODULE(_core, module) {
  module.attr("version") = SENNIT_VERSION;
  define_atomics(module);
  define_results(module);
  define_job(module);
  py::register_local_exception_translator(translate);
}

}  // namespace sennit::python
