#include "reliable/packet_protection.hpp"

namespace sennit::reliable {

PacketProtection::PacketProtection(bool encrypt, const Secret& job_key, std::uint64_t incarnation)
    : job_key_(encrypt ? std::optional(job_key) : std::nullopt), incarnation_(incarnation) {
  // The first key loads the cipher's library, which may crash if memory is short. That must not wait for a pass.
  if (encrypt) wire::AesGcm::make({});
}

PacketProtection::State PacketProtection::state_of(const Session& session, std::uint64_t replay_floor) const {
  // A session that is still connecting has no packets, and `restart` gives it its keys.
  if (!job_key_ || session.state != Session::State::open) return {};
  return {.out = {*job_key_, {session.nonce, session.peer_nonce, incarnation_, session.peer_incarnation}},
          .in = {*job_key_, {session.peer_nonce, session.nonce, session.peer_incarnation, incarnation_}},
          .next_sent = first_unused_number_,
          .received = wire::ReplayWindow(replay_floor)};
}

void PacketProtection::restart(Session& session, State* state) const {
  if (state == nullptr) return suspend(session, {});
  *state = state_of(session, 0);
}

std::uint64_t PacketProtection::take_numbers(std::size_t packets, State& state) {
  first_unused_number_ = std::max(first_unused_number_, state.next_sent + packets);
  return std::exchange(state.next_sent, state.next_sent + packets);
}

void PacketProtection::seal(Bytes to, std::size_t packet_bytes, const wire::Header& header, std::size_t frame_bytes,
                            SendStream& stream, State& state) {
  SENNIT_ASSERT(state.out.overhead_bytes() == overhead_bytes());
  const std::uint64_t number = take_numbers((to.size() + packet_bytes - 1) / packet_bytes, state);
  const auto next_piece = [&, offset = header.offset]() mutable {
    const ConstBytes piece = stream.piece_at(offset);
    offset += piece.size();
    return piece;
  };
  state.out.seal(to, packet_bytes, header, number, frame_bytes, next_piece);
}

}  // namespace sennit::reliable
