// A peer that holds the key: it forges records, packets and hellos, and gives each a valid checksum or signature.
#include "harness/conversation.hpp"
#include "harness/target.hpp"
#include "wire/cursor.hpp"
#include "wire/hello.hpp"
#include "wire/session_packet.hpp"

namespace sennit::fuzz {
namespace {

void garble(Data& packet, Input& input) {
  const std::size_t at = wire::kPrefixBytes - 1 + input.get();
  if (at < packet.size() && input.flag()) {
    packet[at] ^= input.get<std::byte>();
  } else if (at + sizeof(std::uint64_t) <= packet.size()) {
    store(&packet[at], load<std::uint64_t>(&packet[at]) + input.number());
  } else {
    packet.resize(at + 1);
  }
}

/// Keeps the header of a true packet, and says anything at all after it.
void forge_control(Data& packet, Input& input) {
  std::vector<wire::Range> ranges;
  wire::SessionPacket parsed;
  if (!wire::parse(packet, {}, ranges, parsed)) return;
  wire::Header& header = parsed.header;
  wire::AckFrame& ack = parsed.ack;
  header.has_ack = true;
  header.offset += input.number();
  header.timestamp += input.number();
  ack.ack_request = wire::AckRequest(input.below(5));
  ack.cumulative_ack += input.number();
  ack.limit = ack.cumulative_ack + input.number();
  ack.echo = ack.echo.value_or(0) + input.number();
  ack.sent = header.offset + input.number();
  ack.backlog = input.number();
  ranges.resize(input.below(4));
  for (wire::Offset end = ack.cumulative_ack; wire::Range & range : ranges) {
    range.begin = end + input.number();
    end = range.end = range.begin + input.number();
  }
  ack.sack_blocks = ranges;
  packet.resize(wire::Header::kBytes + ack.size_bytes() + input.get());
  wire::write_header(packet.data(), header);
  wire::write_ack(&packet[wire::Header::kBytes], ack, header.offset);
}

void forge_hello(Data& packet, Input& input) {
  auto hello = wire::verify(packet, Conversation::key());
  if (!hello) return;
  for (std::uint64_t* field : {&hello->nonce, &hello->next_nonce, &hello->incarnation, &hello->echo_timestamp}) {
    *field += input.number();
  }
  hello->from.port += input.below(2);
  hello->packet_bytes += input.number();
  hello->nothing_taken = input.flag();
  hello->introduction = input.flag();
  std::ranges::copy(wire::sign(*hello, Conversation::key()), packet.begin());
}

void tamper(std::vector<Data>& wire, unsigned deed, Input& input) {
  if (wire.empty()) return;
  const std::size_t which = input.get() % wire.size();
  Data& packet = input.flag() ? wire.emplace_back(Data(wire[which])) : wire[which];
  if (deed == 0) {
    garble(packet, input);
  } else if (wire::kind_of(packet) == wire::Kind::hello) {
    forge_hello(packet, input);
  } else {
    forge_control(packet, input);
  }
  wire::add_checksum(packet);
}

void interrupt(Conversation& talk, unsigned side, Input& input) {
  const unsigned choice = input.get();
  if (choice == 0) {
    talk.restart(side);
  } else if (choice == 1) {
    talk[side].application.messenger().begin_close();
  } else if (choice == 2) {
    talk[side].transport->begin_close();
  } else {
    talk.wait(choice * std::chrono::milliseconds(10));
  }
}

}  // namespace

void attack(Input input) {
  Conversation talk(input, false, false);
  while (!input.empty()) {
    const unsigned choice = input.get(), side = choice % 2, deed = choice / 2 % (Conversation::kHonestDeeds + 5);
    if (deed >= 5) {
      talk.act(deed - 5, side, input);
    } else if (deed == 4) {
      interrupt(talk, side, input);
    } else if (deed >= 2) {
      talk[side].application.forge(input);
    } else {
      tamper(talk[side].sent, deed, input);
    }
  }
  talk.run(3);
}

}  // namespace sennit::fuzz
