// The posting calls.
#include "bindings.hpp"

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

auto receive(Self& self, int from, Tag tag, Tag ignore, py::handle buffer, py::handle counter) {
  return self.requests.start(buffer, Buffer::write, counter, [&](void* context, Bytes bytes, Counter* counted) {
    return self.endpoint().receive(Peer(from), tag, bytes, {.context = context, .ignore = ignore, .counter = counted});
  });
}

auto peek(Self& self, int from, Tag tag, Tag ignore, bool claim) {
  return self.requests.start({}, Buffer::read, py::none(), [&](void* context, Bytes, Counter*) {
    return self.endpoint().peek(Peer(from), tag, claim ? PeekAction::claim : PeekAction::look,
                                {.context = context, .ignore = ignore});
  });
}

auto receive_claimed(Self& self, const Completion& claimed, py::handle buffer) {
  return self.requests.start(buffer, Buffer::write, py::none(), [&](void* context, Bytes bytes, Counter*) {
    return self.endpoint().receive_claimed(claimed.claim, bytes, {.context = context});
  });
}

auto discard(Self& self, const Completion& claimed) {
  return self.requests.start({}, Buffer::read, py::none(), [&](void* context, Bytes, Counter*) {
    return self.endpoint().discard(claimed.claim, {.context = context});
  });
}

void inject(Self& self, int to, Tag tag, py::handle data) {
  const Buffer buffer(data, Buffer::read);
  (GilReleased(), self.endpoint().inject(Peer(to), tag, buffer.bytes())).check();
}

void flush(Self& self, double timeout) {
  GilReleased released;
  self.endpoint().flush(timeout_from_seconds(timeout), [&] { released.check_signals(); }).check();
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
      .def("receive", &receive)
      .def("peek", &peek)
      .def("receive_claimed", &receive_claimed)
      .def("discard", &discard)
      .def("is_of_this_epoch",
           [](Self& self, const PendingOperation& operation) { return self.requests.is_of_this_epoch(operation); })
      .def("expect_write", [](Self& self) { return self.requests.expect_write(); })
      .def("cancel", [](Self& self, PendingOperation& operation) { return self.requests.cancel(operation); })
      .def("put_back", [](Self& self, const PendingOperation& operation,
                          py::handle buffer) { self.requests.put_back(operation, buffer); })
      .def("read", &read)
      .def("write", &write)
      .def("atomic", &atomic);
}

}  // namespace sennit::python
