// The binary interface between NCCL and a network plug-in, in versions 9 to 12. Only the layouts are NCCL's.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace sennit::nccl {

enum class Result : int { success = 0, system_error = 2, internal_error = 3, invalid_usage = 5, remote_error = 6 };

using Logger = void (*)(int level, unsigned long subsystems, const char* file, int line, const char* format, ...);
inline constexpr int kWarning = 2;
inline constexpr int kHostMemory = 1;
/// What NCCL carries from a listener to the rank that connects to it.
inline constexpr std::size_t kHandleBytes = 128;
/// NCCL puts this where the request of a receive is to go, if the GPU watches the buffer and not the request.
inline constexpr std::uintptr_t kBufferIsWatched = 1;

template <int version>
struct Properties {
  const char* name = "sennit";
  const char* pci_path = nullptr;
  std::uint64_t guid = 0;
  int kinds_of_memory = kHostMemory;
  int registration_is_global = 0;
  int needs_flush = 0;
  int megabits_per_second = 10'000;  ///< What NCCL itself assumes of an adapter whose speed it cannot read.
  int port = 0;
  float latency_us = 0;
  int most_connections = 1 << 16;
  int most_buffers_in_a_receive = 1;
  int offload_type = 0, offload_version = 0;
  int physical_device_count = 1;
  std::array < int, version<12 ? 4 : 8> physical_devices{};
  std::size_t most_message_bytes = 1 << 30, most_collective_bytes = 1 << 30;  ///< `test` gives a size as an `int`.
};
struct Properties11 {
  Properties<11> first;
  int most_requests_at_once = 1;
};
struct Properties12 {
  Properties<12> first;
  int most_requests_at_once = 1;
  std::int16_t rail = -1, plane = -1;
};

/// The calls of a plug-in. Those whose types change with the version are the parameters.
template <class Init, class Describe, class Listen, class Connect, class Send, class Receive>
struct Table {
  const char* name;
  Init init;
  Result (*count_devices)(int* count);
  Describe describe_device;
  Listen listen;
  Connect connect;
  Result (*accept)(void* listener, void** connection, void** offload);
  Result (*register_memory)(void* connection, void* data, std::size_t size, int kind, void** region);
  void* register_dma_buffer;
  Result (*deregister_memory)(void* connection, void* region);
  Send send;
  Receive receive;
  Result (*flush)(void* connection, int count, void** data, int* sizes, void** regions, void** request);
  Result (*test)(void* request, int* is_done, int* size);
  Result (*close_sender)(void* connection);
  Result (*close_receiver)(void* connection);
  Result (*close_listener)(void* listener);
  std::array<void*, 3> offloads_and_fusion;
  Result (*finalize)(void* context);  ///< From version 11 on. Earlier ones do not read so far.
  void* set_attributes;
};

}  // namespace sennit::nccl
