#include "link/machine_state.hpp"

#include <sys/mman.h>

#include <new>

#include "paths/path.hpp"

namespace sennit::link {
namespace {

std::uint64_t key_of(const Address& address, std::uint16_t port) {
  return mix(static_cast<std::uint64_t>(paths::machine_of(address)) + port) | 1;
}

}  // namespace

MachineState::Pointer MachineState::open(std::span<std::uint64_t> shared) {
  if (shared.size() >= words()) return {reinterpret_cast<MachineState*>(shared.data()), [](MachineState*) {}};
  void* own =
      mmap(nullptr, sizeof(MachineState), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (own == MAP_FAILED) throw std::bad_alloc();
  madvise(own, sizeof(MachineState), MADV_NOHUGEPAGE);
  return {static_cast<MachineState*>(own), [](MachineState* state) { munmap(state, sizeof(MachineState)); }};
}

RemoteMachine& MachineState::machine_at(const Address& address, Time now) {
  const auto [machine, is_new] = machines.claim(key_of(address, 0), now);
  if (is_new) ++machines_met;
  return machine;
}

RemoteProcess& MachineState::process_at(const Address& address, Time now) {
  const auto [process, is_new] = processes.claim(key_of(address, address.port), now);
  if (is_new) process.report = process.listed_by = 0;
  return process;
}

RemoteProcess* MachineState::find_process(const Address& address) {
  return processes.find(key_of(address, address.port));
}

}  // namespace sennit::link
