#include "job/bootstrap/messages.hpp"

#include <algorithm>

#include "base/byte_order.hpp"

namespace sennit::bootstrap {
namespace {

constexpr std::uint8_t kVersion = 6;

constexpr std::uint8_t kPassOn = 1, kHasMonitors = 2, kHasTeams = 4, kHasMachines = 8;  // An address table's flags.

static_assert(sizeof(Member) == 48 && std::has_unique_object_representations_v<Member>, "sent as it lies in memory");

template <class... Fields>
void put(Message& out, const Fields&... fields) {
  std::size_t at = out.size();
  out.resize(at + (sizeof fields + ...));
  ((store(&out[at], fields), at += sizeof fields), ...);
}

/// Reads the fields from the front of `in`, and advances it. Fails if it is too short.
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

void put_replaced(Message& out, const std::vector<std::uint64_t>& replaced) {
  put(out, static_cast<std::uint32_t>(replaced.size()));
  for (const std::uint64_t incarnation : replaced) put(out, incarnation);
}

bool take_replaced(ConstBytes& in, std::vector<std::uint64_t>& replaced) {
  std::uint32_t count = 0;
  if (!take(in, count)) return false;
  for (std::uint64_t incarnation = 0; count > 0 && take(in, incarnation); --count) replaced.push_back(incarnation);
  return count == 0;
}

void put_ips(Message& out, const std::vector<Ip>& ips) {
  put(out, static_cast<std::uint8_t>(ips.size()));
  for (const Ip& ip : ips) put(out, ip);
}

bool take_ips(ConstBytes& in, std::vector<Ip>& ips) {
  std::uint8_t count = 0;
  if (!take(in, count) || count > kMostAdapters) return false;
  ips.resize(count);
  return std::ranges::all_of(ips, [&](Ip& ip) { return take(in, ip); });
}

void put_adapters(Message& out, const MachineAdapters& machines) {
  put(out, static_cast<std::uint32_t>(machines.size()));
  for (const auto& [first, others] : machines) {
    put(out, first);
    put_ips(out, others);
  }
}

bool take_adapters(ConstBytes& in, MachineAdapters& machines) {
  std::uint32_t count = 0;
  if (!take(in, count)) return false;
  for (Ip first{}; count > 0 && take(in, first) && take_ips(in, machines[first]);) --count;
  return count == 0;
}

bool lists_monitors(const AddressTable& address_table) {
  return std::ranges::any_of(address_table.rank_addresses,
                             [](const RankAddress& rank_address) { return rank_address.monitor_port != 0; });
}

void put_body(Message& out, const AddressTable& address_table) {
  const bool has_monitors = lists_monitors(address_table);
  const bool has_teams = std::ranges::any_of(address_table.rank_addresses, &RankAddress::wide_port);
  const bool has_machines = std::ranges::any_of(address_table.rank_addresses, &RankAddress::machine);
  put(out, address_table.epoch, address_table.recoveries, address_table.job,
      std::uint8_t((address_table.pass_on ? kPassOn : 0) | (has_monitors ? kHasMonitors : 0) |
                   (has_teams ? kHasTeams : 0) | (has_machines ? kHasMachines : 0)));
  put_replaced(out, address_table.replaced);
  put_adapters(out, address_table.adapters);
  for (auto rank_address = address_table.rank_addresses.begin(); rank_address != address_table.rank_addresses.end();) {
    const Ip ip = rank_address->address.ip;
    const auto end = std::find_if(rank_address, address_table.rank_addresses.end(), [&](const RankAddress& next) {
      return next.address.ip != ip || next.machine != rank_address->machine;
    });
    put(out, ip, static_cast<std::uint32_t>(end - rank_address));
    if (has_machines) put(out, rank_address->machine);
    for (; rank_address != end; ++rank_address) {
      put(out, rank_address->address.port, rank_address->control_port, rank_address->joining_port,
          rank_address->incarnation);
      if (has_monitors) put(out, rank_address->monitor_port);
      if (has_teams) put(out, rank_address->wide_port);
    }
  }
}

void put_body(Message& out, const Rejoined& rejoined) {
  put(out, rejoined.epoch, rejoined.recoveries, rejoined.job, rejoined.question);
  put_replaced(out, rejoined.replaced);
  put_adapters(out, rejoined.adapters);
  for (const Member& member : rejoined.members) put(out, member);
}

void put_body(Message& out, const Refusal& refusal) {
  put(out, refusal.code, refusal.ending);
  for (const char letter : refusal.text.substr(0, Refusal::kMaxText)) put(out, letter);
}

void put_body(Message& out, const Notice& notice) {
  put(out, notice.reason);
  for (const Member& member : notice.members) put(out, member);
}

std::optional<Answer> decode_address_table(ConstBytes in) {
  AddressTable address_table;
  std::uint8_t flags = 0;
  if (!take(in, address_table.epoch, address_table.recoveries, address_table.job, flags)) return std::nullopt;
  if (!take_replaced(in, address_table.replaced) || !take_adapters(in, address_table.adapters)) return std::nullopt;
  address_table.pass_on = (flags & kPassOn) != 0;
  while (!in.empty()) {
    RankAddress rank_address;
    std::uint32_t count = 0;
    if (!take(in, rank_address.address.ip, count)) return std::nullopt;
    if ((flags & kHasMachines) != 0 && !take(in, rank_address.machine)) return std::nullopt;
    for (; count > 0; --count) {
      if (!take(in, rank_address.address.port, rank_address.control_port, rank_address.joining_port,
                rank_address.incarnation))
        return std::nullopt;
      if ((flags & kHasMonitors) != 0 && !take(in, rank_address.monitor_port)) return std::nullopt;
      if ((flags & kHasTeams) != 0 && !take(in, rank_address.wide_port)) return std::nullopt;
      address_table.rank_addresses.push_back(rank_address);
    }
  }
  return address_table;
}

std::optional<Answer> decode_rejoined(ConstBytes in) {
  Rejoined rejoined;
  if (!take(in, rejoined.epoch, rejoined.recoveries, rejoined.job, rejoined.question) ||
      !take_replaced(in, rejoined.replaced) || !take_adapters(in, rejoined.adapters) ||
      !take_members(in, rejoined.members))
    return std::nullopt;
  return rejoined;
}

std::optional<Answer> decode_refusal(ConstBytes in) {
  Errc code{};
  membership::Ending ending{};
  if (!take(in, code, ending) || !is_valid(ending) || code == Errc::ok || code > Errc::system ||
      in.size() > Refusal::kMaxText)
    return std::nullopt;
  std::string text(reinterpret_cast<const char*>(in.data()), in.size());
  std::ranges::replace_if(text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');  // It will be printed.
  return Refusal{code, std::move(text), ending};
}

std::optional<Answer> decode_notice(ConstBytes in) {
  Notice notice;
  if (!take(in, notice.reason) || notice.reason > Notice::Reason::abandoned) return std::nullopt;
  if (!take_members(in, notice.members) || notice.members.size() > Request::kMaxMembers) return std::nullopt;
  return notice;
}

}  // namespace

membership::Member to_member(Rank slot, const RankAddress& rank_address) {
  return {.slot = slot,
          .monitor = {rank_address.address.ip, rank_address.monitor_port},
          .application_port = rank_address.address.port,
          .collectives_port = rank_address.control_port,
          .wide_port = rank_address.wide_port,
          .machine = rank_address.machine,
          .incarnation = rank_address.incarnation};
}

JobId job_of(const std::vector<RankAddress>& rank_addresses) {
  std::vector<membership::Member> members;
  members.reserve(rank_addresses.size());
  for (const RankAddress& each : rank_addresses) members.push_back(to_member(static_cast<Rank>(members.size()), each));
  return membership::View::found(std::move(members)).job;
}

Message encode(const Request& request) {
  Message out;
  put(out, kVersion, request.kind, request.epoch, request.job, request.name, request.reply_to, request.shape);
  if (request.kind == Request::Kind::refresh) put(out, request.question);
  if (request.kind == Request::Kind::announce) put(out, request.ending);
  if (request.kind == Request::Kind::inquire) put(out, request.root);
  put_ips(out, request.adapters);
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
  if (!take(bytes, version, request.kind, request.epoch, request.job, request.name, request.reply_to, request.shape))
    return std::nullopt;
  if (request.kind == Request::Kind::refresh && !take(bytes, request.question)) return std::nullopt;
  if (request.kind == Request::Kind::inquire && !take(bytes, request.root)) return std::nullopt;
  if (request.kind == Request::Kind::announce && !(take(bytes, request.ending) && is_valid(request.ending)))
    return std::nullopt;
  if (version != kVersion || request.kind > Request::Kind::failed || !take_ips(bytes, request.adapters))
    return std::nullopt;
  if (!take_members(bytes, request.members) || request.members.size() > Request::kMaxMembers) return std::nullopt;
  return request;
}

std::optional<Answer> decode_answer(ConstBytes bytes) {
  static constexpr std::array kDecoders{decode_address_table, decode_rejoined, decode_refusal,
                                        decode_notice};  // in the variant's order
  std::uint8_t version = 0;
  std::uint8_t kind = 0;
  if (!take(bytes, version, kind) || version != kVersion || kind >= kDecoders.size()) return std::nullopt;
  return kDecoders[kind](bytes);
}

}  // namespace sennit::bootstrap
