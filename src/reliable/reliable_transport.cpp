#include "reliable/reliable_transport.hpp"

#include <array>
#include <utility>

#include "base/earliest.hpp"
#include "reliable/lifecycle/session_starter.hpp"
#include "reliable/lifecycle/session_timers.hpp"
#include "reliable/path_client.hpp"
#include "reliable/receive/lane_input.hpp"
#include "reliable/send/tx_scheduler.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kArrivalsInSlice = 16;
// A timer that is due while packets keep coming waits this long for them, since its answer may be among them.
constexpr Duration kTimerSlack = std::chrono::milliseconds(1);
constexpr std::uint64_t kPacketsWhenFarBehind = 512;
// Small arrivals are cheap to read and dear to answer one by one, so reading goes on until so much has come.
// See journal/fewer-sends.md.
constexpr std::uint64_t kBytesWorthAnswering = 128 << 10;

// Pre-granted credits and acknowledgements arrive on top of what is granted, so the provider's queue needs slack.
std::size_t most_in_flight(const ProviderLimits& limits) {
  return std::min<std::size_t>(limits.receive_bytes * 3 / 4, kMaxWindow);
}

/// Owns every mechanism of the layer, hands each the others that it needs, and runs them in order.
class ReliableTransport final : public Transport {
 public:
  ReliableTransport(DatagramProvider& provider, TransportClient& client, PeerTable& peers, Statistics& statistics,
                    const Options& options)
      : provider_(provider), client_(client), peers_(peers), statistics_(statistics), options_(options) {}

  void request_send(PeerIndex peer) override {
    if (ActiveSession* active = sessions_[peer].active) {
      ready_list_.mark_ready(*active);
      if (liveness_.watching(peer)) return;
    }
    starter_.want(peer);
  }

  bool watching(PeerIndex peer) const override {
    const Session* session = sessions_.find(peer);
    return session != nullptr && session->state != Session::State::closed && liveness_.watching(peer);
  }
  void watch(PeerIndex peer) override {
    if (!watching(peer)) starter_.want(peer);
  }

  void abort(PeerIndex peer, Errc reason) override { sessions_.abort(peer, reason); }
  void loan_lost(PeerIndex peer, std::uint64_t loan) override {
    lane_output_.withdraw_all();
    if (ActiveSession* active = sessions_[peer].active) active->out.stream.lose(loan);
  }
  void void_handshakes(PeerIndex peer, Time now) override {
    sessions_.void_challenges(peer, now);
    exit_proofs_.void_challenges();
  }

  [[gnu::flatten]] bool receive(Time now) override {
    tx_scheduler_.caller_polls(now);
    if (lane_input_.engaged()) [[unlikely]] {
      return receive_on_lanes(now);
    }
    const std::size_t count = read_arrivals(now);
    more_may_have_arrived_ = count != 0;
    timer_slack_ = count != 0 ? kTimerSlack : Duration::zero();
    wire::Opened opened;
    if (count > 1 || (count == 1 && !take_predicted(arrivals_[0], opened, now))) {
      read_on(count, opened, now);
    } else {
      liveness_.set_unread({});
      link_client_.note_read_until(count != 0 ? now - waited(arrivals_[0], now) : now);
      if (count == 0 && ready_list_.empty()) read_lag_.caught_up();
      // All that came before this packet has been read, so no earlier timer has an answer among what is left.
      if (count != 0) timer_slack_ = std::min(waited(arrivals_[0], now), kTimerSlack);
    }
    return count != 0;
  }

  [[gnu::flatten]] bool transmit(Time now, Moment moment) override {
    const bool arrivals_flowing = std::exchange(more_may_have_arrived_, false);
    // While posting, the caller has not looked at what has arrived, so no answer can be called late.
    const Duration slack = std::exchange(timer_slack_, {});
    if (moment != Moment::posting && now - slack >= next_timer()) run_timers(now);
    if (sessions_.has_aborted() || starter_.has_wanted() || starter_.has_deferred() || has_unsent()) start_and_end(now);
    return tx_scheduler_.run(now, moment, arrivals_flowing) || starter_.has_wanted() || can_send_unsent();
  }

  void caller_left(Time now) override {
    tx_scheduler_.caller_left(now);
    carrier_.note_busy();
  }

  [[gnu::flatten]] Time next_deadline() const override {
    if (starter_.has_wanted() || can_send_unsent()) return Time{};
    return earliest(next_timer(), tx_scheduler_.next_deadline(), lane_input_.next_deadline());
  }

  int wait_descriptor() const override { return provider_.wait_descriptor(); }
  bool prepare_to_sleep() override {
    active_sessions_.skip_needless_timers();
    return lane_input_.stop_reading() && provider_.prepare_to_sleep() && carrier_.prepare_to_sleep();
  }

  void begin_close() override {
    handshake_.turn_away_newcomers();
    lane_output_.stop_sharing();
    close_.begin();
    fan_in_.begin_close();
    paths_.begin_close();
  }
  void cut_close_short(Time now) override { close_.cut_short(now); }
  void close_lanes() override {
    lane_input_.close();
    lane_output_.close();
  }
  std::size_t lingering_peers() const override {
    return std::max<std::size_t>(close_.lingering_peers(), paths_.lingers() ? 1 : 0);
  }

  Acquaintance acquaintance_at(PeerIndex peer) const override {
    const Session* session = sessions_.find(peer);
    if (session == nullptr) return {};
    return {session->peer_incarnation, session->usable()};
  }
  std::uint64_t incarnation() const override { return sessions_.incarnation(); }
  std::optional<std::uint64_t> last_words_of(PeerIndex peer, Time now) const override {
    return exit_proofs_.last_words_of(peer, now);
  }
  std::optional<std::uint64_t> words_left_at(const Address& address) const override {
    return exit_proofs_.words_left_at(address);
  }
  bool seems_vacant(PeerIndex peer, Time now) const override { return exit_proofs_.seems_vacant(peer, now); }

  Duration silence_of(PeerIndex peer, Time now) override { return liveness_.time_against(peer, now); }
  Duration press_machine_of(PeerIndex peer, Time now) override {
    if (!liveness_.watching(peer)) return {};
    return std::min(silence_of(peer, now), link_.press(sessions_.address_of(peer), now));
  }
  Duration unexcused_silence_of(PeerIndex peer, Time now) override { return liveness_.unexcused_silence(peer, now); }
  bool is_overdue_at(PeerIndex peer, Time now) override { return liveness_.is_overdue(peer, now); }
  PathState path_to(PeerIndex peer, Time now) const override {
    const Session* session = sessions_.find(peer);
    if (session == nullptr || !session->usable()) return {session && session->state == Session::State::connecting};
    PathState path{.min_rtt = session->queueing_delay.min_rtt()};
    if (const ActiveSession* active = session->active) {
      path.stuck_for = active->out.stuck_for(now);
      path.unacknowledged_bytes = active->out.sent() - active->out.stream.acknowledged();
      path.reduced_mtu = active->mtu.packet_bytes() < session->packet_bytes ? active->mtu.packet_bytes() : 0;
      path.rtt = active->out.rtt().if_measured();
    }
    const Address& address = sessions_.address_of(peer);
    const paths::PathReport report = paths_.report(address);
    path.path = describe_path(address, report.path);
    path.searching = report.searching;
    path.adapter_pairs = report.adapter_pairs;
    path.adapter_pairs_up = report.adapter_pairs_up;
    return path;
  }

  DurationCounts round_trips() const override { return network_.round_trips(); }

  void measure(Gauges& gauges) const override {
    gauges.reorder_bytes = pages_.lent_bytes();
    gauges.datagram_sessions = sessions_.live();
    gauges.peers_on_detours = paths_.peers_on_detours();
    gauges.rtt_us = network_.typical_rtt().if_measured() / std::chrono::microseconds(1);
  }

 private:
  bool has_unsent() const { return hellos_.has_unsent() || link_client_.has_unsent(); }
  bool can_send_unsent() const { return has_unsent() && !tx_scheduler_.jammed(); }

  std::optional<Liveness::Word> word_of(PeerIndex peer, Time now) const {
    const auto report = link_.report_on(sessions_.address_of(peer), sessions_.awaited_incarnation(peer), now);
    if (!report) return std::nullopt;
    return Liveness::Word{report->alive_at, link_.blocked_towards(sessions_.address_of(peer)), report->behind,
                          report->heard};
  }

  std::uint64_t seed() const { return options_.incarnation ^ PeerTable::hash_of(provider_.address()); }

  paths::Options path_options() const {
    const Settings& settings = options_.settings;
    return {.adapters = provider_.adapters(),
            .interfaces = options_.interfaces,
            .flows = std::clamp<std::size_t>(packet_builder_.limits().flows, 1, settings.flows),
            .ecn = packet_builder_.limits().ecn,
            .offload = packet_builder_.limits().offload,
            .directory = options_.directory,
            .detours = settings.detours,
            .relay_rate = settings.relay_rate,
            .deadline = settings.peer_timeout,
            .seed = mix(seed()),
            .open_shared_notes = options_.open_path_notes};
  }

  Time next_timer() const {
    if (path_client_.wants_probes() || sessions_.has_aborted()) return Time{};
    return earliest(active_sessions_.next_deadline(), liveness_.next_deadline(), link_.next_deadline(),
                    close_.next_deadline(), paths_.next_deadline(), open_bundles_.next_deadline());
  }

  [[gnu::noinline]] void run_timers(Time now) {
    if (ready_list_.small() + hellos_.unsent() > kPeersInSlice) link_client_.note_behind();
    pacer_.set_crowd({sessions_.live() + options_.phantom_peers, link_.pace().machines()});
    if (congestion_.take_overload()) pacer_.note_overload(now);
    grants_.set_overloaded(pacer_.overloaded(now), network_.typical_rtt().pto());
    liveness_.run(now, keepalive_);
    if (now >= link_.next_deadline()) resets_.run(now);
    link_.run(now);
    session_timers_.run(now);
    open_bundles_.run(now);
    close_.run(now);
    for (const PeerIndex peer : path_client_.take_probes()) {
      if (sessions_[peer].state != Session::State::closed) keepalive_.probe(peer, now);
    }
    if (now >= paths_.next_deadline()) paths_.run_timers(now);
  }

  static Duration waited(const Arrival& arrival, Time now) { return now - std::min(arrival.at.value_or(now), now); }

  bool take_predicted(const Arrival& arrival, wire::Opened& opened, Time now) {
    // The short path knows a packet to be young by the time of the pass, which misses a suspension or a pause in it.
    const AgeClock& clock = sessions_.age_clock();
    if (clock.woke_within(sessions_.age_limit(), now) || clock.ahead_of(now) > kFarBehind) return false;
    return waited(arrival, now) <= kFarBehind && short_path_.receive(arrival, opened, now);
  }

  std::size_t read_arrivals(Time now) {
    const std::size_t count =
        carrier_.sort_in(arrivals_, provider_.receive(std::span(arrivals_).first(kArrivalsInSlice)), now);
    if (count != 0) sessions_.read_age_clock(now);
    return count;
  }

  /// Takes in the `count` arrivals that have been read, and reads more while that is worth it. `opened` is what the
  /// short path has opened of the first, if it has been tried.
  [[gnu::noinline, gnu::flatten]] void read_on(std::size_t count, wire::Opened opened, Time now) {
    const std::uint64_t most_packets = statistics_.packets_received + kPacketsWhenFarBehind;
    const std::uint64_t enough_bytes = statistics_.bytes_received + kBytesWorthAnswering;
    if (const Duration wait = count != 0 ? waited(arrivals_[0], now) : Duration{}; wait > liveness_.short_silence())
      liveness_.read_late(now - wait, now);
    for (; count != 0; count = read_arrivals(now)) {
      for (const Arrival& arrival : std::span(arrivals_).first(count)) {
        if (opened.count != 0 || !take_predicted(arrival, opened, now)) demultiplexer_.take(arrival, opened, now);
        opened = {};
      }
      // A lone arrival is likely to be all, and to be waited for.
      const bool enough = count == 1 || statistics_.bytes_received >= enough_bytes;
      if (statistics_.packets_received >= most_packets || (enough && waited(arrivals_[count - 1], now) <= kFarBehind))
        break;
    }
    note_unread(count != 0 ? waited(arrivals_[count - 1], now) : Duration{}, now);
    lane_input_.notice_bulk(now);
  }

  [[gnu::noinline]] bool receive_on_lanes(Time now) {
    const std::size_t letters = carrier_.sort_in(arrivals_, 0, now);
    if (letters != 0) sessions_.read_age_clock(now);
    for (const Arrival& letter : std::span(arrivals_).first(letters)) demultiplexer_.take(letter, {}, now);
    std::optional<Duration> last_wait = lane_input_.receive(now);
    if (last_wait) {
      carrier_.note_busy();
    } else if (letters != 0) {
      last_wait = waited(arrivals_[letters - 1], now);
    }
    more_may_have_arrived_ = last_wait.has_value();
    timer_slack_ = kTimerSlack;
    note_unread(last_wait.value_or(Duration::zero()), now);
    if (!last_wait && ready_list_.empty()) read_lag_.caught_up();
    return last_wait.has_value();
  }

  void note_unread(Duration span, Time now) {
    liveness_.set_unread(span);
    link_client_.note_read_until(now - span);
  }

  /// Ends the sessions that were aborted, and starts those that are wanted.
  [[gnu::noinline]] void start_and_end(Time now) {
    teardown_.reap_aborted(now);
    link_client_.send_unsent(now);
    starter_.run(kArrivalsInSlice, now);
    if (hellos_.has_unsent()) hellos_.send_unsent(kArrivalsInSlice, now);
  }

  DatagramProvider& provider_;
  TransportClient& client_;
  PeerTable& peers_;
  Statistics& statistics_;
  const Options options_;
  const Tracer tracer_{options_.observer};
  Random jitter_{seed()};

  // Each mechanism refers only to those above it. First come the ones that hold state and call no other.
  PacketProtection protection_{options_.settings.encrypt, options_.job_key, options_.incarnation};
  NetworkEstimates network_{PacketClock(statistics_)};
  lanes::Crew no_workers_;
  lanes::Crew& crew_ = options_.crew != nullptr ? *options_.crew : no_workers_;
  lanes::SharedCopies copies_{crew_};
  LaneOutput lane_output_{provider_, crew_, options_.least_lane_bytes, options_.least_lane_peers, statistics_};
  PacketBuilder packet_builder_{provider_, statistics_, &lane_output_};
  SentRecords records_{client_, lane_output_};
  Sessions sessions_{options_, provider_.address(), packet_builder_.limits().packet_bytes, peers_};
  Liveness liveness_{options_.settings.peer_timeout, jitter_.next(),
                     [this](PeerIndex peer, Time now) { return word_of(peer, now); }};
  const link::MachineState::Pointer machine_ = link::MachineState::open(options_.machine_memory);
  ProbePacer pacer_{peers_, network_, *machine_, options_.job_size, options_.settings.peer_timeout};
  ReadLag read_lag_{options_.settings.peer_timeout};
  CongestionControl congestion_{packet_builder_.limits().packet_bytes, most_in_flight(packet_builder_.limits())};
  const std::size_t packet_payload_ = packet_builder_.limits().packet_bytes - protection_.overhead_bytes();
  GrantPacer grant_pacer_{machine_->grant_clocks, packet_payload_};
  GrantScheduler grants_{congestion_.cwnd(), packet_payload_, &grant_pacer_,
                         [&handler = client_.record_handler()](PeerIndex peer) { return handler.intake(peer); }};
  ReadyList ready_list_;
  PagePool pages_{options_.settings.reorder_bytes};

  PathClient path_client_{sessions_,       liveness_,   pacer_,  network_,           read_lag_,
                          packet_builder_, ready_list_, tracer_, options_.on_reroute};
  paths::Paths paths_{path_client_, statistics_, options_.job_key, path_options()};
  MtuCache mtu_cache_{provider_, paths_.notes(), packet_builder_.limits().packet_bytes};
  ActiveSessions active_sessions_{sessions_,   liveness_, protection_, network_,   jitter_,
                                  ready_list_, grants_,   pages_,      mtu_cache_, options_.most_waiters};
  LinkClient link_client_{options_, provider_, packet_builder_, paths_, pacer_, network_, statistics_};
  link::MachineLink link_{*machine_, link_client_, link_client_.link_options()};
  ProofOfLife proof_of_life_{liveness_, paths_, link_, pacer_};
  Carrier carrier_{options_, sessions_, machine_->roster, packet_builder_, statistics_};

  // Sending.
  Bundler bundler_{options_, carrier_, paths_, packet_builder_, statistics_};
  HelloSender hellos_{sessions_, proof_of_life_, pacer_, packet_builder_, paths_, options_.job_key};
  Transmitter transmitter_{client_, sessions_,      records_, packet_builder_, protection_,
                           paths_,  proof_of_life_, grants_,  statistics_,     tracer_};
  ShortPath short_path_{client_.record_handler(), sessions_,   active_sessions_, network_, pacer_,     records_,
                        packet_builder_,          protection_, paths_,           grants_,  statistics_};
  FanIn fan_in_{options_, sessions_, active_sessions_, liveness_,    network_,    pacer_,
                paths_,   carrier_,  bundler_,         transmitter_, ready_list_, statistics_};
  TxScheduler tx_scheduler_{client_, ready_list_,     active_sessions_, transmitter_, short_path_, bundler_, fan_in_,
                            grants_, packet_builder_, lane_output_,     network_,     statistics_, tracer_};

  // The life of a session.
  ResetRepeater resets_{sessions_, link_, hellos_};
  Teardown teardown_{client_, sessions_, active_sessions_, transmitter_, hellos_,
                     resets_, records_,  pacer_,           paths_,       statistics_};
  Handshake handshake_{options_,  client_,        peers_,   sessions_, active_sessions_, hellos_,     teardown_,
                       liveness_, proof_of_life_, network_, jitter_,   paths_,           ready_list_, statistics_};
  ExitProofs exit_proofs_{options_, client_, sessions_, liveness_, link_, packet_builder_, statistics_};
  Keepalive keepalive_{client_,        sessions_, active_sessions_, liveness_,    link_,   pacer_,      network_,
                       proof_of_life_, paths_,    hellos_,          exit_proofs_, grants_, ready_list_, statistics_};
  GracefulClose close_{client_, sessions_, active_sessions_, keepalive_, transmitter_, packet_builder_, jitter_};
  SessionStarter starter_{client_, sessions_, active_sessions_, handshake_,
                          close_,  liveness_, ready_list_,      statistics_};
  BlackHoles black_holes_{mtu_cache_, sessions_, liveness_, statistics_, tracer_};
  SessionTimers session_timers_{active_sessions_, handshake_,     close_,   black_holes_, liveness_,
                                pacer_,           proof_of_life_, network_, jitter_,      grants_,
                                ready_list_,      statistics_,    tracer_};

  // Receiving.
  CongestionMonitor congestion_monitor_{
      congestion_,     grant_pacer_, *machine_, most_in_flight(packet_builder_.limits()), network_, read_lag_,
      pacer_.queues(), statistics_,  tracer_};
  PacketInput packet_input_{client_,  sessions_,      active_sessions_, protection_, pages_,
                            records_, proof_of_life_, hellos_,          paths_,      congestion_monitor_,
                            grants_,  network_,       ready_list_,      statistics_, tracer_};
  OpenBundles open_bundles_{sessions_, network_, ready_list_};
  Demultiplexer demultiplexer_{sessions_,    active_sessions_, packet_input_, open_bundles_, handshake_,
                               exit_proofs_, paths_,           network_,      read_lag_,     link_,
                               link_client_, statistics_,      tracer_};
  LaneInput lane_input_{provider_,     crew_,    copies_,        sessions_,  network_,
                        packet_input_, carrier_, demultiplexer_, statistics_};

  std::array<Arrival, kArrivalsInSlice + Carrier::kMostLetters> arrivals_;
  bool more_may_have_arrived_ = false;
  /// How long the next `transmit` lets a due timer wait, because its ACK may be among the packets still unread.
  Duration timer_slack_{};
};

}  // namespace

std::unique_ptr<Transport> make_transport(DatagramProvider& provider, TransportClient& client, PeerTable& peers,
                                          Statistics& statistics, const Options& options) {
  return std::make_unique<ReliableTransport>(provider, client, peers, statistics, options);
}

}  // namespace sennit::reliable
