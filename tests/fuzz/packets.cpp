// A peer that holds the key: it forges records, packets, hellos, envelopes and exit notices, and gives each a valid
// checksum or signature.
#include "harness/conversation.hpp"
#include "harness/target.hpp"
#include "wire/cursor.hpp"
#include "wire/envelope.hpp"
#include "wire/exit_notice.hpp"
#include "wire/hello.hpp"
#include "wire/session_packet.hpp"

namespace sennit::fuzz {
namespace {

constexpr std::byte kFillerFlag{0x80};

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
  const unsigned choice = input.get();
  header.is_filler = choice % 2 == 1;
  ack.padded_answer = choice >= 192;
  packet.resize(wire::Header::kBytes + ack.size_bytes() + (ack.padded_answer ? 0 : choice));
  if (ack.padded_answer) {
    const ConstBytes roll_call = input.bytes(choice % 32);
    packet.insert(packet.end(), {std::byte(roll_call.size()), std::byte{0}});
    packet.insert(packet.end(), roll_call.begin(), roll_call.end());
  }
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
  const std::size_t choice = input.get(), which = choice % wire.size();
  Data& packet = input.flag() ? wire.emplace_back(Data(wire[which])) : wire[which];
  if (choice >= 224 && wire::kind_of(packet) == wire::Kind::session) {
    packet[wire::kPrefixBytes - 1] |= kFillerFlag;
  } else if (deed == 0) {
    garble(packet, input);
  } else if (wire::kind_of(packet) == wire::Kind::hello) {
    forge_hello(packet, input);
  } else {
    forge_control(packet, input);
  }
  wire::add_checksum(packet);
}

/// Puts the last packet that `side` has sent, or any bytes, in an envelope that either side will open.
void forge_envelope(Conversation& talk, unsigned side, Input& input) {
  static const wire::EnvelopeKey key(Conversation::key());
  const unsigned choice = input.get(), receiver = choice % 2;
  const wire::Timestamp now = wire::timestamp_of(talk.now());
  const wire::Envelope envelope{.purpose = wire::Envelope::Purpose(choice / 2 % 4),
                                .step = wire::Envelope::Step(input.below(8)),
                                .flow = static_cast<std::uint8_t>(input.below(16)),
                                .reply_flow = static_cast<std::uint8_t>(choice / 16),
                                .source = address_of(side),
                                .via = address_of(input.below(Conversation::kNamedSides + 1), input.below(2)),
                                .timestamp = now,
                                .echo = now - input.number()};
  const bool wraps = choice / 8 % 2 == 0 && !talk[side].sent.empty();
  const ConstBytes body = wraps ? wire::without_envelope(talk[side].sent.back()) : input.bytes(input.get());
  const auto sealed = key.seal(envelope, address_of(receiver), envelope.carries_packet() ? ConstBytes{} : body);
  Data packet(sealed.begin(), sealed.end());
  packet.insert(packet.end(), body.begin(), body.end());
  if (envelope.purpose == wire::Envelope::Purpose::forward) key.bind_packet(packet);
  talk[receiver].slot.deliver(envelope.via, std::move(packet));
}

/// The peer's machine returns the last packet that `side` has sent, or its witness answers it, truthfully or not.
void deny_peer(Conversation& talk, unsigned side, Input& input) {
  if (talk[side].sent.empty()) return;
  const Data& packet = talk[side].sent.back();
  const Address peer = address_of(1 - side);
  if (input.flag()) return talk[side].slot.deliver(peer, packet, /*bounced=*/true);
  const wire::ExitNotice notice{.address = peer, .incarnation = input.below(6), .last_words = input.get()};
  if (const auto reply = wire::answer_for(notice, address_of(side), packet, Conversation::key())) {
    require(reply->packet.size() <= packet.size(), "a witness amplifies nothing");
    talk[side].slot.deliver(peer, reply->packet);
  }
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
    if (choice >= 234) {
      choice < 246 ? forge_envelope(talk, side, input) : deny_peer(talk, side, input);
    } else if (deed >= 5) {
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
