#include "bindings/libfabric/mpi/excess_copies.hpp"

#include <algorithm>

#include "bindings/libfabric/mpi/client.hpp"

namespace sennit::plugin {

Status ExcessCopies::send(sennit::Endpoint& endpoint, Peer to, Tag tag, const ConstIoVec& data, SendOptions options) {
  options.unlimited_copy = true;
  Thread* const thread = options.counter == nullptr ? blocked_thread() : nullptr;
  if (thread == nullptr) return endpoint.send(to, tag, data, options);
  if (thread->posted - thread->ended.value() - thread->ended.failures().first >= kMostPending) return Errc::try_again;
  options.counter = &thread->ended;
  const Status status = endpoint.send(to, tag, data, options);
  if (status.ok()) ++thread->posted;
  return status;
}

ExcessCopies::Thread* ExcessCopies::blocked_thread() {
  const std::vector<void*> frames = callers();
  const std::lock_guard lock(mutex_);
  const auto call = std::ranges::find_if(frames, [&](void* code) {
    const auto [known, is_new] = is_in_send_.try_emplace(code);
    if (is_new) known->second = is_in_call(code, {"MPI_Send", "MPI_Send_c"});
    return known->second;
  });
  if (call == frames.end() || call - frames.begin() > direct_depth_) return nullptr;
  direct_depth_ = call - frames.begin();
  return &threads_.try_emplace(std::this_thread::get_id(), domain_).first->second;
}

}  // namespace sennit::plugin
