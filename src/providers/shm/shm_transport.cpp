#include "providers/shm/shm_transport.hpp"

#include <algorithm>
#include <cerrno>
#include <vector>

#include "base/byte_order.hpp"
#include "providers/shm/link.hpp"
#include "providers/shm/switchboard.hpp"
#include "transport/liveness.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

// Idle sessions are polled this many times in all before they must raise a flag: the more there are, the sooner.
constexpr std::size_t kIdlePolls = 16384;
// How often a busy endpoint spends a system call on looking for new callers.
constexpr Duration kListenGap = 250us;
// Traffic is reported as a proof of life no more often than this.
constexpr Duration kProofGap = 50ms;
constexpr Duration kRetiredCheckGap = 500ms;

Life draw_life() { return Life{load<std::uint64_t>(Secret::generate().bytes().data()) | 1}; }

class ShmTransport final : public LocalTransport, Liveness::Subject, Switchboard::Owner {
 public:
  ShmTransport(const Address& self, FileDescriptor listener, TransportClient& client, PeerTable& peers,
               Statistics& statistics, const Settings& settings, const Secret& key, Life life = draw_life())
      : client_(client),
        peers_(peers),
        statistics_(statistics),
        doorbell_(life),
        self_{self, life, key, doorbell_.lobby_file(), outbox_.file()},
        switchboard_(self_, std::move(listener), doorbell_.socket(), peers, *this),
        marker_(bind_local_socket(SOCK_DGRAM, SocketName::marker(self, key))),
        liveness_(settings.peer_timeout, static_cast<std::uint64_t>(life)) {
    shutdown(marker_.get(), SHUT_RD);
  }

  ~ShmTransport() override {
    records_.for_each([](PeerIndex, Record& record) {
      if (record.link) record.link->end(Ending::goodbye);
    });
  }

  Presence locate(PeerIndex peer) override {
    const Address& address = peers_.address_of(peer);
    if (ringer_.exists(SocketName::marker(address, self_.key))) return Presence::ours;
    const FileDescriptor socket = open_local_socket(SOCK_SEQPACKET);
    const SocketName name = SocketName::listener(address);
    const bool listening = connect(socket.get(), name.get(), name.size()) == 0 || errno == EAGAIN;
    return listening ? Presence::foreign : Presence::absent;
  }

  void request_send(PeerIndex peer) override { note(records_[peer], peer); }
  void watch(PeerIndex peer) override {
    Record& record = records_[peer];
    if (!record.link || !liveness_.watching(peer)) note(record, peer);
  }
  void abort(PeerIndex peer, Errc reason) override {
    Record& record = records_[peer];
    if (record.link) record.link->condemn(reason);
    if (record.abort_reason == Errc::ok) record.abort_reason = reason;
    note(record, peer);
  }

  bool receive(Time now) override {
    const bool slept = doorbell_.end_sleep();
    if (doorbell_.any_flag()) doorbell_.take_flags([this](std::uint32_t flag) { heat_flagged(flag); });
    bool any = false;
    for (std::size_t i = 0; i < hot_.size();) {
      Record& record = *hot_[i];
      if (poll(record, now)) {
        any = true;
      } else if (++record.idle_polls * hot_.size() > kIdlePolls && cool(record)) {
        hot_[i] = hot_.back();
        hot_.pop_back();
        continue;
      }
      ++i;
    }
    if (now >= next_listen_ || (slept && !any)) [[unlikely]] {
      any |= listen(now);
    }
    return any;
  }

  bool transmit(Time now, Moment moment) override {
    if (now >= next_chores_) [[unlikely]] {
      do_chores(now);
    }
    serving_.swap(noted_);
    for (const PeerIndex peer : serving_) serve(peer, now);
    serving_.clear();
    if (moment == Moment::waiting) confirm_signals();
    return !noted_.empty();
  }

  Time next_deadline() const override { return noted_.empty() && unconfirmed_.empty() ? next_chores_ : Time{}; }
  int wait_descriptor() const override { return switchboard_.wait_descriptor(); }

  bool prepare_to_sleep() override {
    confirm_signals();
    for (Record* record : hot_) {
      if (record->link) record->link->ask_for_room();
    }
    doorbell_.announce_sleep();
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return !doorbell_.any_flag() && std::ranges::none_of(hot_, [this](Record* record) { return has_work(*record); }) &&
           noted_.empty();
  }

  // Payloads are copied the moment they are pulled, so no memory of the application's is ever held.
  void memory_registered(ConstBytes) override {}
  void memory_deregistered(ConstBytes) override {}

  void begin_close() override {
    closing_ = true;
    records_.for_each([this](PeerIndex peer, Record& record) {
      record.may_call_while_closing = record.noted;
      if (record.link) note(record, peer);
    });
  }
  std::size_t lingering_peers() const override { return std::max(links_ + switchboard_.calls(), noted_.size()); }

 private:
  struct Record {
    std::unique_ptr<Link> link;
    Life last_life{};
    Time next_proof{};
    std::uint32_t idle_polls = 0;
    Errc abort_reason = Errc::ok;
    bool noted = false;
    bool hot = false;
    bool unconfirmed = false;
    bool may_call_while_closing = false;
  };

  // Sending.

  void note(Record& record, PeerIndex peer) {
    if (!std::exchange(record.noted, true)) noted_.push_back(peer);
  }

  void serve(PeerIndex peer, Time now) {
    Record& record = records_[peer];
    if (!record.noted) return;
    if (!record.link) [[unlikely]] {
      return serve_without_link(record, peer, now);
    }
    Link& link = *record.link;
    if (!liveness_.watching(peer)) start_watch(peer, now);
    const bool more = link.send();
    // The client's notes during `send` were about records that it has since been asked for.
    record.noted = false;
    announce(record);
    if (more) note(record, peer);
    if (link.blocked()) heat(record);
    if (closing_ && !more && !link.blocked()) link.condemn(Errc::closed);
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

  // A fence here would stall each message until the reader's cache had let go of its line. So a peer that seems to be
  // polling is believed for now, and looked at again, behind one fence for all, when we have nothing better to do.
  void announce(Record& record) {
    if (!record.link->peer_attentive()) {
      std::atomic_thread_fence(std::memory_order_seq_cst);
      signal_if_owed(*record.link);
    } else {
      confirm_later(record);
    }
  }

  void confirm_later(Record& record) {
    if (!std::exchange(record.unconfirmed, true)) unconfirmed_.push_back(&record);
  }

  void confirm_signals() {
    if (unconfirmed_.empty()) return;
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (Record* record : unconfirmed_) {
      record->unconfirmed = false;
      if (record->link && !record->link->peer_attentive()) signal_if_owed(*record->link);
    }
    unconfirmed_.clear();
  }

  static void signal_if_owed(Link& link) {
    if (link.unread() || link.peer_wants_room()) link.signal();
  }

  // Receiving.

  bool poll(Record& record, Time now) {
    Link* link = record.link.get();
    if (link == nullptr || !has_work(record)) return false;
    record.idle_polls = 0;
    link->receive();
    if (link->peer_wants_room()) link->signal();
    confirm_later(record);
    if (now >= record.next_proof) {
      liveness_.alive_at(link->peer(), now);
      record.next_proof = now + kProofGap;
    }
    if (link->verdict() != Errc::ok) end_session(link->peer(), link->verdict());
    return true;
  }

  bool has_work(Record& record) {
    Link* link = record.link.get();
    if (link == nullptr) return false;
    if (!link->unblock()) return link->has_news();
    note(record, link->peer());
    return true;
  }

  void heat(Record& record) {
    if (!record.link) return;
    record.link->set_polling(true);
    record.idle_polls = 0;
    if (!std::exchange(record.hot, true)) hot_.push_back(&record);
  }

  void heat_flagged(std::uint32_t flag) {
    for (std::uint32_t index = flag; index < peers_.size(); index += Lobby::kFlags) {
      if (Record* record = records_.find(PeerIndex{index})) heat(*record);
    }
  }

  bool cool(Record& record) {
    if (record.link) {
      record.link->ask_for_room();
      record.link->set_polling(false);
      std::atomic_thread_fence(std::memory_order_seq_cst);
      if (has_work(record)) {
        heat(record);
        return false;
      }
    }
    record.hot = false;
    return true;
  }

  bool listen(Time now) {
    confirm_signals();
    const bool any = switchboard_.listen(now);
    next_listen_ = switchboard_.in_conversation(now) ? now : now + kListenGap;
    next_chores_ = std::min(next_chores_, switchboard_.next_deadline());
    return any;
  }

  // Sessions.

  bool admits(const Address&) const override { return !closing_; }

  void introduced(PeerIndex peer, Introduction introduction, Time now) override {
    Record& record = records_[peer];
    const bool new_life = record.last_life != Life{} && record.last_life != introduction.life;
    if (record.link) {
      record.link->receive();  // Its last words may explain more.
      record.link->condemn(new_life ? Errc::peer_restarted : Errc::session_reset);
      end_session(peer, record.link->verdict());
    }
    record.last_life = introduction.life;
    record.link = std::make_unique<Link>(peer, std::move(introduction), context_);
    record.link->condemn(record.abort_reason);
    ++links_;
    ++statistics_.sessions_opened;
    liveness_.alive_at(peer, now);
    heat(record);
    note(record, peer);
    client_.session_opened(peer, new_life);
  }

  void call_failed(PeerIndex peer, Errc reason) override {
    const bool was_here = reason == Errc::no_route && records_[peer].last_life != Life{};
    end_session(peer, was_here ? Errc::peer_unreachable : reason);
  }

  void end_session(PeerIndex peer, Errc reason) {
    Record& record = records_[peer];
    record.abort_reason = Errc::ok;
    switchboard_.cancel(peer);
    if (std::unique_ptr<Link> link = std::move(record.link)) {
      --links_;
      link->end(reason == Errc::closed ? Ending::goodbye : Ending::reset);
      if (link->holds_blocks()) retired_.push_back(std::move(link));
      next_chores_ = Time{};
    }
    if (reason != Errc::closed && reason != Errc::peer_closed) ++statistics_.sessions_failed;
    record.noted = false;  // What was asked of the old session must not open a new one.
    client_.session_ended(peer, reason);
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
    next_chores_ = std::min(
        {switchboard_.next_deadline(), liveness_.next_deadline(), retired_.empty() ? kNever : now + kRetiredCheckGap});
  }

  bool needs(PeerIndex peer) const override {
    const Link* link = records_.find(peer)->link.get();
    return link ? link->unread() || link->blocked() || client_.waiting_on(peer) : switchboard_.calling(peer);
  }

  void probe(PeerIndex peer, Time now) override {
    Record& record = records_[peer];
    if (!record.link) return;
    heat(record);  // In case the peer's flag was wiped.
    const std::optional<Time> answered = record.link->answered_probe();
    if (answered) liveness_.alive_at(peer, *answered);
    if (record.link->probe(now)) return;
    record.link->receive();
    record.link->receive_rest();
    record.link->condemn(locate(peer) == Presence::ours ? Errc::peer_restarted : Errc::peer_unreachable);
    end_session(peer, record.link->verdict());
  }

  void give_up(PeerIndex peer, Time) override { end_session(peer, Errc::peer_unreachable); }

  TransportClient& client_;
  PeerTable& peers_;
  Statistics& statistics_;
  Outbox outbox_;
  Doorbell doorbell_;
  Ringer ringer_;
  const Identity self_;
  Switchboard switchboard_;
  FileDescriptor marker_;
  Liveness liveness_;
  const Link::Context context_{client_, statistics_, outbox_, ringer_};

  PerPeer<Record> records_;
  std::vector<std::unique_ptr<Link>> retired_;  ///< Ended, but their peers may be paused in mid-copy.
  std::vector<PeerIndex> noted_, serving_;
  std::vector<Record*> hot_, unconfirmed_;
  std::size_t links_ = 0;
  Time next_listen_{};
  Time next_chores_ = kNever;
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
    const Doorbell doorbell(draw_life());
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

}  // namespace sennit::shm
