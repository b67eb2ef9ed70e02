// Any bytes at all as a heartbeat, and then any heartbeat at all, as a holder of the key could sign it, into the link.
#include "harness/target.hpp"
#include "link/machine_link.hpp"
#include "wire/cursor.hpp"

namespace sennit::fuzz {
namespace {

using wire::Heartbeat;

const Secret kKey = Secret::from_text("key");
const Address kOwn = Address::ipv4(0x0a000000, 1);
constexpr std::size_t kProcessesInPacket = 4;

struct Client final : link::MachineLink::Client {
  void send(const Heartbeat& heartbeat, const Address& to, bool /*is_overdue*/, Time /*now*/) override {
    require(heartbeat.processes.size() <= kProcessesInPacket, "a heartbeat fits its packet");
    require(wire::verify_heartbeat(wire::sign(heartbeat, to, kKey, 0), to, kKey) == heartbeat,
            "a heartbeat reads as it was written");
    stamp = heartbeat.stamp;
  }
  bool has_been_behind() override { return false; }
  Time read_until() const override { return now - std::chrono::seconds(1); }
  Duration min_round_trip() const override { return std::chrono::microseconds(50); }
  std::size_t job_size() const override { return 2; }

  std::uint64_t stamp = 0;
  Time now;
};

Address any_address(Input& input) {
  const unsigned host = input.below(3);
  return Address::ipv4(0x0a000000 + host, static_cast<std::uint16_t>(input.below(4)));
}

Heartbeat forge(Input& input, std::uint64_t our_stamp) {
  Heartbeat heartbeat{.purpose = Heartbeat::Purpose(input.below(8)),
                      .machine = input.below(2),
                      .from = any_address(input),
                      .stamp = input.number(),
                      .echo = our_stamp - input.number(),
                      .held_ms = static_cast<std::uint32_t>(input.number()),
                      .machines = static_cast<std::uint16_t>(input.number()),
                      .age_unit_ms = static_cast<std::uint32_t>(input.number())};
  for (unsigned left = input.below(4); left != 0; --left) {
    heartbeat.processes.push_back(
        {any_address(input).port, input.get(), static_cast<std::uint8_t>(input.below(128)), input.flag()});
  }
  return heartbeat;
}

}  // namespace

void attack(Input input) {
  const ConstBytes noise = input.bytes(input.get());
  if (Data packet(noise.begin(), noise.end()); packet.size() >= wire::kPrefixBytes) {
    wire::add_checksum(packet);
    require(!wire::verify_heartbeat(packet, kOwn, kKey), "nothing is taken without the key");
  }

  const link::MachineState::Pointer state = link::MachineState::open({});
  Client client;
  link::MachineLink link(*state, client, {kOwn, 1, std::chrono::milliseconds(8500), kProcessesInPacket});
  for (Time now(std::chrono::hours(1)); !input.empty(); now += std::chrono::milliseconds(16) * input.get()) {
    client.now = now;
    const Address peer = any_address(input);
    require(link.watch(peer, input.flag(), now) < now + std::chrono::seconds(4), "nothing puts the next question off");
    const auto heartbeat = wire::verify_heartbeat(wire::sign(forge(input, client.stamp), kOwn, kKey, 0), kOwn, kKey);
    if (heartbeat) link.take(*heartbeat, now, now);
    link.run(now);
    const auto report = link.report_on(peer, 0, now + std::chrono::hours(1));
    require(!report || report->alive_at <= now, "nobody is vouched for in advance");
  }
}

}  // namespace sennit::fuzz
