// Somebody on the path of an encrypted session, without the key: it records, alters, replays, reflects and rebuffs.
// Whatever it does, what is received is what was sent, and the session stands.
#include "harness/conversation.hpp"
#include "harness/target.hpp"
#include "wire/packet.hpp"

namespace sennit::fuzz {
namespace {

Data forge_from(Data packet, Input& input) {
  const unsigned deed = input.below(4);
  if (deed == 0) return packet;
  if (deed == 1) {
    packet[input.get() % packet.size()] ^= input.get<std::byte>();
  } else if (deed == 2) {
    packet.resize(wire::kPrefixBytes + input.get());
  } else {
    const auto reject = wire::make_rejection(wire::Kind(input.below(4)), wire::id_of(packet));
    packet.assign(reject.begin(), reject.end());
  }
  if (input.flag()) wire::add_checksum(packet);
  return packet;
}

}  // namespace

void attack(Input input) {
  Conversation talk(input, true, true);
  std::vector<Data> recorded;
  const auto record = [&](unsigned side) {
    recorded.insert(recorded.end(), talk[side].sent.begin(), talk[side].sent.end());
  };
  talk[0].application.messenger().send(kPeer, 0, {}, {}, messaging::Posting::inject).check();
  if (input.flag()) talk[1].transport->watch(kPeer);
  for (unsigned turn = 0; turn < 4; ++turn) {
    talk.step(turn % 2, Moment::waiting);
    record(turn % 2);
    talk.carry(turn % 2);
  }
  while (!input.empty()) {
    const unsigned choice = input.get(), side = choice % 2, deed = choice / 2 % (Conversation::kHonestDeeds + 4);
    if (deed >= 4) {
      talk.act(deed - 4, side, input);
    } else if (deed == 3) {
      record(side);
    } else if (deed == 2) {
      talk.wait(std::chrono::milliseconds(60));  // Long enough for a link to be taken back.
      talk.run(2);
    } else {
      const Data& packet = recorded[input.get() % recorded.size()];
      talk[side].slot.deliver(address_of(1 - side), forge_from(packet, input));
    }
  }
  talk.run(3);
  for (const unsigned side : {0, 1}) {
    require(talk[side].application.sessions_ended() == 0, "no session is reset without the key");
    require(talk[side].peers.size() == 1, "no peer is made up without the key");
  }
}

}  // namespace sennit::fuzz
