#include "bindings/libfabric/offer.hpp"

#include <fmt/format.h>

#include <cstring>
#include <limits>

#include "bindings/libfabric/constants.hpp"
#include "bindings/libfabric/errors.hpp"
#include "bindings/libfabric/provider.hpp"
#include "sennit/limits.hpp"

namespace sennit::plugin {
namespace {

/// Our `fi_ep_attr::protocol`. It is far above libfabric's own numbers, and positive as an `int`, in which Mercury
/// keeps it.
constexpr std::uint32_t kProtocol = 0x534e0001;

constexpr std::uint64_t kMessageCaps = FI_MSG | FI_TAGGED;
constexpr std::uint64_t kMessageDirections = FI_SEND | FI_RECV;
constexpr std::uint64_t kMemoryCaps = FI_RMA | FI_ATOMIC;
constexpr std::uint64_t kMemoryDirections = FI_READ | FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE;
constexpr std::uint64_t kDomainCaps = FI_LOCAL_COMM | FI_REMOTE_COMM;
constexpr std::uint64_t kTransmitCaps = kMessageCaps | kMemoryCaps | FI_SEND | FI_READ | FI_WRITE | FI_FENCE;
constexpr std::uint64_t kReceiveCaps = kMessageCaps | kMemoryCaps | FI_RECV | FI_REMOTE_READ | FI_REMOTE_WRITE |
                                       FI_DIRECTED_RECV | FI_SOURCE | FI_MULTI_RECV | FI_RMA_EVENT;
constexpr std::uint64_t kCaps = kTransmitCaps | kReceiveCaps | kDomainCaps;
/// Not a capability since API 1.5, yet clients still ask for it as one.
constexpr std::uint64_t kAcceptedCaps = kCaps | FI_REMOTE_CQ_DATA;

// Write-after-read is missing because a read may see later writes. Messages and remote memory are not ordered.
constexpr std::uint64_t kOrder = FI_ORDER_SAS | FI_ORDER_RAR | FI_ORDER_RAW | FI_ORDER_WAW | FI_ORDER_RMA_RAR |
                                 FI_ORDER_RMA_RAW | FI_ORDER_RMA_WAW | FI_ORDER_ATOMIC_RAR | FI_ORDER_ATOMIC_RAW |
                                 FI_ORDER_ATOMIC_WAW;

constexpr std::size_t kAnySize = std::numeric_limits<ssize_t>::max();
constexpr std::uint64_t kEveryTagBitAField = 0xaaaa'aaaa'aaaa'aaaa;
/// Only memory and descriptors limit how many objects there are, but clients size arrays by this.
constexpr std::size_t kObjects = 1024;
constexpr std::size_t kRegions = 1 << 20;

void expect(bool met, const char* what) {
  if (!met) throw Refusal(FI_ENODATA, fmt::format("the hints ask for {}, which Sennit does not offer", what));
}

void expect_at_most(std::size_t wanted, std::size_t offered, const char* what) {
  if (wanted > offered) {
    throw Refusal(FI_ENODATA, fmt::format("the hints ask for {} = {}; Sennit offers {}", what, wanted, offered));
  }
}

void expect_among(std::uint64_t wanted, std::uint64_t offered, fi_type type) {
  const std::uint64_t missing = wanted & ~offered;
  char text[256];
  if (missing != 0) expect(false, fi_tostr_r(text, sizeof(text), &missing, type));
}

void expect_our_name(const char* name) { expect(name == nullptr || std::strcmp(name, kName) == 0, name); }

template <class T>
void adopt_if_set(T& offered, T wanted) {
  if (wanted != T{}) offered = wanted;
}

/// A kind of transfer that names none of its directions has them all.
std::uint64_t with_directions(std::uint64_t caps, std::uint64_t kinds, std::uint64_t directions) {
  return (caps & kinds) != 0 && (caps & directions) == 0 ? caps | directions : caps;
}

std::uint64_t narrow_caps(std::uint64_t wanted) {
  expect_among(wanted, kAcceptedCaps, FI_TYPE_CAPS);
  if (wanted == 0) return kCaps;
  if ((wanted & (kMessageCaps | kMemoryCaps)) == 0) wanted |= kMessageCaps | kMemoryCaps;
  wanted = with_directions(wanted, kMessageCaps, kMessageDirections);
  return with_directions(wanted, kMemoryCaps, kMemoryDirections) | kDomainCaps;
}

/// Transmit and receive attributes have these fields in common.
template <class Attributes>
void narrow_queue(Attributes& offered, const Attributes& wanted) {
  expect_among(wanted.caps, kAcceptedCaps, FI_TYPE_CAPS);
  expect_among(wanted.op_flags, ~kUnsupportedFlags, FI_TYPE_OP_FLAGS);
  expect_among(wanted.msg_order, offered.msg_order, FI_TYPE_MSG_ORDER);
  expect(wanted.comp_order == 0, "ordered completions");
  expect_at_most(wanted.size, offered.size, "a queue's size (see SENNIT_SEND_QUEUE and SENNIT_RECEIVE_QUEUE)");
  expect_at_most(wanted.iov_limit, offered.iov_limit, "iov_limit");
  offered.op_flags = wanted.op_flags;
}

void narrow(fi_tx_attr& offered, const fi_tx_attr& wanted) {
  narrow_queue(offered, wanted);
  expect_at_most(wanted.inject_size, offered.inject_size, "inject_size");
  expect_at_most(wanted.rma_iov_limit, offered.rma_iov_limit, "rma_iov_limit");
}

void narrow(fi_ep_attr& offered, const fi_ep_attr& wanted) {
  expect(wanted.type == FI_EP_UNSPEC || wanted.type == offered.type, "an endpoint other than FI_EP_RDM");
  expect(wanted.protocol == FI_PROTO_UNSPEC || wanted.protocol == offered.protocol, "another protocol");
  expect_at_most(wanted.protocol_version, offered.protocol_version, "protocol_version");
  expect_at_most(wanted.max_msg_size, offered.max_msg_size, "max_msg_size");
  expect_at_most(wanted.max_order_raw_size, offered.max_order_raw_size, "max_order_raw_size");
  expect_at_most(wanted.max_order_war_size, offered.max_order_war_size, "max_order_war_size");
  expect_at_most(wanted.max_order_waw_size, offered.max_order_waw_size, "max_order_waw_size");
  expect(wanted.tx_ctx_cnt <= 1 && wanted.rx_ctx_cnt <= 1, "shared or scalable contexts");
  expect(wanted.auth_key_size == 0, "an authorization key (set SENNIT_KEY instead)");
  adopt_if_set(offered.mem_tag_format, wanted.mem_tag_format);
}

void narrow(fi_domain_attr& offered, const fi_domain_attr& wanted) {
  expect_our_name(wanted.name);
  expect_among(wanted.caps, offered.caps, FI_TYPE_CAPS);
  expect_at_most(wanted.cq_data_size, offered.cq_data_size, "cq_data_size");
  expect_at_most(wanted.mr_key_size, offered.mr_key_size, "mr_key_size");
#if FI_MAJOR_VERSION >= 2
  expect(wanted.max_group_id == 0, "peer groups");
#endif
  for (const auto count :
       {&fi_domain_attr::cq_cnt, &fi_domain_attr::ep_cnt, &fi_domain_attr::tx_ctx_cnt, &fi_domain_attr::rx_ctx_cnt,
        &fi_domain_attr::cntr_cnt, &fi_domain_attr::mr_cnt, &fi_domain_attr::max_err_data})
    offered.*count = std::max(offered.*count, wanted.*count);
  expect_at_most(wanted.mr_iov_limit, offered.mr_iov_limit, "mr_iov_limit");
  expect(wanted.max_ep_tx_ctx <= 1 && wanted.max_ep_rx_ctx <= 1, "scalable endpoints");
  expect(wanted.max_ep_stx_ctx == 0 && wanted.max_ep_srx_ctx == 0, "shared contexts");
  expect(wanted.auth_key_size == 0, "an authorization key (set SENNIT_KEY instead)");
  // A client that promises more than Sennit needs is told what it expects to hear.
  adopt_if_set(offered.threading, wanted.threading);
  adopt_if_set(offered.control_progress, wanted.control_progress);
  adopt_if_set(offered.data_progress, wanted.data_progress);
  adopt_if_set(offered.av_type, wanted.av_type);
  adopt_if_set(offered.domain, wanted.domain);
  if (wanted.mr_mode == kBasicRegistration || wanted.mr_mode == kScalableRegistration) {
    offered.mr_mode = wanted.mr_mode;
  } else if ((wanted.mr_mode & FI_MR_PROV_KEY) != 0 && !is_on(kClientKeys)) {
    // The bits say what the client could put up with. This one makes keys unguessable: see journal/libfabric.md.
    offered.mr_mode = FI_MR_PROV_KEY;
  }
}

}  // namespace

Offer::Offer(std::uint32_t api_version, const Settings& settings)
    : caps(kCaps),
      transmit{.caps = kTransmitCaps,
               .msg_order = kOrder,
               .inject_size = Limits::inject_bytes,
               .size = settings.send_queue,
               .iov_limit = Limits::pieces,
               .rma_iov_limit = 1},
      receive{.caps = kReceiveCaps, .msg_order = kOrder, .size = settings.receive_queue, .iov_limit = Limits::pieces},
      endpoint{.type = FI_EP_RDM,
               .protocol = kProtocol,
               .protocol_version = 1,
               .max_msg_size = kAnySize,
               .max_order_raw_size = kAnySize,
               .max_order_waw_size = kAnySize,
               .mem_tag_format = kEveryTagBitAField,
               .tx_ctx_cnt = 1,
               .rx_ctx_cnt = 1},
      domain{.name = const_cast<char*>(kName),
             .threading = FI_THREAD_SAFE,
             .control_progress = FI_PROGRESS_AUTO,
             .data_progress = FI_PROGRESS_AUTO,
             .resource_mgmt = FI_RM_ENABLED,
             .av_type = FI_AV_UNSPEC,
             .mr_mode = api_version < FI_VERSION(1, 5) ? kScalableRegistration : 0,
             .mr_key_size = sizeof(std::uint64_t),
             .cq_data_size = sizeof(std::uint64_t),
             .cq_cnt = kObjects,
             .ep_cnt = kObjects,
             .tx_ctx_cnt = kObjects,
             .rx_ctx_cnt = kObjects,
             .max_ep_tx_ctx = 1,
             .max_ep_rx_ctx = 1,
             .cntr_cnt = kObjects,
             .mr_iov_limit = Limits::pieces,
             .caps = kDomainCaps,
             .max_err_data = kErrorTextBytes,
             .mr_cnt = kRegions},
      fabric{.name = const_cast<char*>(kName), .api_version = api_version} {}

void Offer::narrow_to(const fi_info& hints) {
  if (hints.ep_attr != nullptr) narrow(endpoint, *hints.ep_attr);
  if (hints.fabric_attr != nullptr) {
    expect_our_name(hints.fabric_attr->name);
    adopt_if_set(fabric.fabric, hints.fabric_attr->fabric);
  }
  if (hints.domain_attr != nullptr) narrow(domain, *hints.domain_attr);
  if (hints.tx_attr != nullptr) narrow(transmit, *hints.tx_attr);
  if (hints.rx_attr != nullptr) narrow_queue(receive, *hints.rx_attr);
  caps = narrow_caps(hints.caps);
  transmit.caps &= caps;
  receive.caps &= caps;
}

}  // namespace sennit::plugin
