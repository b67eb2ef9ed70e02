// The posting calls.
#include "bindings.hpp"
#include "interruptible.hpp"

namespace sennit::python {
namespace {

using Self = EndpointHandle;
using Remote = std::pair<std::uint64_t, std::uint64_t>;
using Immediate = std::optional<std::uint64_t>;

RemoteAddress from_python(Remote remote) { return {RegionKey{remote.first}, remote.second}; }

auto send(Self& self, int to, Tag tag, py::handle data, Immediate immediate, py::handle counter, bool fence) {
  return self.requests.start(data, Buffer::read, counter, [&](void* context, Bytes bytes, Counter* counted) {
    return self.endpoint().send(Peer(to), tag, bytes,
                                {.context = context, .data = immediate, .counter = counted, .fence = fence});
  });
}

void inject(Self& self, int to, Tag tag, py::handle data) {
  const Buffer buffer(data, Buffer::read);
  (GilReleased(), self.endpoint().inject(Peer(to), tag, buffer.bytes())).check();
}

void flush(Self& self, double timeout) {
  Status status;
  interruptibly(timeout_from_seconds(timeout), [&](Duration slice) {
    status = (GilReleased(), self.endpoint().flush(slice));
    return status != Errc::timed_out;
  });
  status.check();
}

auto read(Self& self, int from, Remote source, py::handle buffer, py::handle counter, bool fence) {
  return self.requests.start(buffer, Buffer::write, counter, [&](void* context, Bytes bytes, Counter* counted) {
    return self.endpoint().read(Peer(from), from_python(source), bytes,
                                {.context = context, .counter = counted, .fence = fence});
  });
}

auto write(Self& self, int to, Remote target, py::handle data, Immediate immediate, py::handle counter, bool fence) {
  return self.requests.start(data, Buffer::read, counter, [&](void* context, Bytes bytes, Counter* counted) {
    return self.endpoint().write(Peer(to), from_python(target), bytes,
                                 {.context = context, .data = immediate, .counter = counted, .fence = fence});
  });
}

/// `compare` is empty for the operations that have none, and `result` if nothing is to be fetched.
auto atomic(Self& self, int to, Remote target, AtomicOp op, AtomicType type, py::handle operand, py::handle compare,
            py::handle result, py::handle counter, bool fence) {
  const Buffer operands(operand, Buffer::read);
  const Buffer compared(compare, Buffer::read);
  const std::size_t size = operands.bytes().size();
  const auto unless_empty = [](Bytes bytes) { return bytes.empty() ? nullptr : bytes.data(); };
  return self.requests.start(result, Buffer::write, counter, [&](void* context, Bytes results, Counter* counted) {
    for (const Bytes other : {compared.bytes(), results}) {
      if (!other.empty() && other.size() != size) return Status(Errc::invalid_argument);
    }
    const Atomic atomic{
        op, type, size / size_of(type), operands.bytes().data(), unless_empty(compared.bytes()), unless_empty(results)};
    return self.endpoint().atomic(Peer(to), from_python(target), atomic,
                                  {.context = context, .counter = counted, .fence = fence});
  });
}

}  // namespace

void define_operations(py::class_<EndpointHandle>& endpoint) {
  endpoint.def("send", &send)
      .def("inject", &inject)
      .def("flush", &flush)
      .def("receive",
           [](Self& self, int from, Tag tag, Tag ignore, py::handle buffer, py::handle counter) {
             return self.requests.receive({Peer(from), tag, ignore}, buffer, counter);
           })
      .def("peek", [](Self& self, int from, Tag tag, Tag ignore,
                      bool claim) { return self.requests.peek({Peer(from), tag, ignore}, claim); })
      .def("receive_claimed", [](Self& self, const Completion& claimed,
                                 py::handle buffer) { return self.requests.take_claimed(claimed, buffer); })
      .def("discard",
           [](Self& self, const Completion& claimed) { return self.requests.take_claimed(claimed, py::none()); })
      .def("expect_write", [](Self& self) { return self.requests.expect_write(); })
      .def("cancel", [](Self& self, PendingOperation& operation) { return self.requests.cancel(operation); })
      .def("put_back", [](Self& self, const PendingOperation& operation,
                          py::handle buffer) { self.requests.put_back(operation, buffer); })
      .def("read", &read)
      .def("write", &write)
      .def("atomic", &atomic);
}

}  // namespace sennit::python
