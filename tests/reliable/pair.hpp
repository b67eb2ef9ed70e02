// Two reliable transports joined by a wire that a test can tamper with, on virtual time. The simulator does this at
// scale and with messaging on top; these tests need to see single packets.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>

#include "base/random.hpp"
#include "reliable/reliable_transport.hpp"
#include "support/memory.hpp"
#include "support/virtual_network.hpp"

namespace sennit::reliable::testing {

using namespace std::chrono_literals;
using Packet = std::vector<std::byte>;

inline constexpr Time kStart{1h};  ///< Where the clock of a `Wire` begins.

/// One end: the provider below a transport, and a client above it that sends numbered bytes and checks what comes.
class Side final : public test::Mailbox, public TransportClient {
 public:
  Side(std::uint16_t port, std::string_view incarnation, std::string_view key = "key", bool encrypt = false,
       std::size_t packet_bytes = ProviderLimits{}.packet_bytes, std::size_t reorder_bytes = Settings{}.reorder_bytes,
       std::uint32_t phantom_peers = 0)
      : Mailbox({Address::ipv4(phantom_peers == 0 ? 0x7f000001 : 0x7f000002, port)},
                {.packet_bytes = packet_bytes, .burst_packets = 44, .receive_bytes = 1 << 20},
                [this](const Burst&, Packet packet) { outgoing.push_back(std::move(packet)); }),
        incarnation(Secret::from_text(incarnation).derive("")) {
    transport = make_transport(*this, *this, peers, statistics,
                               {.settings = {.encrypt = encrypt, .reorder_bytes = reorder_bytes},
                                .job_key = Secret::from_text(key),
                                .incarnation = this->incarnation,
                                .born = kStart,
                                .named_incarnation = [this](PeerIndex) { return named; },
                                .named_by = [this] { return named_by; },
                                .milestones = [this] { return &milestones; },
                                .is_replaced = [this](std::uint64_t other) { return other == replaced; },
                                .time_suspended = [this] { return suspended + set_forward; },
                                .time_reached = [this] { return reached; },
                                .first_offset = (std::uint64_t{1} << 48) - 5000,
                                .phantom_peers = phantom_peers});
  }

  void send_to(const Side& other, std::uint64_t bytes) {
    unsent += bytes;
    transport->request_send(peers.intern(other.address()));
  }

  std::size_t unfinished_sends() override { return device_stalled ? ~std::size_t{0} : 0; }
  std::unique_ptr<DatagramLane> open_lane(std::size_t /*number*/) override {
    return has_lanes ? std::make_unique<SendingLane>(*this) : nullptr;
  }
  std::size_t receive(std::span<Arrival> arrivals) override {
    if (incoming.empty()) return 0;
    const std::size_t packet_bytes = incoming.front().size();
    Packet merged;
    do {
      merged.insert(merged.end(), incoming.front().begin(), incoming.front().end());
      incoming.pop_front();
    } while (merges && !incoming.empty() && incoming.front().size() == packet_bytes);
    deliver(source, std::move(merged), std::exchange(next_bounced, false));
    const std::size_t count = Mailbox::receive(arrivals);
    if (merges) arrivals.front().packet_bytes = packet_bytes;
    return count;
  }

  Backlog backlog(PeerIndex /*peer*/) const override { return {unsent, false, reply_bytes}; }
  bool next_record(PeerIndex /*peer*/, std::size_t room, OutRecord& record) override {
    const std::size_t size = std::min<std::uint64_t>({room, unsent, kLargestRecord});
    if (size == 0) return false;
    record.header[0] = std::byte{1};
    record.header_size = 1;
    record.payload = test::stream_bytes(sent_, size);
    if (changes_payloads) {
      std::ranges::copy(record.payload, changing_.begin());
      record.payload = std::span(changing_).first(size);
      record.changing = true;
    }
    record.loan = ++loans_out + loans_back;
    sent_ += size;
    unsent -= size;
    return true;
  }
  void released(std::uint64_t /*loan*/) override { --loans_out, ++loans_back; }
  void record_arrived(PeerIndex /*peer*/, ConstBytes /*header*/, std::size_t /*size*/, ConstBytes first) override {
    check(first);
  }
  Landing landing(PeerIndex /*peer*/) override { return {landing_.data(), landing_.size()}; }
  void landed(PeerIndex /*peer*/, std::size_t size) override { check(std::span(landing_).first(size)); }
  bool waiting_on(PeerIndex /*peer*/) const override { return waiting || unsent != 0; }
  void session_opened(PeerIndex /*peer*/, bool new_incarnation) override { met_new_incarnation |= new_incarnation; }
  bool session_lapsed(PeerIndex /*peer*/, bool /*was_awaited*/) override {
    if (keeps_backlog_at_lapse) sent_ = received = 0;
    return keeps_backlog_at_lapse;
  }
  void session_ended(PeerIndex peer, Errc reason) override {
    if (std::exchange(aborts_next_session, false)) transport->abort(peer, Errc::protocol_error);
    endings.push_back(reason);
    unsent = sent_ = received = 0;
    waiting = false;
  }

  const std::uint64_t incarnation;
  std::uint64_t named = 0;  ///< The incarnation that it takes its peer to have, if any.
  Time named_by = kStart;
  Milestones milestones{1};
  std::uint64_t replaced = 0;  ///< An incarnation that it knows to have been replaced, if any.
  Duration suspended{};        ///< For how long its clock has stood still. It is behind the wire's by that much.
  Duration set_forward{};      ///< How far its wall clock has been set forward, which looks the same to it.
  Time reached{};              ///< What its clock shows once it has read its packets, if that is later than the wire's.
  PeerTable peers;
  Statistics statistics;
  std::unique_ptr<Transport> transport;
  Address source;
  std::deque<Packet> incoming, outgoing;
  std::uint64_t unsent = 0, received = 0, loans_out = 0, loans_back = 0;
  std::vector<Errc> endings;
  std::uint32_t reply_bytes = 0;  ///< What it says that its bytes will draw.
  bool waiting = false;
  bool next_bounced = false;  ///< The next packet that comes in is one of ours, returned by ICMP.
  bool merges = false;        ///< Whether packets of one size that come together are one arrival.
  bool paused = false;        ///< Whether a `Wire` only queues its packets.
  bool device_stalled = false;
  bool has_lanes = false;            ///< Whether it can send by lanes. It cannot receive by them.
  bool lanes_refuse = false;         ///< Whether a lane refuses the next burst, once.
  bool aborts_next_session = false;  ///< Whether it will call `abort` from within `session_ended`, once.
  bool keeps_backlog_at_lapse = false;
  bool met_new_incarnation = false;
  bool changes_payloads = false;  ///< Whether each payload overwrites the one before it.
  bool checks_bytes = true;       ///< It can check the stream of one sender only.

 private:
  static constexpr std::size_t kLargestRecord = 20000;

  struct SendingLane final : DatagramLane {
    explicit SendingLane(Side& side) : side(side) {}
    bool send(const Burst& burst) override {
      return !std::exchange(side.lanes_refuse, false) && side.send({&burst, 1}) == 1;
    }
    bool receive(Bytes /*space*/, Arrival& /*arrival*/) override { return false; }

    Side& side;
  };

  void check(ConstBytes bytes) {
    EXPECT_TRUE(!checks_bytes || std::ranges::equal(bytes, test::stream_bytes(received, bytes.size())));
    received += bytes.size();
  }

  std::array<std::byte, 3000> landing_{};
  std::array<std::byte, kLargestRecord> changing_{};
  std::uint64_t sent_ = 0;
};

class Wire : public test::VirtualNetwork<std::pair<Address, Packet>> {
 public:
  /// Returns the packet's delay, or nothing to drop it.
  std::function<std::optional<Duration>(const Side& from, Packet&)> state = [](const Side&, Packet&) { return 20us; };
  /// How often the next packet arrives, if it does.
  std::function<int()> copies = [] { return 1; };

  /// Runs both sides until the condition holds or the time is up. Returns the condition.
  bool run(Side& a, Side& b, Duration most, const std::function<bool()>& done = [] { return false; }) {
    const auto work = [&] {
      step(a, b);
      step(b, a);
      return std::min(deadline_of(a), deadline_of(b));
    };
    return run_until(done, most, work, [&](auto& flight) {
      (flight.first == a.address() ? a : b).incoming.push_back(std::move(flight.second));
    });
  }

 private:
  static Time deadline_of(const Side& side) {
    if (side.paused) return kNever;
    return std::min(side.transport->next_deadline(), kNever - side.suspended) + side.suspended;
  }

  void step(Side& side, const Side& other) {
    if (side.paused) return;
    side.source = other.address();
    while (side.transport->receive(now - side.suspended)) {
    }
    while (side.transport->transmit(now - side.suspended, Moment::waiting)) {
    }
    for (Packet& packet : std::exchange(side.outgoing, {})) {
      const auto delay = state(side, packet);
      for (int left = delay ? copies() : 0; left > 0; --left) launch(*delay, {other.address(), packet});
    }
  }
};

}  // namespace sennit::reliable::testing
