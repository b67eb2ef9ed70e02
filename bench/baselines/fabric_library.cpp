#include "fabric_library.hpp"

#include <rdma/fi_atomic.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <array>
#include <future>
#include <thread>

namespace sennit::night {
namespace {

using bench::must;

constexpr std::uint64_t kOne = 1;

bench::Owned<fi_info> night_hints(const std::string& provider) {
  auto hints = bench::hints_for(FI_TAGGED | FI_DIRECTED_RECV | FI_RMA | FI_ATOMIC, provider.c_str());
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
  hints->domain_attr->av_type = FI_AV_TABLE;
  hints->domain_attr->mr_mode = FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY;
  return hints;
}

}  // namespace

FabricLibrary::FabricLibrary(const std::string& provider, bool yields)
    : yields_(yields),
      endpoint_(*night_hints(provider), {.format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_NONE}, job_.size()) {
  for (const auto& name : job_.all_gather(endpoint_.name())) endpoint_.insert(name.data());
}

Bytes FabricLibrary::allocate_window(std::size_t size_bytes) {
  const Bytes memory = Library::allocate_window(size_bytes);
  const bool by_address = (endpoint_.info().domain_attr->mr_mode & FI_MR_VIRT_ADDR) != 0;
  window_ = {by_address ? reinterpret_cast<std::uint64_t>(memory.data()) : 0, endpoint_.expose(memory, 1)};
  return memory;
}

void FabricLibrary::share_windows() { windows_ = job_.all_gather(window_); }

void FabricLibrary::post(const Request& request) {
  if (!refused_.empty() || !try_post(request)) refused_.push_back(request);
}

bool FabricLibrary::try_post(const Request& request) {
  const Bytes buffer = request.buffer;
  ssize_t result = 0;
  if (request.kind == Request::Kind::send && buffer.size() <= endpoint_.info().tx_attr->inject_size) {
    result = fi_tinject(endpoint_.get(), buffer.data(), buffer.size(), request.peer, request.tag);
    if (result == 0) finished_.push_back({request.token, buffer.size()});
  } else {
    if (free_contexts_.empty()) free_contexts_.push_back(&contexts_.emplace_back());
    free_contexts_.back()->token = request.token;
    result = start(request, free_contexts_.back());
    if (result == 0) free_contexts_.pop_back();
  }
  if (result != -FI_EAGAIN) must(result, "posting");
  return result == 0;
}

ssize_t FabricLibrary::start(const Request& request, Context* context) {
  using enum Request::Kind;
  fid_ep* endpoint = endpoint_.get();
  const iovec local{request.buffer.data(), request.buffer.size()};
  const fi_addr_t peer = request.peer == kAnyRank ? FI_ADDR_UNSPEC : request.peer;
  if (request.kind == send) {
    return fi_tsend(endpoint, local.iov_base, local.iov_len, nullptr, peer, request.tag, context);
  }
  if (request.kind == receive) {
    return fi_trecv(endpoint, local.iov_base, local.iov_len, nullptr, peer, request.tag, 0, context);
  }

  const fi_rma_iov remote{windows_[peer].base + request.offset, local.iov_len, windows_[peer].key};
  if (request.kind == read) {
    return fi_read(endpoint, local.iov_base, local.iov_len, nullptr, peer, remote.addr, remote.key, context);
  }
  if (request.kind == fetch_add) {
    return fi_fetch_atomic(endpoint, &kOne, 1, nullptr, local.iov_base, nullptr, peer, remote.addr, remote.key,
                           FI_UINT64, FI_SUM, context);
  }
  const fi_msg_rma message{
      .msg_iov = &local, .iov_count = 1, .addr = peer, .rma_iov = &remote, .rma_iov_count = 1, .context = context};
  return fi_writemsg(endpoint, &message, FI_COMPLETION | FI_DELIVERY_COMPLETE);
}

void FabricLibrary::wait(std::vector<Finished>& finished) {
  while (finished_.empty()) {
    poll();
    std::erase_if(refused_, [this](const Request& request) { return try_post(request); });
  }
  finished.insert(finished.end(), finished_.begin(), finished_.end());
  finished_.clear();
}

void FabricLibrary::poll() {
  std::array<fi_cq_msg_entry, 64> entries;
  const ssize_t count = fi_cq_read(endpoint_.queue(), entries.data(), entries.size());
  if (count == -FI_EAGAIN) {
    if (yields_) std::this_thread::yield();
    return;
  }
  if (fi_cq_err_entry failure{}; count == -FI_EAVAIL && fi_cq_readerr(endpoint_.queue(), &failure, 0) > 0) {
    must(-failure.err, "an operation failed");
  }
  must(count, "fi_cq_read");
  for (const fi_cq_msg_entry& entry : std::span(entries).first(count)) {
    free_contexts_.push_back(static_cast<Context*>(entry.op_context));
    finished_.push_back({free_contexts_.back()->token, entry.len});
  }
}

void FabricLibrary::linger() {
  std::future<void> barrier = std::async(std::launch::async, [this] { job_.barrier(); });
  while (barrier.wait_for(Duration::zero()) != std::future_status::ready) poll();
  barrier.get();
}

}  // namespace sennit::night
