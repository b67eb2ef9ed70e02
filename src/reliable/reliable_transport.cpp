#include "reliable/reliable_transport.hpp"

#include <array>
#include <deque>
#include <utility>

#include "reliable/receive/packet_input.hpp"
#include "reliable/send/tx_scheduler.hpp"
#include "reliable/session/exit_proofs.hpp"
#include "reliable/session/handshake.hpp"
#include "reliable/session/session_timers.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kArrivalsInSlice = 16;
// A timer that is due while packets keep coming waits this long for them, since its answer may be among them.
constexpr Duration kTimerSlack = std::chrono::milliseconds(1);
// When packets have waited this long for us, reading goes first. Else, with thousands of peers, the probes for
// answers that lie unread take all the time that there is. See journal/scale.md.
constexpr Duration kFarBehind = std::chrono::milliseconds(2);
constexpr std::uint64_t kPacketsWhenFarBehind = 512;
// Small arrivals are cheap to read and dear to answer one by one, so reading goes on until so much has come.
// See journal/fewer-sends.md.
constexpr std::uint64_t kBytesWorthAnswering = 128 << 10;

class ReliableTransport final : public Transport {
 public:
  ReliableTransport(DatagramProvider& provider, TransportClient& client, PeerTable& peers, Statistics& statistics,
                    const Options& options)
      : shared_(provider, client, peers, statistics, options) {}

  void request_send(PeerIndex peer) override {
    if (ActiveSession* active = shared_.sessions[peer].active) {
      shared_.ready_list.mark_ready(*active);
      if (shared_.liveness.watching(peer)) return;
    }
    want(peer);
  }

  bool send_now(PeerIndex peer, const PushedRecords& records) override { return short_path_.push(peer, records); }

  bool watching(PeerIndex peer) const override {
    const Session* session = shared_.sessions.all().find(peer);
    return session != nullptr && session->state != Session::State::closed && shared_.liveness.watching(peer);
  }
  void watch(PeerIndex peer) override {
    if (!watching(peer)) want(peer);
  }

  void abort(PeerIndex peer, Errc reason) override { active_sessions_.abort(peer, reason); }
  void void_handshakes(PeerIndex peer, Time now) override {
    shared_.sessions.void_challenges(peer, now);
    exit_proofs_.void_challenges();
  }

  [[gnu::flatten]] bool receive(Time now) override {
    shared_.coalescing.polling(now);
    const std::size_t count = shared_.provider.receive(arrivals_);
    more_may_have_arrived_ = count != 0;
    timer_slack_ = count != 0 ? kTimerSlack : Duration::zero();
    if (count > 1 || (count == 1 && !take_predicted(arrivals_[0], now))) {
      read_on(count, now);
    } else {
      shared_.liveness.set_unread({});
      // All that came before this packet has been read, so no earlier timer has an answer among what is left.
      if (count != 0) timer_slack_ = std::min(waited(arrivals_[0], now), kTimerSlack);
    }
    return count != 0;
  }

  [[gnu::flatten]] bool transmit(Time now, Moment moment) override {
    const bool arrivals_flowing = std::exchange(more_may_have_arrived_, false);
    // While posting, the caller has not looked at what has arrived, so no answer can be called late.
    const Duration slack = std::exchange(timer_slack_, {});
    if (moment != Moment::posting && now - slack >= timers_.next_deadline()) timers_.run_timers(now);
    if (active_sessions_.has_aborted() || !wanted_.empty() || !deferred_.empty() || handshake_.has_unsent())
      start_and_end(now);
    return tx_scheduler_.run(now, moment, arrivals_flowing) || !wanted_.empty() || can_send_hellos();
  }

  void caller_left(Time now) override { shared_.coalescing.caller_left(now); }

  [[gnu::flatten]] Time next_deadline() const override {
    if (!wanted_.empty() || can_send_hellos()) return Time{};
    return std::min(timers_.next_deadline(), tx_scheduler_.next_deadline());
  }

  int wait_descriptor() const override { return shared_.provider.wait_descriptor(); }
  bool prepare_to_sleep() override { return shared_.provider.prepare_to_sleep(); }

  void memory_registered(ConstBytes range) override { shared_.device_buffers.register_memory(range); }
  void memory_deregistered(ConstBytes range) override {
    active_sessions_.for_each([&](ActiveSession& active) { active.out.stream.detach(range); });
    shared_.device_buffers.deregister_memory(range);
  }

  void begin_close() override {
    handshake_.turn_away_newcomers();
    timers_.begin_close();
    shared_.paths.begin_close();
  }
  void cut_close_short(Time now) override { timers_.cut_close_short(now); }
  std::size_t lingering_peers() const override {
    return std::max<std::size_t>(timers_.lingering_peers(), shared_.paths.lingers() ? 1 : 0);
  }

  std::uint64_t incarnation() const override { return shared_.sessions.incarnation(); }
  std::optional<std::uint64_t> last_words_of(PeerIndex peer, Time now) const override {
    return exit_proofs_.last_words_of(peer, now);
  }

  PathState path_to(PeerIndex peer, Time now) const override {
    const Session* session = shared_.sessions.all().find(peer);
    if (session == nullptr || !session->usable()) return {session && session->state == Session::State::connecting};
    PathState path{.min_rtt = session->queueing_delay.min_rtt()};
    if (const ActiveSession* active = session->active) {
      path.stuck_for = active->out.stuck_for(now);
      path.unacknowledged_bytes = active->out.sent() - active->out.stream.acknowledged();
      path.reduced_mtu = active->packet_bytes < session->packet_bytes ? active->packet_bytes : 0;
      path.rtt = active->out.rtt().if_measured();
    }
    const Address& address = shared_.peers.address_of(peer);
    const paths::PathReport report = shared_.paths.report(address);
    path.path = describe_path(address, report.path);
    path.searching = report.searching;
    path.adapter_pairs = report.adapter_pairs;
    path.adapter_pairs_up = report.adapter_pairs_up;
    return path;
  }

  void measure(Gauges& gauges) const override {
    gauges.reorder_bytes = shared_.pages.lent_bytes();
    gauges.datagram_sessions = shared_.sessions.live();
    gauges.peers_on_detours = shared_.paths.peers_on_detours();
    gauges.rtt_us = shared_.network.typical_rtt.if_measured() / std::chrono::microseconds(1);
  }

 private:
  bool can_send_hellos() const { return handshake_.has_unsent() && !tx_scheduler_.jammed(); }

  [[gnu::noinline]] void want(PeerIndex peer) { wanted_.push_back(peer); }

  static Duration waited(const Arrival& arrival, Time now) { return now - std::min(arrival.at.value_or(now), now); }

  bool take_predicted(const Arrival& arrival, Time now) {
    return waited(arrival, now) <= kFarBehind && short_path_.receive(arrival, now);
  }

  /// Takes in the `count` arrivals that have been read, and reads more while that is worth it.
  [[gnu::noinline, gnu::flatten]] void read_on(std::size_t count, Time now) {
    const Statistics& totals = shared_.statistics;
    const std::uint64_t most_packets = totals.packets_received + kPacketsWhenFarBehind;
    const std::uint64_t enough_bytes = totals.bytes_received + kBytesWorthAnswering;
    for (; count != 0; count = shared_.provider.receive(arrivals_)) {
      for (const Arrival& arrival : std::span(arrivals_).first(count)) {
        if (!take_predicted(arrival, now)) take(arrival, now);
      }
      // A lone arrival is likely to be all, and to be waited for.
      const bool enough = count == 1 || totals.bytes_received >= enough_bytes;
      if (totals.packets_received >= most_packets || (enough && waited(arrivals_[count - 1], now) <= kFarBehind)) break;
    }
    shared_.liveness.set_unread(count != 0 ? waited(arrivals_[count - 1], now) : Duration{});
  }

  /// Ends the sessions that were aborted, and starts those that are wanted.
  [[gnu::noinline]] void start_and_end(Time now) {
    timers_.reap_aborted(now);
    take_up_deferred(now);
    if (!wanted_.empty()) take_up_wanted(now);
    if (handshake_.has_unsent()) handshake_.send_unsent(kArrivalsInSlice, now);
  }

  void take(const Arrival& arrival, Time now) {
    if (arrival.bounced) [[unlikely]] {
      return exit_proofs_.take_bounce(arrival.from, wire::without_envelope(arrival.bytes), now);
    }
    const Time arrived = std::min(arrival.at.value_or(now), now);
    const std::size_t packet_bytes = arrival.packet_bytes != 0 ? arrival.packet_bytes : arrival.bytes.size();
    shared_.statistics.bytes_received += arrival.bytes.size();
    shared_.network.suspect_lateness(now - arrived);
    std::optional<PacketInput> input;
    std::uint64_t input_id = 0;
    for (Bytes rest = arrival.bytes; !rest.empty();) {
      Bytes packet = rest.first(std::min(packet_bytes, rest.size()));
      rest = rest.subspan(packet.size());
      ++shared_.statistics.packets_received;
      const Address* from = &arrival.from;
      if (packet.size() >= wire::kPrefixBytes && wire::kind_of(packet) == wire::Kind::envelope) [[unlikely]] {
        // A path trial is answered at once. Answering those that are seconds old would keep us from ever catching up.
        const bool is_trial = packet.size() == wire::Envelope::kBytes;
        if (is_trial && now - arrived > shared_.liveness.contract().longest_interval()) continue;
        // The packets before it must not count as having come by the path that it may confirm.
        if (input && !shared_.paths.repeats_last_envelope(packet)) {
          input->finish();
          input.reset();
        }
        unwrapped_ = shared_.paths.take(packet, arrival.adapter, arrived, now);
        if (!unwrapped_) continue;
        from = &unwrapped_->source;
        packet = unwrapped_->packet;
      }
      const bool in_session = wire::belongs_to_session(packet);
      if (input && (!in_session || wire::id_of(packet) != input_id)) {
        input->finish();
        input.reset();
      }
      const ConstBytes hello = in_session ? wire::detach_hello(packet) : ConstBytes{};
      if (!input && in_session) {
        input_id = wire::id_of(packet);
        auto peer = shared_.sessions.addressed_by(input_id);
        if (!peer && !hello.empty()) [[unlikely]] {
          handshake_.take(*from, hello, now);
          peer = shared_.sessions.addressed_by(input_id);
          if (!peer) {
            ++shared_.statistics.dropped_no_session;  // The hello has drawn the only answer that is due.
            continue;
          }
        }
        if (peer && !active_sessions_.admits(*peer, now)) {
          ++shared_.statistics.dropped_no_room;
          continue;
        }
        if (peer) input.emplace(shared_, active_sessions_, *peer, range_storage_, arrived, now);
        if (peer && now - arrived > kFarBehind && shared_.options.observer != nullptr) [[unlikely]] {
          shared_.options.observer->noticed(TraceEvent::read_late, *peer, (now - arrived).count());
        }
      }
      if (input) {
        if (arrival.ecn_marked) input->saw_ecn_mark();
        input->take(packet);
      } else if (wire::is_about_exit(packet)) {
        exit_proofs_.take(packet);
      } else {
        handshake_.take(*from, packet, now);
      }
    }
    if (input) input->finish();
  }

  void take_up_deferred(Time now) {
    for (; !deferred_.empty() && !active_sessions_.scarce(); deferred_.pop_front()) {
      if (shared_.sessions[deferred_.front()].usable())
        shared_.ready_list.mark_ready(active_sessions_.of(deferred_.front(), now));
    }
  }

  /// Notes from the client carry no time, so what they start is started here.
  [[gnu::noinline]] void take_up_wanted(Time now) {
    std::size_t taken = 0;
    for (; taken < wanted_.size() && taken < kArrivalsInSlice; ++taken) take_up(wanted_[taken], now);
    wanted_.erase(wanted_.begin(), wanted_.begin() + static_cast<std::ptrdiff_t>(taken));
  }

  void take_up(PeerIndex peer, Time now) {
    const Session& session = shared_.sessions[peer];
    const bool has_backlog = shared_.client.backlog(peer).bytes != 0;
    if (session.state == Session::State::closed) {
      if (!has_backlog && !shared_.client.waiting_on(peer)) return;
      if (timers_.closing()) return active_sessions_.abort(peer, Errc::closed);
      handshake_.begin_attempt(peer, now);
    }
    shared_.liveness.watch(peer, now);
    if (session.state == Session::State::connecting) {
      if (session.active == nullptr) handshake_.greet(peer, has_backlog, now);
    } else if (has_backlog && session.active == nullptr && active_sessions_.scarce()) {
      ++shared_.statistics.sends_deferred;
      deferred_.push_back(peer);
    } else if (has_backlog) {
      shared_.ready_list.mark_ready(active_sessions_.of(peer, now));
    }
  }

  SharedState shared_;
  ActiveSessions active_sessions_{shared_};
  Handshake handshake_{shared_, active_sessions_};
  ExitProofs exit_proofs_{shared_, active_sessions_};
  ShortPath short_path_{shared_, active_sessions_};
  TxScheduler tx_scheduler_{shared_, active_sessions_};
  SessionTimers timers_{shared_, active_sessions_, handshake_};

  std::deque<PeerIndex> wanted_;
  /// Waiting for an active session. If dead peers hold them all, the keepalive lends one soon.
  std::deque<PeerIndex> deferred_;
  std::array<Arrival, kArrivalsInSlice> arrivals_;
  std::optional<paths::Unwrapped> unwrapped_;
  std::vector<wire::Range> range_storage_;
  bool more_may_have_arrived_ = false;
  Duration timer_slack_{};  ///< How long a timer that is due waits, in the next `transmit`.
};

}  // namespace

std::unique_ptr<Transport> make_transport(DatagramProvider& provider, TransportClient& client, PeerTable& peers,
                                          Statistics& statistics, const Options& options) {
  return std::make_unique<ReliableTransport>(provider, client, peers, statistics, options);
}

}  // namespace sennit::reliable
