#include "bootstrap/messages.hpp"

#include <algorithm>

#include "base/byte_order.hpp"

namespace sennit::bootstrap {
namespace {

constexpr std::uint8_t kVersion = 1;

using Ip = decltype(Address::ip);

static_assert(sizeof(Member) == 28 && std::has_unique_object_representations_v<Member>, "sent as it lies in memory");

template <class... Fields>
void put(Message& out, const Fields&... fields) {
  std::size_t at = out.size();
  out.resize(at + (sizeof fields + ...));
  ((store(&out[at], fields), at += sizeof fields), ...);
}

/// Moves fields off the front of `in`, unless it is too short.
template <class... Fields>
bool take(ConstBytes& in, Fields&... fields) {
  if (in.size() < (sizeof fields + ...)) return false;
  ((fields = load<Fields>(in.data()), in = in.subspan(sizeof fields)), ...);
  return true;
}

bool take_members(ConstBytes in, std::vector<Member>& members) {
  for (Member member; take(in, member);) members.push_back(member);
  return in.empty();
}

void put_body(Message& out, const Roster& roster) {
  put(out, roster.epoch, std::uint8_t{roster.pass_on});
  for (auto seat = roster.seats.begin(); seat != roster.seats.end();) {
    const Ip ip = seat->address.ip;
    const auto end = std::find_if(seat, roster.seats.end(), [&](const Seat& next) { return next.address.ip != ip; });
    put(out, ip, static_cast<std::uint32_t>(end - seat));
    for (; seat != end; ++seat) put(out, seat->address.port, seat->control_port);
  }
}

void put_body(Message& out, const Rejoined& rejoined) {
  put(out, rejoined.epoch);
  for (const Member& member : rejoined.members) put(out, member);
}

void put_body(Message& out, const Refusal& refusal) {
  put(out, refusal.code);
  for (const char letter : refusal.text.substr(0, Refusal::kMaxText)) put(out, letter);
}

std::optional<Answer> decode_roster(ConstBytes in) {
  Roster roster;
  std::uint8_t pass_on = 0;
  if (!take(in, roster.epoch, pass_on)) return std::nullopt;
  roster.pass_on = pass_on != 0;
  while (!in.empty()) {
    Seat seat;
    std::uint32_t count = 0;
    if (!take(in, seat.address.ip, count)) return std::nullopt;
    for (; count > 0; --count) {
      if (!take(in, seat.address.port, seat.control_port)) return std::nullopt;
      roster.seats.push_back(seat);
    }
  }
  return roster;
}

std::optional<Answer> decode_rejoined(ConstBytes in) {
  Rejoined rejoined;
  if (!take(in, rejoined.epoch) || !take_members(in, rejoined.members)) return std::nullopt;
  return rejoined;
}

std::optional<Answer> decode_refusal(ConstBytes in) {
  Errc code{};
  if (!take(in, code) || code > Errc::system || in.size() > Refusal::kMaxText) return std::nullopt;
  return Refusal{code, std::string(reinterpret_cast<const char*>(in.data()), in.size())};
}

}  // namespace

Message encode(const Request& request) {
  Message out;
  put(out, kVersion, request.kind, request.epoch);
  for (const Member& member : request.members) put(out, member);
  return out;
}

Message encode(const Answer& answer) {
  Message out;
  put(out, kVersion, static_cast<std::uint8_t>(answer.index()));
  std::visit([&](const auto& body) { put_body(out, body); }, answer);
  return out;
}

std::optional<Request> decode_request(ConstBytes bytes) {
  Request request;
  std::uint8_t version = 0;
  if (!take(bytes, version, request.kind, request.epoch) || version != kVersion) return std::nullopt;
  if (request.kind > Request::Kind::refresh || !take_members(bytes, request.members)) return std::nullopt;
  return request;
}

std::optional<Answer> decode_answer(ConstBytes bytes) {
  static constexpr std::array kDecoders{decode_roster, decode_rejoined, decode_refusal};  // in the variant's order
  std::uint8_t version = 0;
  std::uint8_t kind = 0;
  if (!take(bytes, version, kind) || version != kVersion || kind >= kDecoders.size()) return std::nullopt;
  return kDecoders[kind](bytes);
}

}  // namespace sennit::bootstrap
