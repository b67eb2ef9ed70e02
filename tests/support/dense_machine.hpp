// One sender, and several receivers that share the memory of another machine. All are whole reliable transports, on
// virtual time, so that tests and fuzzers can see and tamper with bundles.
#pragma once

#include <deque>

#include "link/inboxes.hpp"
#include "link/machine_state.hpp"
#include "reliable/reliable_transport.hpp"
#include "sim/world/host_memory.hpp"
#include "support/virtual_network.hpp"
#include "wire/bundle.hpp"

namespace sennit::test {

struct Flight {
  std::size_t from = 0, to = 0;
  Mailbox::Packet bytes;
};

class DenseMachine final : public VirtualNetwork<Flight> {
 public:
  static constexpr Duration kDelay = std::chrono::microseconds(20);

  /// Each byte of a stream is the low byte of its offset.
  class Member final : public Mailbox, TransportClient {
   public:
    Member(DenseMachine& network, std::size_t number, const Settings& settings, sim::HostMemory& host)
        : Mailbox({address_of(number)}, {.burst_packets = 44, .receive_bytes = 1 << 20},
                  [&network, number](const Burst& burst, Packet packet) {
                    Flight flight{number, burst.to.port - std::size_t{kFirstPort}, std::move(packet)};
                    if (network.passes(flight)) network.inject(flight);
                  }),
          transport(reliable::make_transport(*this, *this, peers_, statistics,
                                             {.settings = settings,
                                              .job_key = key(),
                                              .incarnation = mix(number + 1),
                                              .machine_memory = host.machine_state(0),
                                              .open_inboxes = [&host] { return host.open_inboxes(0); },
                                              .fan_in = {.ungranted_bytes = 32 << 10}})) {}
    ~Member() override { transport.reset(); }

    void send_to(std::size_t other, std::uint64_t bytes) {
      const PeerIndex peer = peers_.intern(address_of(other));
      streams_[peer].unsent += bytes;
      transport->request_send(peer);
    }
    void arrive(const Flight& flight, Time at) {
      deliver(address_of(flight.from), flight.bytes);
      arrival_times_.push_back(at);
    }
    std::size_t receive(std::span<Arrival> arrivals) override {
      const std::size_t count = Mailbox::receive(arrivals);
      for (Arrival& arrival : arrivals.first(count)) {
        arrival.at = arrival_times_.front();
        arrival_times_.pop_front();
      }
      return count;
    }
    std::size_t send(std::span<const Burst> bursts) override {
      if (is_jammed) return 0;
      sends += bursts.size();
      return Mailbox::send(bursts);
    }

   private:
    struct Stream {
      std::uint64_t unsent = 0, sent = 0, received = 0;
    };
    static constexpr std::size_t kLargestRecord = 20'000;

    Backlog backlog(PeerIndex peer) const override { return {streams_[peer].unsent, sends_delivery_acks}; }
    CallerState caller_state() const override { return {.receives = pending_receives}; }
    bool next_record(PeerIndex peer, std::size_t room, OutRecord& record) override {
      static const Packet pattern = [] {
        Packet bytes(kLargestRecord + 256);
        for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<std::byte>(at);
        return bytes;
      }();
      Stream& stream = streams_[peer];
      const std::size_t size = std::min<std::uint64_t>({room, stream.unsent, kLargestRecord});
      if (size == 0) return false;
      record.header[0] = std::byte{1};
      record.header_size = record.loan = 1;
      record.payload = ConstBytes(pattern).subspan(stream.sent % 256, size);
      stream.sent += size;
      stream.unsent -= size;
      return true;
    }
    void released(std::uint64_t /*loan*/) override {}
    void record_arrived(PeerIndex peer, ConstBytes /*header*/, std::size_t /*size*/, ConstBytes first) override {
      check(peer, first);
    }
    Landing landing(PeerIndex /*peer*/) override { return {landing_.data(), landing_.size()}; }
    void landed(PeerIndex peer, std::size_t size) override { check(peer, std::span(landing_).first(size)); }
    bool waiting_on(PeerIndex peer) const override { return streams_[peer].unsent != 0; }
    void session_opened(PeerIndex /*peer*/, bool /*new_incarnation*/) override {}
    void session_ended(PeerIndex peer, Errc /*reason*/) override { streams_.erase(peer); }
    void check(PeerIndex peer, ConstBytes bytes) {
      for (const std::byte each : bytes) wrong += each != static_cast<std::byte>(streams_[peer].received++) ? 1 : 0;
      received += bytes.size();
    }

    PeerTable peers_;
    std::deque<Time> arrival_times_;
    mutable std::map<PeerIndex, Stream> streams_;
    std::array<std::byte, 3000> landing_{};

   public:
    Statistics statistics;
    std::uint64_t sends = 0, received = 0, wrong = 0;
    Time away_until{};                 ///< Until then it does nothing, as if it computed or were paused.
    bool sleeps = false;               ///< Whether it prepares to sleep after each pass. It is polled all the same.
    bool is_jammed = false;            ///< Whether its provider takes nothing.
    bool sends_delivery_acks = false;  ///< Whether its bytes pass for those.
    std::uint32_t pending_receives = 0;
    std::unique_ptr<Transport> transport;
  };

  static Secret key() { return Secret::from_text("key"); }
  static Address address_of(std::size_t number) {
    return Address::ipv4(number == 0 ? 0x0a000001 : 0x0a000002, static_cast<std::uint16_t>(kFirstPort + number));
  }

  /// Member 0 is the sender. The receivers from `first_apart` on have the same IP address, but other memory.
  explicit DenseMachine(std::size_t receivers, const Settings& settings = {.encrypt = false},
                        std::size_t first_apart = 1000) {
    for (std::size_t number = 0; number <= receivers; ++number)
      members_.emplace_back(*this, number, settings, hosts_[number == 0 ? 0 : number < first_apart ? 1 : 2]);
  }

  Member& operator[](std::size_t number) { return members_[number]; }
  std::size_t receivers() const { return members_.size() - 1; }
  link::Inboxes& inboxes() { return *link::Inboxes::in(hosts_[1].open_inboxes(0)); }
  std::uint64_t total(std::uint64_t Statistics::* counter) const {
    std::uint64_t sum = 0;
    for (const Member& member : members_) sum += member.statistics.*counter;
    return sum;
  }
  void inject(const Flight& flight) { launch(kDelay, flight); }

  /// Runs until the condition holds or the time is up. Returns the condition.
  bool run(Duration most, const std::function<bool()>& done = [] { return false; }) {
    return run_until(
        done, most, [this] { return work(); },
        [this](const Flight& flight) {
          if (flight.to < members_.size()) members_[flight.to].arrive(flight, now);
        });
  }

  /// Sends so many bytes to every receiver. Returns whether all but the `excused` one have had them in time.
  bool scatter(std::uint64_t bytes, Duration most = std::chrono::seconds(1), std::size_t excused = 0) {
    scattered_ += bytes;
    for (std::size_t number = 1; number < members_.size(); ++number) members_[0].send_to(number, bytes);
    return run(most, [&] {
      for (std::size_t number = 1; number < members_.size(); ++number) {
        const Member& member = members_[number];
        if (number != excused && (member.received < scattered_ || member.wrong != 0)) return false;
      }
      return true;
    });
  }
  /// Opens the sessions, and lets the sender learn of the inboxes and get some credit.
  bool warm_up() { return scatter(30'000) && settle() && scatter(100) && settle(); }
  /// Lets all delayed ACKs arrive.
  bool settle() { return !run(2 * wire::kMaxAckDelay); }

  /// Says whether a packet gets through, and may alter it.
  std::function<bool(Flight&)> passes = [](Flight&) { return true; };

 private:
  static constexpr std::uint16_t kFirstPort = 7000;

  Time work() {
    Time next = kNever;
    for (bool busy = true; std::exchange(busy, false);) {
      next = kNever;
      for (Member& member : members_) {
        if (now < member.away_until) {
          next = std::min(next, member.away_until);
          continue;
        }
        while (member.transport->receive(now)) busy = true;
        // One that holds ACKs back wants further turns until time has passed.
        for (int turns = 0; turns < 64 && member.transport->transmit(now, Moment::waiting); ++turns) continue;
        if (member.sleeps && !member.transport->prepare_to_sleep()) busy = true;
        next = std::min(next, member.transport->next_deadline());
      }
    }
    return next;
  }

  std::array<sim::HostMemory, 3> hosts_;
  std::deque<Member> members_;
  std::uint64_t scattered_ = 0;
};

}  // namespace sennit::test
