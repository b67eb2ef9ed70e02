#include "providers/shm/shm_transport.hpp"

#include <algorithm>
#include <cerrno>
#include <vector>

#include "providers/shm/attention.hpp"
#include "providers/shm/delivery_ack_hold.hpp"
#include "providers/shm/switchboard.hpp"
#include "providers/shm/user_namespace.hpp"
#include "transport/liveness.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

// How often a busy endpoint spends a system call on looking for new callers.
constexpr Duration kListenGap = 250us;
// Traffic is reported as a proof of liveness no more often than this.
constexpr Duration kProofGap = 50ms;
constexpr Duration kRetiredCheckGap = 500ms;
// Nobody probes a peer that nothing waits for, so this often every session is checked for a peer that is gone.
constexpr Duration kSweepInterval = 4s;
constexpr int kSweptAtOnce = 64;
constexpr std::size_t kCrowd = 32;  // Sessions. See journal/scale.md.

Incarnation draw_incarnation() { return Incarnation{unguessable_number() | 1}; }

/// Empty if the name is taken. The socket takes no datagrams, from the moment that it can be found.
FileDescriptor make_marker(const SocketName& name) {
  FileDescriptor socket = open_local_socket(SOCK_DGRAM);
  if (!socket) throw_system_error("open a unix socket");
  shutdown(socket.get(), SHUT_RD);
  return name_socket(socket, name) ? std::move(socket) : FileDescriptor();
}

class ShmTransport final : public LocalTransport, Liveness::Subject, Switchboard::Owner {
 public:
  ShmTransport(const Address& self, FileDescriptor listener, TransportClient& client, PeerTable& peers,
               Statistics& statistics, const Settings& settings, const Secret& key,
               Incarnation incarnation = draw_incarnation())
      : client_(client),
        peers_(peers),
        statistics_(statistics),
        most_unlisted_(settings.unlisted_peers),
        sweep_interval_(std::min(kSweepInterval, settings.peer_timeout / 2)),
        doorbell_(incarnation, doorbell_token(key, incarnation)),
        self_{self, incarnation, key, settings.attach, doorbell_.lobby_file(), outbox_.file()},
        switchboard_(self_, std::move(listener), doorbell_.socket(), peers, *this),
        marker_(make_marker(SocketName::marker(self, key, in_user_namespace_))),
        liveness_(settings.peer_timeout, static_cast<std::uint64_t>(incarnation)) {}

  ~ShmTransport() override {
    records_.for_each([](PeerIndex, Record& record) {
      if (record.link) record.link->end(Ending::goodbye);
    });
  }

  Presence locate(PeerIndex peer) override {
    const Address& address = peers_.address_of(peer);
    const auto marked = [&](bool in_user_namespace) {
      return ringer_.exists(SocketName::marker(address, self_.key, in_user_namespace));
    };
    if (!in_user_namespace_ && marked(false)) return Presence::ours;
    const UntrustedSocket socket = connect_local_socket(SocketName::listener(address));
    if (!socket && errno != EAGAIN) return Presence::absent;
    if (!marked(true) && !marked(false)) return Presence::foreign;
    // Across user namespaces the handshake can vouch only for our own user. A full backlog hides who listens.
    const std::optional<ucred> listener = other_end(socket);
    const bool other_user = listener && (listener->uid != geteuid() || !names_one_user(listener->uid));
    return other_user ? Presence::foreign : Presence::ours;
  }

  void request_send(PeerIndex peer) override {
    if (const Record* record = records_.find(peer); record == nullptr || !record->noted) note(peer);
  }
  void watch(PeerIndex peer) override {
    const Record* record = records_.find(peer);
    if (record == nullptr || !record->link || !liveness_.watching(peer)) note(peer);
  }
  void abort(PeerIndex peer, Errc reason) override {
    Record& record = records_[peer];
    if (record.link) record.link->condemn(reason);
    if (record.abort_reason == Errc::ok) record.abort_reason = reason;
    note(peer);
  }

  bool receive(Time now) override {
    const bool slept = doorbell_.end_sleep();
    if (doorbell_.any_flag()) doorbell_.take_flags([this](std::uint32_t flag) { heat_flagged(flag); });
    bool any = attention_.poll([&](AttendedLink& link) { take_in(link, now); });
    if (now >= next_listen_ || (slept && !any)) [[unlikely]] {
      any |= listen(now);
    }
    return any;
  }

  bool transmit(Time now, Moment moment) override {
    if (now >= next_chores_) [[unlikely]] {
      do_chores(now);
    }
    if (moment == Moment::returning && noted_.size() == 1 && hold_.begin(client_, noted_.front())) return false;
    if (!noted_.empty()) serve_noted(now, moment);
    if (moment == Moment::waiting) attention_.confirm_announcements();
    return !noted_.empty();
  }

  Time next_deadline() const override { return noted_.empty() ? next_chores_ : Time{}; }
  int wait_descriptor() const override { return switchboard_.wait_descriptor(); }

  bool prepare_to_sleep() override { return noted_.empty() && attention_.prepare_to_sleep(doorbell_); }

  // A `changing` payload is copied the moment it is pulled, and there is no device.
  void memory_registered(ConstBytes) override {}
  void memory_deregistered(ConstBytes) override {}

  void begin_close() override {
    closing_ = true;
    records_.for_each([this](PeerIndex peer, Record& record) {
      record.may_call_while_closing = record.noted;
      if (record.link) note(peer);
    });
  }
  std::size_t lingering_peers() const override { return std::max(links_ + switchboard_.calls(), noted_.size()); }

 private:
  struct Record {
    std::unique_ptr<AttendedLink> link;
    Incarnation last_incarnation{};
    Time next_proof{};
    Errc abort_reason = Errc::ok;
    bool noted = false;
    bool may_call_while_closing = false;
  };

  // Sending.

  [[gnu::noinline]] void note(PeerIndex peer) {
    if (!std::exchange(records_[peer].noted, true)) noted_.push_back(peer);
  }

  void serve_noted(Time now, Moment moment) {
    hold_.end(moment);
    const std::size_t count = noted_.size();
    for (std::size_t i = 0; i < count; ++i) serve(noted_[i], now);
    noted_.erase(noted_.begin(), noted_.begin() + static_cast<std::ptrdiff_t>(count));
  }

  void serve(PeerIndex peer, Time now) {
    Record& record = records_[peer];
    if (!record.noted) return;
    if (!record.link) [[unlikely]] {
      return serve_without_link(record, peer, now);
    }
    AttendedLink& link = *record.link;
    if (!liveness_.watching(peer)) start_watch(peer, now);
    const bool more = link.send();
    // The client's notes during `send` were about records that it has since been asked for.
    record.noted = false;
    attention_.announce(link);
    if (more) note(peer);
    if (link.writer().stalled()) {
      attention_.heat(link);
    } else if (closing_ && !more) {
      link.condemn(Errc::closed);
    }
    if (link.verdict() != Errc::ok) end_session(peer, link.verdict());
  }

  void serve_without_link(Record& record, PeerIndex peer, Time now) {
    record.noted = false;
    if (record.abort_reason != Errc::ok) return end_session(peer, record.abort_reason);
    if (switchboard_.calling(peer)) return;
    if (closing_ && !std::exchange(record.may_call_while_closing, false)) return end_session(peer, Errc::closed);
    start_watch(peer, now);
    liveness_.alive_at(peer, now);  // A watch may be left from the last session, and this attempt gets its full time.
    if (peers_.address_of(peer) == self_.address) return meet_self(peer, now);
    switchboard_.call(peer);
    next_chores_ = Time{};
  }

  void meet_self(PeerIndex peer, Time now) {
    try {
      introduced(peer, Introduction::to_self(self_), now);
    } catch (const Error& error) {
      end_session(peer, error.code());
    }
  }

  // Receiving.

  void take_in(AttendedLink& link, Time now) {
    link.receive();
    attention_.announce(link);
    Record& record = records_[link.peer()];
    if (now >= record.next_proof) [[unlikely]] {
      liveness_.alive_at(link.peer(), now);
      record.next_proof = now + kProofGap;
      link.set_crowded(links_ > kCrowd);
    }
    if (link.writer().stalled() || link.verdict() != Errc::ok) note(link.peer());
  }

  void heat_flagged(std::uint32_t flag) {
    for (std::uint32_t index = flag; index < peers_.size(); index += Lobby::kFlags) {
      const Record* record = records_.find(PeerIndex{index});
      if (record != nullptr && record->link) attention_.heat(*record->link);
    }
  }

  bool listen(Time now) {
    attention_.confirm_announcements();
    const bool any = switchboard_.listen(now);
    next_listen_ = switchboard_.in_conversation(now) ? now : now + kListenGap;
    next_chores_ = std::min(next_chores_, switchboard_.next_deadline());
    return any;
  }

  // Sessions.

  bool admits(const Address& caller) override {
    if (closing_) return false;
    const bool admitted = peers_.admit(caller, most_unlisted_).has_value();
    if (!admitted) ++statistics_.unlisted_turned_away;
    return admitted;
  }

  void introduced(PeerIndex peer, Introduction introduction, Time now) override {
    Record& record = records_[peer];
    const bool new_incarnation =
        record.last_incarnation != Incarnation{} && record.last_incarnation != introduction.incarnation;
    if (record.link) {
      record.link->receive();  // Its last words may explain more.
      record.link->condemn(new_incarnation ? Errc::peer_restarted : Errc::session_reset);
      end_session(peer, record.link->verdict());
    }
    record.last_incarnation = introduction.incarnation;
    record.link = std::make_unique<AttendedLink>(peer, std::move(introduction), shared_, ringer_);
    record.link->condemn(record.abort_reason);
    record.link->set_crowded(++links_ > kCrowd);
    ++statistics_.sessions_opened;
    next_sweep_ = std::min(next_sweep_, now + sweep_interval_);
    next_chores_ = std::min(next_chores_, next_sweep_);
    liveness_.alive_at(peer, now);
    attention_.heat(*record.link);
    note(peer);
    client_.session_opened(peer, new_incarnation);
  }

  void call_failed(PeerIndex peer, Errc reason) override {
    const bool was_here = reason == Errc::no_route && records_[peer].last_incarnation != Incarnation{};
    end_session(peer, was_here ? Errc::peer_unreachable : reason);
  }

  void end_session(PeerIndex peer, Errc reason) {
    Record& record = records_[peer];
    record.abort_reason = Errc::ok;
    switchboard_.cancel(peer);
    if (record.link) retire(std::move(record.link), reason == Errc::closed ? Ending::goodbye : Ending::reset);
    if (reason != Errc::closed && reason != Errc::peer_closed) ++statistics_.sessions_failed;
    record.noted = false;  // What was asked of the old session must not open a new one.
    client_.session_ended(peer, reason);
  }

  void retire(std::unique_ptr<AttendedLink> link, Ending ending) {
    --links_;
    attention_.forget(*link);
    link->end(ending);
    link->writer().recall_loans();
    if (!link->holds_blocks()) return;
    retired_.push_back(std::move(link));
    next_chores_ = Time{};
  }

  // Timers.

  void start_watch(PeerIndex peer, Time now) {
    liveness_.watch(peer, now);
    next_chores_ = std::min(next_chores_, liveness_.next_deadline());
  }

  void do_chores(Time now) {
    switchboard_.dial(now);
    if (switchboard_.in_conversation(now)) next_listen_ = now;
    liveness_.run(now, *this);
    std::erase_if(retired_, [](const auto& link) { return !link->holds_blocks(); });
    if (now >= next_sweep_) sweep(now);
    next_chores_ = std::min({switchboard_.next_deadline(), liveness_.next_deadline(), next_sweep_,
                             retired_.empty() ? kNever : now + kRetiredCheckGap});
  }

  /// Ends the sessions of peers that have died, a bounded number in each call.
  void sweep(Time now) {
    if (unswept_.empty()) {
      records_.for_each([this](PeerIndex peer, const Record& record) {
        if (record.link) unswept_.push_back(peer);
      });
    }
    for (int i = 0; i < kSweptAtOnce && !unswept_.empty(); ++i) {
      const PeerIndex peer = unswept_.back();
      unswept_.pop_back();
      if (const auto& link = records_[peer].link; link && !link->peer_exists()) end_with_dead_peer(*link);
    }
    if (unswept_.empty()) next_sweep_ = links_ == 0 ? kNever : now + sweep_interval_;
  }

  void end_with_dead_peer(Link& link) {
    link.receive();
    link.receive_rest();
    link.condemn(locate(link.peer()) == Presence::ours ? Errc::peer_restarted : Errc::peer_unreachable);
    end_session(link.peer(), link.verdict());
  }

  bool needs(PeerIndex peer) const override {
    Link* link = records_.find(peer)->link.get();
    return link ? link->writer().unread() || link->writer().stalled() || client_.waiting_on(peer)
                : switchboard_.calling(peer);
  }

  void probe(PeerIndex peer, Time now) override {
    Record& record = records_[peer];
    if (!record.link) return;
    attention_.heat(*record.link);  // In case the peer's flag was wiped.
    const std::optional<Time> answered = record.link->answered_probe();
    if (answered) liveness_.alive_at(peer, *answered);
    if (!record.link->probe(now)) end_with_dead_peer(*record.link);
  }

  void give_up(PeerIndex peer, Time) override { end_session(peer, Errc::peer_unreachable); }

  TransportClient& client_;
  PeerTable& peers_;
  Statistics& statistics_;
  const std::size_t most_unlisted_;
  const Duration sweep_interval_;
  const bool in_user_namespace_ = in_user_namespace();
  Outbox outbox_;
  Doorbell doorbell_;
  Ringer ringer_;
  const Identity self_;
  Switchboard switchboard_;
  FileDescriptor marker_;
  Liveness liveness_;
  FrameDraft draft_;
  const RecordWriter::Shared shared_{client_, statistics_, outbox_, draft_};

  PerPeer<Record> records_;
  std::vector<std::unique_ptr<AttendedLink>> retired_;  ///< Ended, but their peers may be paused in mid-copy.
  std::vector<PeerIndex> noted_;
  std::vector<PeerIndex> unswept_;
  Attention attention_;
  std::size_t links_ = 0;
  Time next_listen_{};
  Time next_chores_ = kNever;
  Time next_sweep_ = kNever;
  DeliveryAckHold hold_;
  bool closing_ = false;
};

}  // namespace

std::unique_ptr<LocalTransport> make_transport(const Address& self, TransportClient& client, PeerTable& peers,
                                               Statistics& statistics, const Settings& settings, const Secret& key) {
  FileDescriptor listener = bind_local_socket(SOCK_SEQPACKET, SocketName::listener(self));
  if (!listener) return nullptr;
  return std::make_unique<ShmTransport>(self, std::move(listener), client, peers, statistics, settings, key);
}

std::optional<std::string> obstacle() {
  try {
    const Outbox outbox;
    const Doorbell doorbell(draw_incarnation(), DoorbellToken{});
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

}  // namespace sennit::shm
