// The calls that NCCL makes, in each version of its interface.
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "abi.hpp"
#include "connection.hpp"

namespace sennit::nccl {
namespace {

using Context = std::shared_ptr<Network>;
static_assert(sizeof(Handle) <= kHandleBytes);

std::atomic<Logger> logger;

Result fail(Result result, const char* why) {
  if (const Logger log = logger) log(kWarning, ~0UL, __FILE__, __LINE__, "NET/Sennit: %s", why);
  return result;
}

template <class Body>
Result guarded(Body body) try {
  body();
  return Result::success;
} catch (const Error& error) {
  switch (error.code()) {
    case Errc::truncated:
      return fail(Result::invalid_usage, "a message is longer than its receive: the ranks disagree about a call");
    case Errc::try_again:
      return fail(Result::remote_error, "an earlier message of this communicator was lost with its peer");
    default:
      return fail(is_peer_failure(error.code()) ? Result::remote_error : Result::system_error, error.what());
  }
} catch (const std::exception& error) {
  return fail(Result::system_error, error.what());
}

/// Before version 11 NCCL names no context. It does connect each communicator from a thread of its own.
Context network_of(void* context) {
  if (context != nullptr) return *static_cast<Context*>(context);
  thread_local std::weak_ptr<Network> of_thread;
  Context network = of_thread.lock();
  if (!network) of_thread = network = std::make_shared<Network>();
  return network;
}

template <class Object>
Result destroy(void* object) {
  return guarded([&] { delete static_cast<Object*>(object); });
}

Result init(void** context, std::uint64_t, void*, Logger log, void*) {
  logger = log;
  return guarded([&] { *context = new Context(std::make_shared<Network>()); });
}

/// Opens an endpoint and closes it again, so that a wrong setting is reported here.
Result init_without_context(Logger log) {
  logger = log;
  return guarded([] { network_of(nullptr); });
}

template <class Layout>
Result describe_device(int, Layout* properties) {
  *properties = {};
  return Result::success;
}

Result listen(void* context, int, void* handle, void** result) {
  return guarded([&] {
    auto listener = std::make_unique<Listener>(network_of(context));
    const Handle own = listener->handle();
    std::memcpy(handle, &own, sizeof own);
    *result = listener.release();
  });
}

Result listen_without_context(int device, void* handle, void** result) {
  return listen(nullptr, device, handle, result);
}

Result connect(void* context, int, void* handle, void** result, void**) {
  return guarded([&] {
    Handle target;
    std::memcpy(static_cast<void*>(&target), handle, sizeof target);
    auto connection = std::make_unique<Connection>(network_of(context), target.listener, target.tag);
    connection->introduce();
    *result = connection.release();
  });
}

Result accept(void* listener, void** result, void**) {
  return guarded([&] { *result = static_cast<Listener*>(listener)->accept().release(); });
}

/// A region is only a name, by which `deregister_memory` finds its transfers. NCCL frees memory before it closes.
Result register_memory(void*, void*, std::size_t, int kind, void** region) {
  if (kind != kHostMemory) return fail(Result::internal_error, "only the host's memory can be registered");
  return guarded([&] { *region = new char; });
}

Result deregister_memory(void* connection, void* region) {
  const std::unique_ptr<char> name(static_cast<char*>(region));
  return name ? guarded([&] { static_cast<Connection*>(connection)->abandon(region); }) : Result::success;
}

Result send(void* connection, void* data, std::size_t size, int, void* region, void*, void** request) {
  return guarded(
      [&] { *request = &static_cast<Connection*>(connection)->send({static_cast<std::byte*>(data), size}, region); });
}

Result receive(void* connection, int count, void** data, std::size_t* sizes, int*, void** regions, void**,
               void** request) {
  if (count != 1) return fail(Result::internal_error, "a receive has one buffer");
  static const bool may_not_be_told = std::getenv("NCCL_NET_OPTIONAL_RECV_COMPLETION") != nullptr;
  const bool is_watched = may_not_be_told || reinterpret_cast<std::uintptr_t>(*request) == kBufferIsWatched;
  const Bytes buffer(static_cast<std::byte*>(*data), *sizes);
  return guarded([&] { *request = &static_cast<Connection*>(connection)->receive(buffer, *regions, is_watched); });
}

Result test(void* request, int* is_done, int* size) {
  *is_done = 0;
  return guarded([&] {
    auto& transfer = *static_cast<Connection::Transfer*>(request);
    const std::optional<std::size_t> moved = transfer.connection.test(transfer);
    *is_done = moved ? 1 : 0;
    if (moved && size != nullptr) *size = static_cast<int>(*moved);
  });
}

template <class... Calls>
constexpr Table<Calls...> table_of(Calls... calls) {
  const auto [init, describe_device, listen, connect, send, receive] = std::tuple(calls...);
  return {.name = "Sennit",
          .init = init,
          .count_devices = [](int* count) { return *count = 1, Result::success; },
          .describe_device = describe_device,
          .listen = listen,
          .connect = connect,
          .accept = accept,
          .register_memory = register_memory,
          .deregister_memory = deregister_memory,
          .send = send,
          .receive = receive,
          .flush = [](void*, int, void**, int*, void**, void** request) { return *request = nullptr, Result::success; },
          .test = test,
          .close_sender = destroy<Connection>,
          .close_receiver = destroy<Connection>,
          .close_listener = destroy<Listener>,
          .finalize = destroy<Context>};
}

constexpr auto kVersion12 = table_of(init, describe_device<Properties12>, listen, connect, send, receive);
constexpr auto kVersion11 = table_of(init, describe_device<Properties11>, listen, connect, send, receive);
constexpr auto kVersion10 = table_of(
    +[](Logger log, void*) { return init_without_context(log); }, describe_device<Properties<10>>,
    listen_without_context,
    +[](int, void*, void* handle, void** result, void**) { return connect(nullptr, 0, handle, result, nullptr); }, send,
    receive);
constexpr auto kVersion9 = table_of(
    init_without_context, describe_device<Properties<9>>, listen_without_context,
    +[](int, void* handle, void** result, void**) { return connect(nullptr, 0, handle, result, nullptr); },
    +[](void* connection, void* data, std::size_t size, int, void* region, void** request) {
      return send(connection, data, size, 0, region, nullptr, request);
    },
    +[](void* connection, int count, void** data, std::size_t* sizes, int*, void** regions, void** request) {
      return receive(connection, count, data, sizes, nullptr, regions, nullptr, request);
    });

}  // namespace

extern "C" {
SENNIT_API auto ncclNetPlugin_v9 = kVersion9;
SENNIT_API auto ncclNetPlugin_v10 = kVersion10;
SENNIT_API auto ncclNetPlugin_v11 = kVersion11;
SENNIT_API auto ncclNetPlugin_v12 = kVersion12;
}

}  // namespace sennit::nccl
