#include "sennit_library.hpp"

#include <set>

#include "night/plan/grid.hpp"

namespace sennit::tool {

SennitLibrary::SennitLibrary(bool survive) : job_(Job::join({.survive = survive})) {
  if (!survive) failure_broadcast_.emplace(job_);
  Statistics().for_each([&](const char*, const char*, std::uint64_t) { earlier_statistics_.push_back(0); });
}

void SennitLibrary::recover() {
  job_.revoke();
  auto sum = earlier_statistics_.begin();
  endpoint_.statistics().for_each([&](const char*, const char*, std::uint64_t value) { *sum++ += value; });
  window_.reset();
  buffers_.reset();
  finished_while_posting_.clear();
  start_afresh();
  job_.recover();
}

Bytes SennitLibrary::allocate_window(std::size_t size_bytes) {
  const Bytes memory = Library::allocate_window(size_bytes);
  window_.emplace(job_.domain(), memory);
  return memory;
}

Bytes SennitLibrary::allocate_buffers(std::size_t size_bytes) {
  const Bytes memory = Library::allocate_buffers(size_bytes);
  buffers_.emplace(job_.domain(), memory, RegionOptions{.rights = Rights::none});
  return memory;
}

void SennitLibrary::share_windows() { windows_ = job_.all_gather(window_->remote()); }

void SennitLibrary::post(const night::Request& request) {
  Status status;
  while ((status = try_post(request)) == Errc::try_again) collect(finished_while_posting_);
  if (!status.ok()) fail(status, status.describe());
}

// Pending operations must end before the exception frees their buffers.
void SennitLibrary::fail(Status status, const std::string& message) {
  if (!failure_broadcast_) job_.revoke();
  throw_error(status.code(), message, status.failed_rank());
}

Status SennitLibrary::try_post(const night::Request& request) {
  using enum night::Request::Kind;
  const Peer peer = request.peer == night::kAnyRank ? kAnyPeer : Peer(request.peer);
  const SendOptions options{.label = request.token};
  switch (request.kind) {
    case send:
      return endpoint_.send(peer, request.tag, request.buffer, options);
    case receive:
      return endpoint_.receive(peer, request.tag, request.buffer, {.label = request.token});
    case read:
      return endpoint_.read(peer, windows_[request.peer] + request.offset, request.buffer, options);
    case write:
      return endpoint_.write(peer, windows_[request.peer] + request.offset, request.buffer, options);
    case fetch_add:
      return endpoint_.fetch_add(peer, windows_[request.peer] + request.offset, 1,
                                 *reinterpret_cast<std::uint64_t*>(request.buffer.data()), options);
  }
  return Errc::invalid_argument;
}

void SennitLibrary::wait(std::vector<Finished>& finished) {
  if (finished_while_posting_.empty()) return collect(finished);
  finished.insert(finished.end(), finished_while_posting_.begin(), finished_while_posting_.end());
  finished_while_posting_.clear();
}

void SennitLibrary::collect(std::vector<Finished>& finished) {
  const auto completions = std::span(batch_).first(job_.queue().wait(batch_));
  if (failure_broadcast_) failure_broadcast_->inspect(completions);
  for (const Completion& completion : completions) {
    if (!completion.status.ok()) fail(completion.status, completion.describe());
    finished.push_back({completion.label, completion.size});
  }
}

night::Library::Counters SennitLibrary::counters() {
  std::set<std::optional<std::string>> routes;
  for (const int neighbour : night::Grid(job_.size()).others_around(job_.rank())) {
    routes.insert(endpoint_.route(Peer(neighbour)));
  }
  Counters counters;
  for (const std::string name : {"shm", "udp", "tcp", "direct"})
    counters.emplace_back("route_" + name, routes.count(name));
  auto earlier = earlier_statistics_.begin();
  endpoint_.statistics().for_each(
      [&](const char* name, const char*, std::uint64_t value) { counters.emplace_back(name, *earlier++ + value); });
  return counters;
}

}  // namespace sennit::tool
