// The posting calls.
#include "awaitable.hpp"

namespace sennit::python {
namespace {

using Self = EndpointHandle;
using Remote = std::pair<std::uint64_t, std::uint64_t>;
/// The size of an element, and each dimension's count and stride in bytes.
using RemoteStrides = std::optional<std::pair<std::size_t, std::vector<std::pair<std::size_t, std::ptrdiff_t>>>>;
using Immediate = std::optional<std::uint64_t>;

RemoteAddress from_python(Remote remote) { return {RegionKey{remote.first}, remote.second}; }

std::optional<Strides> from_python(const RemoteStrides& given) {
  if (!given) return std::nullopt;
  std::vector<Dimension> dimensions;
  for (const auto& [count, stride] : given->second) dimensions.push_back({count, stride});
  return Strides(given->first, dimensions);
}

const Strides* or_null(const std::optional<Strides>& strides) { return strides ? &*strides : nullptr; }

/// Calls `post(context, buffer, counter)` without the GIL, and throws `Error` if that refuses.
template <class Post>
std::unique_ptr<Awaitable> start(Self& self, py::handle memory, Buffer::Access access, py::handle counter, Post post,
                                 decltype(&await_operation) await = await_operation) {
  const auto operation = std::make_shared<PendingOperation>();
  if (memory) operation->buffer = std::make_shared<Buffer>(memory, access, Buffer::strided);
  operation->counter = py::reinterpret_borrow<py::object>(counter);
  Counter* const counted = counter_from(counter);
  const Buffer* const buffer = operation->buffer.get();
  self.requests.prepare_to_post();
  const InUse use(self);
  self.requests.expect(operation);
  try {
    (GilReleased(), post(operation.get(), buffer, counted)).check();
  } catch (const Error&) {
    self.requests.forget(*operation);
    operation->buffer.reset();
    throw;
  }
  return await(self, operation);
}

std::shared_ptr<Receive> make_receive(Receive::Kind kind, Pattern pattern, py::object memory, py::object counter,
                                      std::uint64_t task) {
  auto receive = std::make_shared<Receive>();
  receive->kind = kind;
  receive->pattern = pattern;
  receive->task = task;
  receive->memory = std::move(memory);
  counter_from(counter);  // Throws unless it is a counter of this process, or `None`.
  receive->counted_by = counter_handle_from(counter);
  receive->counter = std::move(counter);
  return receive;
}

auto send(Self& self, int to, Tag tag, py::handle data, Immediate immediate, py::handle counter, bool fence) {
  return start(self, data, Buffer::read, counter, [&](void* context, const Buffer* held, Counter* counted) {
    return self.endpoint().send(Peer(to), tag, held->as<ConstIoVec>(),
                                {.context = context, .data = immediate, .counter = counted, .fence = fence});
  });
}

auto receive(Self& self, int from, Tag tag, Tag ignore, py::object buffer, py::object counter, bool keep_posted,
             std::uint64_t task) {
  const Pattern pattern{Peer(from), tag, ignore};
  return await_receive(self, make_receive(Receive::Kind::plain, pattern, std::move(buffer), std::move(counter), task),
                       keep_posted);
}

auto peek(Self& self, int from, Tag tag, Tag ignore, bool claim, std::uint64_t task) {
  const Receive::Kind kind = claim ? Receive::Kind::claiming_peek : Receive::Kind::looking_peek;
  return await_receive(self, make_receive(kind, {Peer(from), tag, ignore}, {}, py::none(), task), !claim);
}

auto receive_claimed(Self& self, const Completion& claimed, py::object buffer) {
  auto receive = make_receive(Receive::Kind::of_claimed, {claimed.peer, claimed.tag}, std::move(buffer), py::none(), 0);
  receive->claimed = claimed;
  return await_receive(self, std::move(receive), false);
}

auto discard(Self& self, const Completion& claimed) {
  self.receives.note_discarded(claimed.claim);
  return start(self, {}, Buffer::read, py::none(), [&](void* context, const Buffer*, Counter*) {
    return self.endpoint().discard(claimed.claim, {.context = context});
  });
}

auto watch(Self& self, int peer) {
  const auto post = [&](void* context, const Buffer*, Counter*) {
    return self.endpoint().watch(Peer(peer), {.context = context});
  };
  return start(self, {}, Buffer::read, py::none(), post, await_watch);
}

void inject(Self& self, int to, Tag tag, py::handle data) {
  const Buffer buffer(data, Buffer::read, Buffer::strided);
  self.requests.prepare_to_post();
  (InUse(self), GilReleased(), self.endpoint().inject(Peer(to), tag, buffer.as<ConstIoVec>())).check();
}

void flush_endpoint(Self& self, double timeout) {
  const InUse use(self);
  GilReleased released;
  self.endpoint().flush(timeout_from_seconds(timeout), [&] { released.check_signals(); }).check();
}

auto read_remote(Self& self, int from, Remote source, const RemoteStrides& layout, py::handle buffer,
                 py::handle counter, bool fence) {
  const std::optional<Strides> strides = from_python(layout);
  return start(self, buffer, Buffer::write, counter, [&](void* context, const Buffer* held, Counter* counted) {
    return self.endpoint().read(
        Peer(from), from_python(source), held->as<IoVec>(),
        {.context = context, .counter = counted, .fence = fence, .remote_strides = or_null(strides)});
  });
}

/// The fields of an `Accumulation`.
using How = std::tuple<AtomicOp, AtomicType, std::optional<Remote>, std::optional<Remote>, bool>;

auto write(Self& self, int to, Remote target, const RemoteStrides& layout, py::handle data,
           const std::optional<How>& how, Immediate immediate, py::handle counter, bool fence) {
  const std::optional<Strides> strides = from_python(layout);
  return start(self, data, Buffer::read, counter, [&](void* context, const Buffer* held, Counter* counted) {
    const SendOptions options{
        .context = context, .data = immediate, .counter = counted, .fence = fence, .remote_strides = or_null(strides)};
    if (!how) return self.endpoint().write(Peer(to), from_python(target), held->as<ConstIoVec>(), options);
    const auto& [op, type, once, digest, values_may_differ] = *how;
    const auto word = [](const auto& place) { return place ? std::optional(from_python(*place)) : std::nullopt; };
    return self.endpoint().accumulate(Peer(to), from_python(target), held->as<ConstIoVec>(),
                                      {op, type, word(once), word(digest), values_may_differ}, options);
  });
}

/// `compare` is empty for the operations that have none, and `result` if nothing is to be fetched.
auto atomic(Self& self, int to, Remote target, AtomicOp op, AtomicType type, py::handle operand, py::handle compare,
            py::handle result, py::handle counter, bool fence) {
  const Buffer operands(operand, Buffer::read);
  const Buffer compared(compare, Buffer::read);
  const std::size_t size = operands.bytes().size();
  const auto unless_empty = [](Bytes bytes) { return bytes.empty() ? nullptr : bytes.data(); };
  return start(self, result, Buffer::write, counter, [&](void* context, const Buffer* held, Counter* counted) {
    if (held->strides() != nullptr) return Status(Errc::invalid_argument);
    const Bytes results = held->bytes();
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
  DirectMembers(endpoint).method<&send>("send").method<&inject>("inject").method<&receive>("receive");
  endpoint.def("flush", &flush_endpoint)
      .def("peek", &peek)
      .def("receive_claimed", &receive_claimed)
      .def("discard", &discard)
      .def("watch", &watch)
      .def("next_write", &await_write)
      .def("read", &read_remote)
      .def("write", &write)
      .def("atomic", &atomic);
}

}  // namespace sennit::python
