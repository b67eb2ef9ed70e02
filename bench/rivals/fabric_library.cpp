#include "fabric_library.hpp"

#include <fmt/core.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <array>
#include <future>

namespace sennit::night {
namespace {

constexpr std::uint64_t kOne = 1;

void check(ssize_t result, const char* what) {
  if (result < 0) throw std::runtime_error(fmt::format("{}: {}", what, fi_strerror(static_cast<int>(-result))));
}

/// Calls one of libfabric's constructors, all of which end with the object and a context.
template <class Owner>
void create(Owner& owner, const char* what, auto constructor, auto... arguments) {
  typename Owner::pointer object = nullptr;
  check(constructor(arguments..., &object, nullptr), what);
  owner.reset(object);
}

}  // namespace

FabricLibrary::FabricLibrary(const std::string& provider) {
  open(provider);
  std::array<char, FI_NAME_MAX> name{};
  std::size_t name_bytes = name.size();
  check(fi_getname(&endpoint_->fid, name.data(), &name_bytes), "fi_getname");
  for (const auto& each : job_.all_gather(name)) {
    if (fi_av_insert(peers_.get(), each.data(), 1, nullptr, 0, nullptr) != 1) check(-FI_EINVAL, "fi_av_insert");
  }
}

void FabricLibrary::open(const std::string& provider) {
  const Owned<fi_info> hints(fi_allocinfo());
  hints->caps = FI_TAGGED | FI_DIRECTED_RECV | FI_RMA | FI_ATOMIC;
  hints->mode = FI_CONTEXT | FI_CONTEXT2;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
  hints->domain_attr->av_type = FI_AV_TABLE;
  hints->domain_attr->mr_mode = FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY;
  hints->fabric_attr->prov_name = strdup(provider.c_str());
  fi_info* found = nullptr;
  check(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints.get(), &found), "fi_getinfo");
  info_.reset(found);

  fi_cq_attr queue_attributes{.format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_NONE};
  fi_av_attr peer_attributes{.type = FI_AV_TABLE, .count = static_cast<std::size_t>(job_.size())};
  create(fabric_, "fi_fabric", fi_fabric, info_->fabric_attr);
  create(domain_, "fi_domain", fi_domain, fabric_.get(), info_.get());
  create(queue_, "fi_cq_open", fi_cq_open, domain_.get(), &queue_attributes);
  create(peers_, "fi_av_open", fi_av_open, domain_.get(), &peer_attributes);
  create(endpoint_, "fi_endpoint", fi_endpoint, domain_.get(), info_.get());
  check(fi_ep_bind(endpoint_.get(), &queue_->fid, FI_TRANSMIT | FI_RECV), "fi_ep_bind");
  check(fi_ep_bind(endpoint_.get(), &peers_->fid, 0), "fi_ep_bind");
  check(fi_enable(endpoint_.get()), "fi_enable");
}

Bytes FabricLibrary::allocate_window(std::size_t size_bytes) {
  const Bytes memory = Library::allocate_window(size_bytes);
  create(region_, "fi_mr_reg", fi_mr_reg, domain_.get(), memory.data(), memory.size(), FI_REMOTE_READ | FI_REMOTE_WRITE,
         /*offset=*/0, /*requested_key=*/1, /*flags=*/0);
  const bool by_address = (info_->domain_attr->mr_mode & FI_MR_VIRT_ADDR) != 0;
  window_ = {by_address ? reinterpret_cast<std::uint64_t>(memory.data()) : 0, fi_mr_key(region_.get())};
  return memory;
}

void FabricLibrary::share_windows() { windows_ = job_.all_gather(window_); }

void FabricLibrary::post(const Request& request) {
  if (!refused_.empty() || !try_post(request)) refused_.push_back(request);
}

bool FabricLibrary::try_post(const Request& request) {
  const Bytes buffer = request.buffer;
  ssize_t result = 0;
  if (request.kind == Request::Kind::send && buffer.size() <= info_->tx_attr->inject_size) {
    result = fi_tinject(endpoint_.get(), buffer.data(), buffer.size(), request.peer, request.tag);
    if (result == 0) finished_.push_back({request.token, buffer.size()});
  } else {
    if (free_contexts_.empty()) free_contexts_.push_back(&contexts_.emplace_back());
    free_contexts_.back()->token = request.token;
    result = start(request, free_contexts_.back());
    if (result == 0) free_contexts_.pop_back();
  }
  if (result != -FI_EAGAIN) check(result, "posting");
  return result == 0;
}

ssize_t FabricLibrary::start(const Request& request, Context* context) {
  using enum Request::Kind;
  fid_ep* endpoint = endpoint_.get();
  const iovec local{request.buffer.data(), request.buffer.size()};
  const fi_addr_t peer = request.peer == kAnyRank ? FI_ADDR_UNSPEC : request.peer;
  if (request.kind == send)
    return fi_tsend(endpoint, local.iov_base, local.iov_len, nullptr, peer, request.tag, context);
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
  const ssize_t count = fi_cq_read(queue_.get(), entries.data(), entries.size());
  if (count == -FI_EAGAIN) return;
  if (fi_cq_err_entry failure{}; count == -FI_EAVAIL && fi_cq_readerr(queue_.get(), &failure, 0) > 0) {
    check(-failure.err, "an operation failed");
  }
  check(count, "fi_cq_read");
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
