#include "reliable/reliable_transport.hpp"

#include <array>
#include <deque>
#include <utility>

#include "reliable/greeter.hpp"
#include "reliable/intake.hpp"
#include "reliable/sender.hpp"
#include "reliable/warden.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kArrivalsInSlice = 16;
// A timer that is due while packets keep coming waits this long for them, since its answer may be among them.
constexpr Duration kTimerCourtesy = std::chrono::milliseconds(1);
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
      : commons_(provider, client, peers, statistics, options) {}

  void request_send(PeerIndex peer) override {
    if (Link* link = commons_.sessions[peer].link) {
      commons_.agenda.look_at(*link);
      if (commons_.liveness.watching(peer)) return;
    }
    wanted_.push_back(peer);
  }

  void watch(PeerIndex peer) override {
    if (commons_.sessions[peer].state == Session::State::closed || !commons_.liveness.watching(peer)) {
      wanted_.push_back(peer);
    }
  }

  void abort(PeerIndex peer, Errc reason) override { links_.doom(peer, reason); }

  [[gnu::flatten]] bool receive(Time now) override {
    commons_.tempo.called(now, false);
    const Statistics& totals = commons_.statistics;
    const std::uint64_t most_packets = totals.packets_received + kPacketsWhenFarBehind;
    const std::uint64_t enough_bytes = totals.bytes_received + kBytesWorthAnswering;
    std::size_t count = read_some(now);
    more_may_have_arrived_ = count != 0;
    while (count != 0 && totals.packets_received < most_packets) {
      const bool far_behind = now - arrivals_[count - 1].at.value_or(now) > kFarBehind;
      // A lone arrival is likely to be all, and to be waited for.
      if (!far_behind && (count == 1 || totals.bytes_received >= enough_bytes)) break;
      count = read_some(now);
    }
    return more_may_have_arrived_;
  }

  [[gnu::flatten]] bool transmit(Time now, Moment moment) override {
    // While posting, the caller has not looked at what has arrived, so no answer can be called late.
    const bool arrivals_flowing = std::exchange(more_may_have_arrived_, false);
    const Duration courtesy = arrivals_flowing ? kTimerCourtesy : Duration::zero();
    if (moment != Moment::posting && now - courtesy >= warden_.next_deadline()) warden_.run_timers(now);
    warden_.end_doomed(now);
    take_up_deferred(now);
    if (!wanted_.empty()) take_up_wanted(now);
    greeter_.run(now);
    return sender_.run(now, moment, arrivals_flowing) || !wanted_.empty() || can_greet();
  }

  Time next_deadline() const override {
    if (!wanted_.empty() || can_greet()) return Time{};
    return std::min(warden_.next_deadline(), sender_.next_deadline());
  }

  int wait_descriptor() const override { return commons_.provider.wait_descriptor(); }
  bool prepare_to_sleep() override { return commons_.provider.prepare_to_sleep(); }

  void memory_registered(ConstBytes range) override { commons_.loans.register_memory(range); }
  void memory_deregistered(ConstBytes range) override {
    links_.for_each([&](Link& link) { link.out.stream.detach(range); });
    commons_.loans.deregister_memory(range);
  }

  void begin_close() override {
    greeter_.turn_away_newcomers();
    warden_.begin_close();
  }
  std::size_t lingering_peers() const override { return warden_.lingering_peers(); }

  PathState path_to(PeerIndex peer, Time now) const override {
    const Session* session = commons_.sessions.all().find(peer);
    if (session == nullptr || !session->usable()) return {session && session->state == Session::State::greeting};
    PathState path{.least_round_trip = session->gauge.least_round_trip()};
    if (const Link* link = session->link) {
      path.stuck_for = link->out.stuck_for(now);
      path.unacknowledged_bytes = link->out.sent() - link->out.stream.acknowledged();
      path.shrunk_to = link->packet_bytes < session->packet_bytes ? link->packet_bytes : 0;
      path.round_trip = link->out.round_trip().if_measured();
    }
    return path;
  }

  void measure(Gauges& gauges) const override {
    gauges.reorder_bytes = commons_.pages.lent_bytes();
    gauges.datagram_sessions = commons_.sessions.live();
    gauges.round_trip_us = commons_.weather.typical_round_trip.if_measured() / std::chrono::microseconds(1);
  }

 private:
  bool can_greet() const { return greeter_.has_waiting() && !sender_.jammed(); }

  std::size_t read_some(Time now) {
    const std::size_t count = commons_.provider.receive(arrivals_);
    for (const Arrival& arrival : std::span(arrivals_).first(count)) take(arrival, now);
    return count;
  }

  void take(const Arrival& arrival, Time now) {
    const Time arrived = std::min(arrival.at.value_or(now), now);
    const std::size_t packet_bytes = arrival.packet_bytes != 0 ? arrival.packet_bytes : arrival.bytes.size();
    commons_.statistics.bytes_received += arrival.bytes.size();
    if (arrival.bytes.size() > 2 * packet_bytes) commons_.tempo.saw_bulk(now);
    commons_.tempo.saw_backlog(now - arrived);
    std::optional<Intake> intake;
    std::uint64_t intake_id = 0;
    for (Bytes rest = arrival.bytes; !rest.empty();) {
      const Bytes packet = rest.first(std::min(packet_bytes, rest.size()));
      rest = rest.subspan(packet.size());
      ++commons_.statistics.packets_received;
      const bool in_session = packet.size() >= wire::kPrefixBytes && wire::kind_of(packet) == wire::Kind::session;
      if (intake && (!in_session || wire::id_of(packet) != intake_id)) {
        intake->finish();
        intake.reset();
      }
      if (!intake && in_session) {
        intake_id = wire::id_of(packet);
        const auto peer = commons_.sessions.addressed_by(intake_id);
        if (peer && !links_.admits(*peer, now)) {
          ++commons_.statistics.dropped_no_room;
          continue;
        }
        if (peer) intake.emplace(commons_, links_, *peer, range_storage_, arrived, now);
      }
      if (intake) {
        intake->take(packet);
      } else {
        greeter_.take(arrival.from, packet, now);
      }
    }
    if (intake) intake->finish();
  }

  void take_up_deferred(Time now) {
    for (; !deferred_.empty() && !links_.scarce(); deferred_.pop_front()) {
      if (commons_.sessions[deferred_.front()].usable()) commons_.agenda.look_at(links_.of(deferred_.front(), now));
    }
  }

  /// Notes from the client carry no time, so what they start is started here.
  [[gnu::noinline]] void take_up_wanted(Time now) {
    std::size_t taken = 0;
    for (; taken < wanted_.size() && taken < kArrivalsInSlice; ++taken) take_up(wanted_[taken], now);
    wanted_.erase(wanted_.begin(), wanted_.begin() + static_cast<std::ptrdiff_t>(taken));
  }

  void take_up(PeerIndex peer, Time now) {
    const Session& session = commons_.sessions[peer];
    const bool has_backlog = commons_.client.backlog(peer).bytes != 0;
    if (session.state == Session::State::closed) {
      if (!has_backlog && !commons_.client.waiting_on(peer)) return;
      if (warden_.closing()) return links_.doom(peer, Errc::closed);
      greeter_.begin_attempt(peer, now);
    }
    commons_.liveness.watch(peer, now);
    if (session.state == Session::State::greeting) {
      // The root of a gather only listens. Its thousands of greetings would cross its senders', and crowd out answers.
      if (session.link == nullptr && (has_backlog || !links_.many())) greeter_.repeat(links_.of(peer, now), now);
    } else if (has_backlog && session.link == nullptr && links_.scarce()) {
      ++commons_.statistics.sends_deferred;
      deferred_.push_back(peer);
    } else if (has_backlog) {
      commons_.agenda.look_at(links_.of(peer, now));
    }
  }

  Commons commons_;
  Links links_{commons_};
  Greeter greeter_{commons_, links_};
  Sender sender_{commons_, links_};
  Warden warden_{commons_, links_, greeter_};

  std::deque<PeerIndex> wanted_;
  /// Waiting for a link. If dead peers hold them all, the liveness probe lends one within a quiet period.
  std::deque<PeerIndex> deferred_;
  std::array<Arrival, kArrivalsInSlice> arrivals_;
  std::vector<wire::Range> range_storage_;
  bool more_may_have_arrived_ = false;
};

}  // namespace

std::unique_ptr<Transport> make_transport(DatagramProvider& provider, TransportClient& client, PeerTable& peers,
                                          Statistics& statistics, const Options& options) {
  return std::make_unique<ReliableTransport>(provider, client, peers, statistics, options);
}

}  // namespace sennit::reliable
