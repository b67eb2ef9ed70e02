// The calls of native.hpp, through the libfabric plug-in. Of Sennit's headers it uses only the types of the results.
#pragma once

#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>

#include <sennit/completion.hpp>
#include <sennit/limits.hpp>
#include <sennit/time.hpp>
#include <span>
#include <vector>

#include "record.hpp"

#define MUST(call) \
  if (const long error = (call); error < 0) std::fprintf(stderr, "%s: %s\n", #call, fi_strerror(-error)), std::abort()

class Wire {
 public:
  static constexpr bool kHasFlush = false, kFollowsMoves = false;  // a new address is just another peer

  Wire(Exposed& exposed, Board::Entry& me) {
    fi_info *hints = fi_allocinfo(), *info;
    hints->caps = FI_TAGGED | FI_RMA | FI_ATOMIC | FI_DIRECTED_RECV;
    hints->ep_attr->type = FI_EP_RDM, hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
    hints->fabric_attr->prov_name = strdup("sennit");
    MUST(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints, &info));
    fid_fabric* fabric;
    fid_domain* domain;
    fid_mr* region;
    fi_av_attr vector{};
    fi_cq_attr queue{.format = FI_CQ_FORMAT_TAGGED, .wait_obj = FI_WAIT_UNSPEC};
    std::size_t size = sizeof me.name;
    MUST(fi_fabric(info->fabric_attr, &fabric, nullptr));
    MUST(fi_domain(fabric, info, &domain, nullptr));
    MUST(fi_av_open(domain, &vector, &vector_, nullptr));
    MUST(fi_cq_open(domain, &queue, &queue_, nullptr));
    MUST(fi_endpoint(domain, info, &endpoint_, nullptr));
    MUST(fi_ep_bind(endpoint_, &vector_->fid, 0));
    MUST(fi_ep_bind(endpoint_, &queue_->fid, FI_TRANSMIT | FI_RECV));
    MUST(fi_enable(endpoint_));
    MUST(fi_mr_reg(domain, &exposed, sizeof exposed, FI_REMOTE_READ | FI_REMOTE_WRITE, 0, 0, 0, &region, nullptr));
    MUST(fi_getname(&endpoint_->fid, me.name, &size));
    me.key = fi_mr_key(region);
  }

  void insert(const Board::Entry& peer, bool) { peers_.emplace_back(), restarted(peers_.size() - 1, peer, false); }
  bool restarted(u64 node, const Board::Entry& peer, bool in_place) {
    const int inserted = fi_av_insert(vector_, peer.name, 1, &peers_[node], 0, nullptr);
    if (in_place && inserted == -FI_EINVAL) return false;  // The name holds no incarnation.
    MUST(inserted);
    return true;
  }

  sennit::Errc post(Row& row, void* data, u64 key) {
    static constexpr u64 kOne = 1;
    const fi_addr_t peer = row.peer == kAny ? FI_ADDR_UNSPEC : peers_[row.peer];
    switch (row.kind) {
      case kSend:
        return code_of(-fi_tsend(endpoint_, data, row.size, nullptr, peer, row.tag, &row));
      case kReceive:
        return code_of(-fi_trecv(endpoint_, data, row.size, nullptr, peer, row.tag, row.ignore, &row));
      case kWrite:
        return code_of(-fi_write(endpoint_, data, row.size, nullptr, peer, row.tag, key, &row));
      case kRead:
        return code_of(-fi_read(endpoint_, data, row.size, nullptr, peer, row.tag, key, &row));
      case kMark:
        return code_of(-fi_atomic(endpoint_, &kOne, 1, nullptr, peer, row.tag, key, FI_UINT8, FI_SUM, &row));
      default:
        return code_of(-fi_fetch_atomic(endpoint_, &kOne, 1, nullptr, &row.value, nullptr, peer, row.tag, key,
                                        FI_UINT64, FI_SUM, &row));
    }
  }

  std::span<sennit::Completion> take(sennit::Duration timeout) {
    fi_cq_tagged_entry entries[64];
    long count = fi_cq_sread(queue_, entries, 64, nullptr, timeout.count() / 1'000'000);
    for (long i = 0; i < count; ++i) taken_[i] = {.context = entries[i].op_context, .size = entries[i].len};
    if (count != -FI_EAVAIL) return {taken_, std::size_t(std::max(count, 0L))};
    for (count = 0; count < 64; ++count) {
      fi_cq_err_entry entry{};
      if (fi_cq_readerr(queue_, &entry, 0) != 1) break;
      const bool not_done =
          std::strstr(fi_cq_strerror(queue_, entry.prov_errno, entry.err_data, nullptr, 0), "did not happen");
      const auto outcome = not_done ? sennit::Outcome::did_not_happen : sennit::Outcome::may_have_happened;
      taken_[count] = {.context = entry.op_context, .status = {code_of(entry.err), outcome}};
    }
    return {taken_, std::size_t(count)};
  }
  void receive_claimed(sennit::Claim, Row&, void*) {}
  void cancel(Row& row) { fi_cancel(&endpoint_->fid, &row); }
  sennit::Status flush(sennit::Duration = {}) { return {}; }
  std::optional<sennit::PeerEvent> next_event() { return {}; }
  bool close() { return fi_close(&endpoint_->fid), false; }

 private:
  static sennit::Errc code_of(long error) {
    using enum sennit::Errc;
    switch (error) {
      case 0:
        return ok;
      case FI_EAGAIN:
        return try_again;
      case FI_ECANCELED:
        return canceled;
      case FI_EKEYREJECTED:
        return bad_key;
      case FI_ESHUTDOWN:
        return peer_closed;
      case FI_ECONNRESET:
        return peer_restarted;
      case FI_EHOSTUNREACH:
        return peer_unreachable;
      default:
        return system;
    }
  }

  fid_av* vector_;
  fid_cq* queue_;
  fid_ep* endpoint_;
  std::vector<fi_addr_t> peers_;
  sennit::Completion taken_[64];
};
