#include "wire/exit_notice.hpp"

#include <algorithm>

#include "wire/cursor.hpp"
#include "wire/envelope.hpp"

namespace sennit::wire {
namespace {

constexpr unsigned kClosedFlag = 0x10;
constexpr std::size_t kNoticeSignatureBytes = 14;
constexpr std::size_t kNoticeSignedEnd = ExitNotice::kBytes - kNoticeSignatureBytes;

Digest signature_of_notice(ConstBytes packet, const Secret& job_key) {
  return job_key.sign("sennit exit notice",
                      {bytes_of(kWireVersion), packet.subspan(kChecksumBytes, kNoticeSignedEnd - kChecksumBytes)});
}

/// Whether a packet of this kind is itself an answer. None is answered, or two witnesses could answer each other for
/// ever.
bool is_answer(Kind kind) {
  return kind == Kind::exit_notice || kind == Kind::stateless_reset || kind == Kind::auth_reject;
}

static_assert(ExitNotice::kBytes <= Envelope::kBytes);

}  // namespace

ExitNotice::Packet sign(const ExitNotice& notice, const Secret& job_key) {
  ExitNotice::Packet packet{};
  Writer(&packet[kChecksumBytes])
      .put<8>(notice.echo)
      .put<1>(unsigned(Kind::exit_notice) | (notice.closed ? kClosedFlag : 0))
      .put(notice.address)
      .put<8>(notice.incarnation)
      .put<8>(notice.last_words);
  std::copy_n(signature_of_notice(packet, job_key).begin(), kNoticeSignatureBytes, &packet[kNoticeSignedEnd]);
  add_checksum(packet);
  return packet;
}

std::optional<ExitNotice> verify_exit_notice(ConstBytes packet, const Secret& job_key) {
  if (packet.size() != ExitNotice::kBytes) return std::nullopt;
  const Digest expected = signature_of_notice(packet, job_key);
  if (!same_signature(packet.subspan(kNoticeSignedEnd), std::span(expected).first(kNoticeSignatureBytes)))
    return std::nullopt;
  Reader reader(&packet[kPrefixBytes]);
  const bool closed = (std::to_integer<unsigned>(packet[kPrefixBytes - 1]) & kClosedFlag) != 0;
  return ExitNotice{reader.get_address(), reader.get<8>(), reader.get<8>(), id_of(packet), closed};
}

ExitNotice::Packet make_exit_query(std::uint64_t challenge, std::uint16_t own_port) {
  ExitNotice::Packet packet{};
  Writer(&packet[kChecksumBytes]).put<8>(challenge).put<1>(unsigned(Kind::exit_query)).put<2>(own_port);
  add_checksum(packet);
  return packet;
}

std::optional<WitnessReply> answer_for(ExitNotice notice, const Address& from, ConstBytes packet, const Secret& job_key,
                                       bool at_own_address) {
  if (packet.size() < kPrefixBytes || is_answer(kind_of(packet))) return std::nullopt;
  // A query, or a packet in an envelope, may have left from a port that receives nothing.
  Address to{from.ip, claimed_source(packet).value_or(from).port};
  if (is_about_exit(packet)) to.port = static_cast<std::uint16_t>(Reader(&packet[kPrefixBytes]).get<2>());
  if (const std::optional<Address> relay = claimed_relay(packet)) to.port = relay->port;
  if (at_own_address) notice.echo = id_of(packet);
  const auto reply = [&](const auto& bytes) { return WitnessReply{to, {bytes.begin(), bytes.end()}}; };
  if (packet.size() >= ExitNotice::kBytes) return reply(sign(notice, job_key));
  if (at_own_address && kind_of(packet) == Kind::session)
    return reply(make_rejection(Kind::stateless_reset, notice.echo));
  return std::nullopt;
}

}  // namespace sennit::wire
