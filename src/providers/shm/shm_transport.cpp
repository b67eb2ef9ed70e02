#include "providers/shm/shm_transport.hpp"

#include <algorithm>
#include <cerrno>
#include <vector>

#include "base/clock.hpp"
#include "base/foreign_addresses.hpp"
#include "base/replaced_incarnations.hpp"
#include "base/starvation.hpp"
#include "base/try_allocating.hpp"
#include "providers/shm/connection_manager.hpp"
#include "providers/shm/delivery_ack_hold.hpp"
#include "providers/shm/poll_set.hpp"
#include "providers/shm/user_namespace.hpp"
#include "transport/liveness.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

// How often a busy endpoint spends a system call on looking for new connections.
constexpr Duration kListenGap = 250us;
// Traffic is reported as a proof of liveness no more often than this.
constexpr Duration kProofGap = 50ms;
constexpr Duration kRetiredCheckGap = 500ms;
// Nobody probes a peer that nothing waits for, so this often every session is checked for a peer that is gone.
constexpr Duration kSweepInterval = 4s;
constexpr int kSweptAtOnce = 64;
// The delivery ACKs of injects wait this long for a record to go with, or until they would fill a cache line.
constexpr Duration kLongestDeferral = 100us;
constexpr std::size_t kMostDeferredBytes = 48;
constexpr std::size_t kHighFanIn = 32;  // Sessions. See journal/scale.md.
// At a high fan-in, a large ring that is not needed for this long is given back. See journal/shm-memory.md.
constexpr Duration kShrinkGap = 250ms;

Incarnation draw_incarnation() { return Incarnation{unguessable_number() | 1}; }

/// Binds the socket whose name shows that the endpoint is local, and which never takes a datagram. Empty if the name is
/// taken, or if this process cannot tell its own user from others: it will choose the network, so its peers must too.
FileDescriptor make_marker(const SocketName& name) {
  if (!names_one_user(geteuid())) return {};
  FileDescriptor socket = open_local_socket(SOCK_DGRAM);
  if (!socket) throw_system_error("open a unix socket");
  shutdown(socket.get(), SHUT_RD);
  return name_socket(socket, name) ? std::move(socket) : FileDescriptor();
}

class ShmTransport final : public LocalTransport, Liveness::Subject, ConnectionManager::Owner {
 public:
  ShmTransport(const Listener& listener, TransportClient& client, PeerTable& peers, Statistics& statistics,
               const Settings& settings, const Secret& key, std::uint32_t epoch, std::uint64_t endpoint_incarnation,
               const Door& door, Incarnation incarnation = draw_incarnation())
      : client_(client),
        peers_(peers),
        statistics_(statistics),
        most_unlisted_(settings.unlisted_peers),
        peer_timeout_(settings.peer_timeout),
        sweep_interval_(std::min(kSweepInterval, settings.peer_timeout / 2)),
        marker_key_(marker_key(key)),
        foreign_addresses_(listener.address()),
        doorbell_(incarnation, doorbell_token(key, incarnation)),
        self_{listener.address(),     incarnation,         endpoint_incarnation, key, epoch, settings.attach,
              doorbell_.flags_file(), bounce_pool_.file(), listener.user(),      door},
        connections_(self_, listener.socket(), doorbell_.socket(), peers, *this),
        marker_(make_marker(SocketName::marker(listener.address(), marker_key_, in_user_namespace_))),
        liveness_(settings.peer_timeout, static_cast<std::uint64_t>(incarnation)) {}

  ~ShmTransport() override {
    connections_.end_offered(farewell_ == Ending::closed ? Ending::reset : farewell_);
    records_.for_each([this](PeerIndex, Record& record) {
      if (record.session) record.session->end(farewell_);
    });
  }
  void leave_epoch() override { farewell_ = Ending::left_epoch; }
  void leave_as_if_crashed() override {
    if (farewell_ == Ending::closed) farewell_ = Ending::aborted;
  }

  Presence locate(PeerIndex peer) override {
    const Address& address = peers_.address_of(peer);
    // Looking for its sockets would be most of what a first contact costs (journal/first-contact.md).
    if (foreign_addresses_.contains(address)) return Presence::absent;
    const auto marked = [&](bool in_user_namespace) {
      return notifier_.exists(SocketName::marker(address, marker_key_, in_user_namespace));
    };
    if (!in_user_namespace_ && marked(false)) return Presence::ours;
    const UntrustedSocket socket = connect_local_socket(SocketName::listener(address));
    const bool lacks_descriptor = !socket && (errno == EMFILE || errno == ENFILE);
    if (!socket && errno != EAGAIN && !lacks_descriptor) return Presence::absent;
    if (!marked(true) && !marked(false)) return lacks_descriptor ? Presence::absent : Presence::foreign;
    // Across user namespaces the handshake can vouch only for our own user. Without a socket we cannot see who listens.
    const std::optional<ucred> listener = other_end(socket);
    const bool other_user = listener && (listener->uid != geteuid() || !names_one_user(listener->uid));
    return other_user ? Presence::foreign : Presence::ours;
  }

  void request_send(PeerIndex peer) override {
    Record* record = records_.find(peer);
    if (record != nullptr && record->noted) return;
    if (record == nullptr || noted_.size() == noted_.capacity()) return note(peer);
    record->noted = true;
    noted_.push_back(peer);
  }
  // A post sends what is held for other peers too, so it is left to `transmit` if there is any.
  [[gnu::flatten, gnu::hot]] bool send_now(PeerIndex peer, const PushedMessage& message,
                                           const PushTerms& terms) override {
    Record* record = latest_record(peer);
    if (record == nullptr || !record->session || noted_.size() != (record->noted ? 1 : 0) || closing_) [[unlikely]] {
      return false;
    }
    PolledSession& session = *record->session;
    if (!liveness_.watching(peer) || !session.send_now(message, terms)) [[unlikely]] {
      return false;
    }
    announce_write(session);
    poll_set_.activate(session);  // For the count, which raises no flag.
    record->noted = false;
    noted_.clear();
    deferral_over_ = false;
    hold_.end(Moment::posting);
    return true;
  }
  bool watching(PeerIndex peer) const override {
    const Record* record = records_.find(peer);
    return record != nullptr && record->session && liveness_.watching(peer);
  }
  bool expect(PeerIndex peer) override {
    const Record* record = latest_record(peer);
    if (record == nullptr || !record->session || !liveness_.watching(peer)) return false;
    poll_set_.activate(*record->session);
    return true;
  }
  void doubt_loans(PeerIndex peer) override {
    if (Record* record = records_.find(peer); record != nullptr && record->session) record->session->doubt_memory();
  }
  void loan_lost(PeerIndex peer, std::uint64_t loan) override {
    if (Record* record = records_.find(peer); record != nullptr && record->session)
      record->session->writer().lose(loan);
  }
  Duration silence_of(PeerIndex peer, Time now) override {
    take_answer_to_probe(peer);
    excuse_if_starved(peer, now);
    return liveness_.time_against(peer, now);
  }
  Duration unexcused_silence_of(PeerIndex peer, Time now) override {
    take_answer_to_probe(peer);
    return liveness_.unexcused_silence(peer, now);
  }
  Time last_proof_of(PeerIndex peer) const override {
    const Record* record = records_.find(peer);
    return record != nullptr ? record->last_proof : Time{};
  }
  bool is_overdue_at(PeerIndex peer, Time now) override { return liveness_.is_overdue(peer, now); }
  Acquaintance acquaintance_at(PeerIndex peer) const override {
    const Record* record = records_.find(peer);
    if (record == nullptr) return {};
    return {record->last_endpoint_incarnation, record->session && record->session->close_reason() == Errc::ok};
  }
  void watch(PeerIndex peer) override {
    if (!watching(peer)) note(peer);
  }
  void abort(PeerIndex peer, Errc reason) override {
    Record& record = records_[peer];
    if (record.session) record.session->abort(reason);
    if (record.abort_reason == Errc::ok) record.abort_reason = reason;
    note(peer);
  }

  [[gnu::hot]] bool receive(Time now) override {
    const bool slept = doorbell_.end_sleep();
    if (doorbell_.any_flag()) poll_set_.activate_flagged(doorbell_);
    hold_.polled(now);
    polled_at_ = now;
    bool any = poll_set_.poll([&](PolledSession& session) { take_in(session, now); },
                              [this](PolledSession& session) { traffic_paused(session); });
    if (now - std::exchange(last_look_, now) >= peer_timeout_) [[unlikely]] {
      refuse_all_crashed();
    }
    if (poll_set_.idle()) {
      poll_set_.confirm_announcements();
      bounce_pool_.prefetch_returned();
    }
    if (now >= next_listen_ || (slept && !any)) [[unlikely]] {
      any |= listen(now);
    }
    return any;
  }

  bool transmit(Time now, Moment moment) override {
    if (now >= std::min(next_timer_, deferred_until_)) [[unlikely]] {
      return run_timers_and_transmit(now, moment);
    }
    return !noted_.empty() && transmit_noted(now, moment);
  }

  Time next_deadline() const override { return noted_.empty() ? std::min(next_timer_, deferred_until_) : Time{}; }
  int wait_descriptor() const override { return connections_.wait_descriptor(); }

  bool prepare_to_sleep() override {
    send_deferred();  // Or we would wake for them alone.
    return noted_.empty() && poll_set_.prepare_to_sleep(doorbell_);
  }

  // There is no device.

  void begin_close() override {
    closing_ = true;
    records_.for_each([this](PeerIndex peer, Record& record) {
      record.may_connect_while_closing = record.noted;
      if (record.session || record.left_epoch) note(peer);
    });
  }
  std::size_t lingering_peers() const override {
    return std::max(open_sessions_ + connections_.pending(), noted_.size());
  }

 private:
  struct Record {
    std::unique_ptr<PolledSession> session;
    std::unique_ptr<StarvationCheck> starvation;  ///< Made when the kernel is first asked about the peer.
    Time last_proof{};
    Incarnation last_incarnation{};
    std::uint64_t last_endpoint_incarnation = 0;
    Time next_proof{};
    Errc abort_reason = Errc::ok;
    bool noted = false;
    bool deferred = false;  ///< Whether the peer is in `deferred_`, because all that it is owed may wait.
    bool may_connect_while_closing = false;
    /// Whether the peer ended its session by moving to another epoch. The client is not told, and sees only a peer that
    /// is silent.
    bool left_epoch = false;
  };

  // Sending.

  [[gnu::noinline]] void note(PeerIndex peer) {
    if (!std::exchange(records_[peer].noted, true)) noted_.push_back(peer);
  }

  void announce_write(PolledSession& session) {
    poll_set_.announce(session);
    if (high_fan_in_ && session.writer().holds_large_ring()) start_shrinking();
  }

  [[gnu::noinline]] bool run_timers_and_transmit(Time now, Moment moment) {
    if (now >= next_timer_) run_timers(now);
    if (now >= deferred_until_) send_deferred();
    return !noted_.empty() && transmit_noted(now, moment);
  }

  [[gnu::noinline]] bool transmit_noted(Time now, Moment moment) {
    return (moment == Moment::posting || !hold_back_acks(now, moment)) && serve_noted(now, moment);
  }

  /// Sets aside the peers that are owed only delivery ACKs for which nobody waits. Returns whether nothing is to be
  /// sent now.
  bool hold_back_acks(Time now, Moment moment) {
    if (noted_.size() > 1) defer_all_but_last(now);
    const Backlog backlog = backlog_to(noted_.back());
    if (defer(noted_.back(), backlog, now)) {
      noted_.pop_back();
      return noted_.empty();
    }
    return moment == Moment::returning && noted_.size() == 1 && hold_.begin(backlog, now);
  }

  [[gnu::noinline]] void defer_all_but_last(Time now) {
    const auto last = noted_.end() - 1;
    noted_.erase(
        std::remove_if(noted_.begin(), last, [&](PeerIndex peer) { return defer(peer, backlog_to(peer), now); }), last);
  }

  /// The client's backlog for a peer, without asking whether this transport serves it. Use it only to decide whether to
  /// wait.
  Backlog backlog_to(PeerIndex peer) const { return shared_.client.backlog(peer); }

  bool defer(PeerIndex peer, const Backlog& backlog, Time now) {
    if (!backlog.deferrable || backlog.bytes > kMostDeferredBytes) return false;
    Record& record = records_[peer];
    if (closing_ || deferral_over_ || !record.session || record.session->close_reason() != Errc::ok ||
        record.session->writer().stalled() || !liveness_.watching(peer)) {
      return false;
    }
    if (deferred_.empty()) deferred_until_ = now + kLongestDeferral;
    if (!record.deferred) deferred_.push_back(peer);
    record.deferred = true;
    record.noted = false;
    return true;
  }

  void send_deferred() {
    for (const PeerIndex peer : deferred_) {
      records_[peer].deferred = false;
      if (client_.backlog(peer).bytes == 0) continue;  // They have gone with other records.
      note(peer);
      deferral_over_ = true;
    }
    deferred_.clear();
    deferred_until_ = kNever;
  }

  /// Serves some of the peers for which the client has left work. Returns whether more could be sent at once.
  [[gnu::noinline]] bool serve_noted(Time now, Moment moment) {
    hold_.end(moment);
    deferral_over_ = false;
    const std::size_t count = noted_.size();
    for (std::size_t i = 0; i < count; ++i) serve(noted_[i], now);
    noted_.erase(noted_.begin(), noted_.begin() + static_cast<std::ptrdiff_t>(count));
    return !noted_.empty();
  }

  void serve(PeerIndex peer, Time now) {
    Record& record = records_[peer];
    if (!record.noted) return;
    if (!record.session) [[unlikely]] {
      return serve_without_session(record, peer, now);
    }
    PolledSession& session = *record.session;
    if (!liveness_.watching(peer)) start_watch(peer, now);
    const bool more = session.send();
    // The client's notes during `send` were about records that it has since been asked for.
    record.noted = false;
    announce_write(session);
    if (more) note(peer);
    if (session.writer().stalled()) {
      poll_set_.activate(session);
    } else if (closing_ && !more) {
      session.abort(Errc::closed);
    }
    if (session.close_reason() != Errc::ok) end_session(peer, session.close_reason());
  }

  [[gnu::noinline]] void serve_without_session(Record& record, PeerIndex peer, Time now) {
    record.noted = false;
    if (record.abort_reason != Errc::ok) return end_session(peer, record.abort_reason);
    if (record.left_epoch) return closing_ ? end_session(peer, Errc::closed) : start_watch(peer, now);
    if (connections_.connecting(peer)) return;
    if (closing_ && !std::exchange(record.may_connect_while_closing, false)) return end_session(peer, Errc::closed);
    start_watch(peer, now);
    liveness_.alive_at(peer, now);  // A watch may be left from the last session, and this attempt gets its full time.
    if (peers_.address_of(peer) == self_.address) return meet_self(peer, now);
    connections_.connect(peer, now);
    count_sessions();
    next_timer_ = Time{};
  }

  void meet_self(PeerIndex peer, Time now) {
    try {
      connected(peer, HandshakeResult::to_self(self_), now);
    } catch (const Error& error) {
      end_session(peer, error.code());
    }
  }

  // Receiving.

  [[gnu::flatten, gnu::hot]] void take_in(PolledSession& session, Time now) {
    session.writer().expect_bounced_reply();
    if (now >= latest_record(session.peer())->next_proof || has_been_paused() || !session.receive_lines())
        [[unlikely]] {
      return take_in_anything(session, now);
    }
    session.writer().expect_reply();
    poll_set_.announce(session);
    if (session.close_reason() != Errc::ok) [[unlikely]] {
      note(session.peer());
    }
  }

  /// As `records_.find`, and quicker for the same peer as last time.
  Record* latest_record(PeerIndex peer) {
    if (peer != latest_.first || latest_.second == nullptr) latest_ = {peer, records_.find(peer)};
    return latest_.second;
  }

  [[gnu::noinline, gnu::flatten, gnu::hot]] void take_in_anything(PolledSession& session, Time now) {
    const bool was_stalled = session.writer().stalled();
    // Room in the ring proves nothing: the peer may have made it long before we looked.
    const bool proves_life = session.has_news();
    read_from(session);
    session.writer().expect_reply();
    if (session.take_peer_waited_for_ack()) hold_.missed();
    session.writer().release_read_loans();
    poll_set_.announce(session);
    Record& record = records_[session.peer()];
    if (proves_life && now >= record.next_proof) [[unlikely]] {
      note_liveness(record, now);
    }
    if (was_stalled || (record.deferred && !record.noted) || session.close_reason() != Errc::ok) note(session.peer());
  }

  // Frames bear no time. They are older than the peer timeout (P5) only if we have been paused, which may have happened
  // since this pass began. Then those of a peer that has crashed are left unread.
  bool has_been_paused() const { return coarse_now() - last_look_ >= peer_timeout_; }

  void read_from(Session& session) {
    if (has_been_paused()) [[unlikely]] {
      refuse_if_crashed(session);
    }
    session.receive();
  }

  [[gnu::noinline]] void refuse_if_crashed(Session& session) {
    if (!session.peer_has_crashed()) return;
    session.abort(reason_for_death_of(session.peer()));
    note(session.peer());
  }

  [[gnu::noinline]] void refuse_all_crashed() {
    records_.for_each([this](PeerIndex, Record& record) {
      if (record.session) refuse_if_crashed(*record.session);
    });
  }

  Errc reason_for_death_of(PeerIndex peer) {
    return locate(peer) == Presence::ours ? Errc::peer_restarted : Errc::peer_exited;
  }

  [[gnu::noinline]] void traffic_paused(PolledSession& session) {
    session.use_pause();
    if (session.close_reason() != Errc::ok) note(session.peer());
    if (!session.writer().unconfirmed().empty()) return;  // No record is needed for those.
    const CallerState caller = shared_.client.caller_state();
    if (caller.receives == 0 && caller.awaited_sends != 0) session.waiting_for_ack();
  }

  // A frame proves only that the peer ran after our last look, which is long ago if we have been paused since.
  [[gnu::noinline]] void note_liveness(Record& record, Time now) {
    take_proof(record.session->peer(), last_look_);
    record.next_proof = now + kProofGap;
    record.session->set_high_fan_in(high_fan_in_);
  }

  [[gnu::noinline]] bool listen(Time now) {
    poll_set_.confirm_announcements();
    const bool any = connections_.listen(now);
    next_listen_ = connections_.expects_message(now) ? now : now + kListenGap;
    next_timer_ = std::min(next_timer_, connections_.next_deadline());
    return any;
  }

  // Sessions.

  bool admits(const Address& caller) override {
    if (closing_) return false;
    const bool admitted = peers_.admit(caller, most_unlisted_).has_value();
    if (!admitted) ++statistics_.unlisted_turned_away;
    return admitted;
  }

  void answered(PeerIndex peer, Time then) override { liveness_.alive_at(peer, then); }

  void connected(PeerIndex peer, HandshakeResult result, Time now) override {
    Record& record = records_[peer];
    const bool new_incarnation =
        record.last_incarnation != Incarnation{} && record.last_incarnation != result.incarnation;
    if (record.session) {
      read_from(*record.session);  // It may have been closed in good order.
      record.session->abort(new_incarnation ? Errc::peer_restarted : Errc::session_reset);
      end_session(peer, record.session->close_reason());
    }
    if (record.left_epoch) end_session(peer, Errc::peer_restarted);
    record.last_incarnation = result.incarnation;
    record.last_endpoint_incarnation = result.endpoint_incarnation;
    auto session = std::make_unique<PolledSession>(peer, std::move(result), shared_, notifier_);
    poll_set_.add(*session, doorbell_);
    record.session = std::move(session);
    record.session->abort(record.abort_reason);
    refuse_if_crashed(*record.session);  // The end of the handshake may have waited through a pause.
    ++open_sessions_;
    count_sessions();
    record.session->set_high_fan_in(high_fan_in_);
    ++statistics_.sessions_opened;
    next_sweep_ = std::min(next_sweep_, now + sweep_interval_);
    next_timer_ = std::min(next_timer_, next_sweep_);
    liveness_.alive_at(peer, now);
    poll_set_.activate(*record.session);
    note(peer);
    client_.session_opened(peer, new_incarnation);
  }

  void count_sessions() {
    bounce_pool_.set_sessions(open_sessions_ + connections_.pending());
    high_fan_in_ = open_sessions_ > kHighFanIn;
    if (high_fan_in_) start_shrinking();
  }

  void connect_failed(PeerIndex peer, Errc reason) override {
    const bool was_here = reason == Errc::no_route && records_[peer].last_incarnation != Incarnation{};
    end_session(peer, was_here ? Errc::peer_exited : reason);
  }

  void end_session(PeerIndex peer, Errc reason) {
    Record& record = records_[peer];
    // What the peer had received before it went is delivered. A client that aborts has made up its own mind.
    if (record.session && record.abort_reason == Errc::ok && reason != Errc::protocol_error)
      (void)record.session->writer().unconfirmed().look();
    // Such a peer has not failed, and whoever ends our own epoch will say who has.
    record.left_epoch = reason == Errc::revoked && record.session;
    if (record.left_epoch) {
      retire(std::move(record.session), Ending::reset);
      return note(peer);
    }
    record.abort_reason = Errc::ok;
    connections_.cancel(peer);
    if (record.session) retire(std::move(record.session), ending_for(record, reason));
    if (reason != Errc::closed && reason != Errc::peer_closed) ++statistics_.sessions_failed;
    record.noted = false;  // What was asked of the old session must not open a new one.
    client_.session_ended(peer, reason);
  }

  static Ending ending_for(const Record& record, Errc reason) {
    if (reason == Errc::closed) return Ending::closed;
    return is_replaced(record.last_endpoint_incarnation) ? Ending::dismissed : Ending::reset;
  }

  void retire(std::unique_ptr<PolledSession> session, Ending ending) {
    --open_sessions_;
    count_sessions();
    poll_set_.forget(*session);
    session->end(ending);
    session->writer().recall_loans();
    if (!session->holds_blocks()) return;
    retired_.push_back(std::move(session));
    next_timer_ = Time{};
  }

  // Timers.

  void start_watch(PeerIndex peer, Time now) {
    liveness_.watch(peer, now);
    next_timer_ = std::min(next_timer_, liveness_.next_deadline());
  }

  void run_timers(Time now) {
    connections_.retry_due(now);
    if (connections_.expects_message(now)) next_listen_ = now;
    for (const PeerIndex peer : probed_) take_answer_to_probe(peer);
    probed_.clear();
    liveness_.run(now, *this);
    std::erase_if(retired_, [](const auto& session) { return !session->holds_blocks(); });
    if (now >= next_sweep_) sweep(now);
    if (now >= next_shrink_) shrink_rings(now);
    next_timer_ = std::min({connections_.next_deadline(), liveness_.next_deadline(), next_sweep_, next_shrink_,
                            retired_.empty() ? kNever : now + kRetiredCheckGap});
  }

  void start_shrinking() {
    if (next_shrink_ != kNever) return;
    next_shrink_ = last_look_ + kShrinkGap;
    next_timer_ = std::min(next_timer_, next_shrink_);
  }

  void shrink_rings(Time now) {
    next_shrink_ = kNever;
    if (!high_fan_in_) return;
    records_.for_each([&](PeerIndex, Record& record) {
      if (!record.session || !record.session->writer().holds_large_ring()) return;
      record.session->writer().shrink_ring();
      poll_set_.announce(*record.session);
      if (record.session->writer().holds_large_ring()) next_shrink_ = now + kShrinkGap;
    });
  }

  /// Ends the sessions of peers that have died, a bounded number in each call.
  void sweep(Time now) {
    if (unswept_.empty()) {
      records_.for_each([this](PeerIndex peer, const Record& record) {
        if (record.session) unswept_.push_back(peer);
      });
    }
    for (int i = 0; i < kSweptAtOnce && !unswept_.empty(); ++i) {
      const PeerIndex peer = unswept_.back();
      unswept_.pop_back();
      if (const auto& session = records_[peer].session; session && !session->peer_exists())
        end_with_dead_peer(*session);
    }
    if (unswept_.empty()) next_sweep_ = open_sessions_ == 0 ? kNever : now + sweep_interval_;
  }

  void end_with_dead_peer(Session& session) {
    read_from(session);
    session.receive_rest();
    session.abort(reason_for_death_of(session.peer()));
    end_session(session.peer(), session.close_reason());
  }

  bool needs(PeerIndex peer) const override {
    if (records_.find(peer)->left_epoch) return client_.waiting_on(peer);
    Session* session = records_.find(peer)->session.get();
    return session ? session->writer().records_unread() || session->writer().stalled() || client_.waiting_on(peer)
                   : connections_.connecting(peer);
  }

  // No keepalive is lost here, so none needs a quick retry. All of a machine's keepalives leave at the same ticks of
  // its clock, so that one wake-up sends all of an endpoint's, and answers many.
  Liveness::Asked ask(PeerIndex peer, const Liveness::Standing& /*standing*/, Time now) override {
    probe(peer, now);
    if (connections_.connecting(peer)) liveness_.alive_at(peer, connections_.excused_until(peer, now));
    if (liveness_.silence(peer, now) > peer_timeout_ / 4) excuse_if_starved(peer, now);
    const Duration gap = liveness_.interval() * 9 / 8;  // One that left a little late is due again by then.
    const Time tick = now + gap - now.time_since_epoch() % gap;
    return {.sent = true, .again = tick, .at_latest = tick};
  }

  // An answer wakes nobody, and lies in the session's memory until we look.
  void take_answer_to_probe(PeerIndex peer) {
    const Record* record = records_.find(peer);
    if (record == nullptr || !record->session) return;
    if (const std::optional<Time> answered = record->session->answered_probe()) take_proof(peer, *answered);
  }

  void probe(PeerIndex peer, Time now) {
    Record& record = records_[peer];
    if (!record.session) return;
    poll_set_.activate(*record.session);  // In case the peer's flag was wiped.
    take_answer_to_probe(peer);
    probed_.push_back(peer);
    if (!record.session->probe(now)) end_with_dead_peer(*record.session);
  }

  void take_proof(PeerIndex peer, Time then) {
    records_[peer].last_proof = std::max(records_[peer].last_proof, then);
    liveness_.alive_at(peer, then);
  }

  void excuse_if_starved(PeerIndex peer, Time now) {
    if (!liveness_.watching(peer)) return;
    Record& record = records_[peer];
    const std::optional<Awaited> awaited = record.session ? record.session->awaited() : connections_.awaited(peer);
    if (!awaited || now - awaited->since > kTimeoutsOfStarvation * peer_timeout_) return;
    const Time last_look = record.starvation ? record.starvation->looked_at() : Time{};
    if (now - std::max(awaited->since, last_look) < liveness_.interval() / 8) return;
    if (!record.starvation && !try_allocating([&] { record.starvation = std::make_unique<StarvationCheck>(); })) return;
    if (record.starvation->is_starved(runnable_state(awaited->process, record.starvation->spell()), now))
      take_proof(peer, now);
  }

  void give_up(PeerIndex peer, Time) override { end_session(peer, Errc::peer_unreachable); }

  TransportClient& client_;
  PeerTable& peers_;
  Statistics& statistics_;
  const std::size_t most_unlisted_;
  const Duration peer_timeout_;
  const Duration sweep_interval_;
  const bool in_user_namespace_ = in_user_namespace();
  const Secret marker_key_;
  ForeignAddresses foreign_addresses_;
  BouncePool bounce_pool_;
  Doorbell doorbell_;
  Notifier notifier_;
  const Identity self_;
  ConnectionManager connections_;
  FileDescriptor marker_;
  Liveness liveness_;
  FrameDraft draft_;
  bool high_fan_in_ = false;
  Time polled_at_{};  ///< When the present poll began, or else the last.
  const RecordWriter::Shared shared_{
      client_.record_handler(), statistics_, bounce_pool_, draft_, high_fan_in_, polled_at_};

  PerPeer<Record> records_;
  std::pair<PeerIndex, Record*> latest_;
  /// Sessions that have ended, kept because their peers may be paused in the middle of reading our bounce blocks.
  std::vector<std::unique_ptr<PolledSession>> retired_;
  std::vector<PeerIndex> noted_;
  /// The peers that are owed only delivery ACKs which may wait for another record to go with.
  std::vector<PeerIndex> deferred_;
  Time deferred_until_ = kNever;
  bool deferral_over_ = false;
  std::vector<PeerIndex> unswept_;
  std::vector<PeerIndex> probed_;  ///< When the timers last ran.
  PollSet poll_set_;
  std::size_t open_sessions_ = 0;
  Time last_look_{};  ///< When the rings were last polled, before the present poll.
  Time next_listen_{};
  Time next_timer_ = kNever;
  Time next_sweep_ = kNever;
  Time next_shrink_ = kNever;
  DeliveryAckHold hold_;
  bool closing_ = false;
  Ending farewell_ = Ending::closed;
};

}  // namespace

std::unique_ptr<LocalTransport> make_transport(const Listener& listener, TransportClient& client, PeerTable& peers,
                                               Statistics& statistics, const Settings& settings, const Secret& key,
                                               std::uint32_t epoch, std::uint64_t endpoint_incarnation,
                                               const Door& door) {
  return std::make_unique<ShmTransport>(listener, client, peers, statistics, settings, key, epoch, endpoint_incarnation,
                                        door);
}

std::optional<std::string> obstacle() {
  try {
    const BouncePool bounce_pool;
    const Doorbell doorbell(draw_incarnation(), DoorbellToken{});
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

}  // namespace sennit::shm
