// A worker for `sennit chaos --worker` over the libfabric provider that FI_PROVIDER names, such as "tcp;ofi_rxm".
// It asks for the strongest that libfabric offers: delivery-complete, automatic progress and ordering. Among
// bindings it is the plug-in's worker: it leaves the completion level alone, uses fences, and inserts a peer again when
// that has restarted.
#include <netinet/in.h>
#include <rdma/fabric.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>

#include <cstdlib>
#include <cstring>
#include <random>
#include <thread>
#include <unordered_map>

#include "chaos/record/stamp.hpp"
#include "chaos/worker/worker.hpp"
#include "fabric_endpoint.hpp"

namespace sennit::chaos {
namespace {

sockaddr_in socket_address(const Address& address) {
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(address.port)};
  std::memcpy(&result.sin_addr, &address.ip[12], sizeof result.sin_addr);
  return result;
}

Status status_of(int error) {
  if (error == FI_ETRUNC) return Errc::truncated;
  if (error == FI_ENOMSG) return Errc::no_message;
  if (error == FI_EKEYREJECTED) return Errc::bad_key;
  return {error == FI_ECANCELED ? Errc::canceled : Errc::peer_unreachable, Outcome::may_have_happened};
}

bool is_of_kind(const SendOptions& options, Kind kind) {
  return options.context != nullptr && static_cast<Entry*>(options.context)->kind == kind;
}

class Libfabric final : public Library {
 public:
  explicit Libfabric(const Seat& seat)
      : among_bindings_(seat.among_bindings),
        endpoint_(*hints(seat), {.size = 16384, .format = FI_CQ_FORMAT_TAGGED}, seat.roster.size()),
        key_(RegionKey(endpoint_.expose(seat.region, std::random_device()()))) {
    for (const Address& address : seat.roster) endpoint_.insert(&roster_.emplace_back(socket_address(address)));
  }

  Features features() const override {
    return {.fences = among_bindings_,
            .inject = true,
            .completions_in_order = true,
            .overlapping_receives = true,
            .hears_of_restarts = among_bindings_};
  }
  RegionKey key() const override { return key_; }

  Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) override {
    // libfabric does not tell a sender of truncation, and never said that it would.
    if (is_of_kind(options, Kind::oversized)) return Errc::truncated;
    Posted& posted = prepare(options.context, to, data);
    if (options.copy) {
      posted.copy.assign(data.pieces()[0].data(), data.pieces()[0].data() + data.size_bytes());
      posted.bytes.iov_base = posted.copy.data();
    }
    const fi_msg_tagged message{&posted.bytes, nullptr, 1, fi_addr_t(to), tag, 0, &posted, options.data.value_or(0)};
    return accepted(posted,
                    fi_tsendmsg(endpoint_.get(), &message, flags(options) | (options.data ? FI_REMOTE_CQ_DATA : 0)));
  }

  Status inject(Peer to, Tag tag, ConstIoVec data, std::optional<std::uint64_t> immediate) override {
    const Status status = send(to, tag, data, {.data = immediate, .copy = true});
    injecting_ += status.ok();
    return status;
  }
  Status flush() override { return injecting_ > 0 ? Status(Errc::timed_out) : std::exchange(inject_failure_, {}); }

  Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) override {
    return match(prepare(options.context, from, buffer), tag, options.ignore, 0);
  }
  Status peek(Peer from, Tag tag, const ReceiveOptions& options) override {
    Posted& posted = prepare(options.context, from, IoVec());
    posted.claims = true;
    return match(posted, tag, options.ignore, FI_PEEK | FI_CLAIM);
  }
  Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) override {
    return take(claim, buffer, options, FI_CLAIM);
  }
  Status discard(Claim claim, const ReceiveOptions& options) override {
    return take(claim, {}, options, FI_CLAIM | FI_DISCARD);
  }

  Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) override {
    return transfer(prepare(options.context, from, buffer), source, options, fi_readmsg);
  }
  Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) override {
    return transfer(prepare(options.context, to, data), target, options, fi_writemsg);
  }

  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) override {
    // A provider may drop the connection at a trespass, which is within its rights. So none is let through.
    if (is_of_kind(options, Kind::trespass)) return Errc::bad_key;
    Posted& posted = prepare(options.context, to, ConstIoVec());
    const auto* operand = static_cast<const std::byte*>(atomic.operand);
    posted.copy.assign(operand, operand + atomic.count * sizeof(std::uint64_t));
    const fi_ioc operands{posted.copy.data(), atomic.count};
    const fi_rma_ioc remote{target.offset, atomic.count, std::uint64_t(target.key)};
    const fi_op op = atomic.op == AtomicOp::sum ? FI_SUM : FI_ATOMIC_WRITE;
    const fi_msg_atomic message{&operands, nullptr, 1, fi_addr_t(to), &remote, 1, FI_UINT64, op, &posted, 0};
    fi_ioc result{atomic.result, atomic.count};
    return accepted(posted, atomic.result != nullptr
                                ? fi_fetch_atomicmsg(endpoint_.get(), &message, &result, nullptr, 1, flags(options))
                                : fi_atomicmsg(endpoint_.get(), &message, flags(options)));
  }

  std::size_t wait(std::span<Completion> out, Duration) override {
    std::size_t count = 0;
    for (fi_cq_err_entry entry{}; count < out.size(); entry = {}) {
      fi_addr_t source = FI_ADDR_NOTAVAIL;
      const ssize_t result = fi_cq_readfrom(endpoint_.queue(), &entry, 1, &source);
      if (result != 1 && (result != -FI_EAVAIL || fi_cq_readerr(endpoint_.queue(), &entry, 0) != 1)) break;
      if (const std::optional<Completion> done = translate(entry, source)) out[count++] = *done;
    }
    if (count == 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
    return count;
  }

  bool restarted(Peer peer) override {
    if (endpoint_.insert(&roster_[static_cast<std::size_t>(peer)]) == fi_addr_t(peer)) return true;
    throw std::logic_error("fi_av_insert has renumbered a peer");
  }

  // libfabric drops what is pending when an endpoint closes, as its manual says. So an incarnation here ends as if
  // killed.
  bool close() override { std::_Exit(among_bindings_ ? fi_close(&endpoint_.get()->fid) : 0); }

 private:
  struct Posted {
    fi_context2 for_provider;
    void* context;
    Peer peer;
    iovec bytes;
    std::vector<std::byte> copy;
    bool claims;
  };

  std::uint64_t flags(const SendOptions& options) const {
    return FI_COMPLETION | (among_bindings_ ? 0 : FI_DELIVERY_COMPLETE) | (options.fence ? FI_FENCE : 0);
  }

  static bench::Owned<fi_info> hints(const Seat& seat) {
    const sockaddr_in own = socket_address(seat.roster[seat.self]);
    auto hints = bench::hints_for(FI_TAGGED | FI_RMA | FI_ATOMIC | FI_DIRECTED_RECV | FI_SOURCE);
    hints->mode = FI_CONTEXT | FI_CONTEXT2;
    hints->tx_attr->msg_order = hints->rx_attr->msg_order = FI_ORDER_SAS;
    hints->tx_attr->op_flags = seat.among_bindings ? 0 : FI_DELIVERY_COMPLETE;
    hints->caps |= seat.among_bindings ? FI_FENCE : 0;
    hints->domain_attr->data_progress = FI_PROGRESS_AUTO;
    hints->addr_format = FI_SOCKADDR_IN;
    hints->src_addr = std::memcpy(std::malloc(sizeof own), &own, sizeof own);  // freed with the hints
    hints->src_addrlen = sizeof own;
    return hints;
  }

  template <class Byte>
  Posted& prepare(void* context, Peer peer, const BufferList<Byte>& buffer) {
    const iovec bytes{start_of(buffer), buffer.size_bytes()};
    auto posted = std::make_unique<Posted>(Posted{{}, context, peer, bytes});
    Posted& made = *posted;
    pending_[&made] = std::move(posted);
    return made;
  }

  Status accepted(Posted& posted, ssize_t result) {
    if (result == 0) return {};
    pending_.erase(&posted);
    return result == -FI_EAGAIN ? Status(Errc::try_again) : status_of(static_cast<int>(-result));
  }

  Status match(Posted& posted, Tag tag, Tag ignore, std::uint64_t flags) {
    const fi_addr_t from = posted.peer == kAnyPeer ? FI_ADDR_UNSPEC : fi_addr_t(posted.peer);
    const fi_msg_tagged message{&posted.bytes, nullptr, 1, from, tag, ignore, &posted, 0};
    return accepted(posted, fi_trecvmsg(endpoint_.get(), &message, flags | FI_COMPLETION));
  }

  Status take(Claim claim, IoVec buffer, const ReceiveOptions& options, std::uint64_t flags) {
    Posted& posted = *pending_.at(reinterpret_cast<void*>(claim));
    posted.context = options.context;
    posted.bytes = {buffer.pieces()[0].data(), buffer.size_bytes()};
    posted.claims = false;
    return match(posted, 0, 0, flags);
  }

  template <class Call>
  Status transfer(Posted& posted, RemoteAddress place, const SendOptions& options, Call call) {
    const fi_rma_iov remote{place.offset, posted.bytes.iov_len, std::uint64_t(place.key)};
    const fi_msg_rma message{&posted.bytes, nullptr, 1, fi_addr_t(posted.peer), &remote, 1, &posted, 0};
    return accepted(posted, call(endpoint_.get(), &message, flags(options)));
  }

  /// An error has no field for its source. Sennit's text names it. Otherwise the buffer does, if any byte has come.
  static Peer source_of_failure(const Posted& posted, std::string_view text) {
    constexpr std::string_view kLead = "from peer ";
    if (const std::size_t at = text.find(kLead); at != text.npos)
      return Peer(std::stoi(std::string(text.substr(at + kLead.size()))));
    return Peer(rank_of(static_cast<Stamp*>(posted.bytes.iov_base)->incarnation));
  }

  std::optional<Completion> translate(const fi_cq_err_entry& entry, fi_addr_t source) {
    const auto found = pending_.find(entry.op_context);
    if (found == pending_.end()) return std::nullopt;
    const Posted& posted = *found->second;
    Completion done{.context = posted.context, .tag = entry.tag, .data = entry.data, .size = entry.len};
    done.claim = Claim(reinterpret_cast<std::uintptr_t>(&posted));
    done.has_data = (entry.flags & FI_REMOTE_CQ_DATA) != 0;
    done.peer = posted.peer == kAnyPeer ? Peer(source) : posted.peer;
    if (entry.err != 0) {
      const std::string_view text = fi_cq_strerror(endpoint_.queue(), entry.prov_errno, entry.err_data, nullptr, 0);
      done.status = status_of(entry.err);
      if (among_bindings_ && text.find("did not happen") != text.npos)
        done.status = {done.status.code(), Outcome::did_not_happen};
      if (posted.peer == kAnyPeer) done.peer = source_of_failure(posted, text);
    }
    if (!posted.claims || entry.err != 0) pending_.erase(found);
    if (done.context != nullptr) return done;
    --injecting_;
    if (inject_failure_.ok()) inject_failure_ = done.status;
    return std::nullopt;
  }

  bool among_bindings_;
  std::vector<sockaddr_in> roster_;
  bench::FabricEndpoint endpoint_;
  RegionKey key_;
  std::unordered_map<void*, std::unique_ptr<Posted>> pending_;
  int injecting_ = 0;
  Status inject_failure_;
};

}  // namespace
}  // namespace sennit::chaos

int main(int argc, char** argv) { return sennit::chaos::worker_main<sennit::chaos::Libfabric>(argc, argv); }
