#include "job/membership/report.hpp"

#include <type_traits>
#include <utility>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::membership {
namespace {

template <class T>
concept Plain = std::has_unique_object_representations_v<T> && !std::is_same_v<T, bool>;

/// Writes if `Bytes` is a vector, and reads if it is a span, so that each layout is listed once. Writing changes
/// nothing.
template <class Bytes>
struct Stream {
  static constexpr bool kReads = std::is_same_v<Bytes, ConstBytes>;

  void operator()(auto&... fields) { (transfer(fields), ...); }

  template <Plain T>
  void transfer(T& value) {
    if constexpr (kReads) {
      sound = sound && bytes.size() >= sizeof value;
      if (sound) value = load<T>(std::exchange(bytes, bytes.subspan(sizeof value)).data());
    } else {
      bytes.resize(bytes.size() + sizeof value);
      store(&bytes[bytes.size() - sizeof value], value);
    }
  }
  void transfer(bool& value) { value = through(std::uint8_t{value}) != 0; }
  void transfer(std::vector<Slot>& list) { transfer_ascending(list, slots); }
  void transfer_ascending(std::vector<Slot>& list, std::size_t end) {
    list.resize(count(list.size()));
    for (Slot& slot : list) transfer(slot);
    sound = sound && std::ranges::adjacent_find(list, std::greater_equal()) == list.end() &&
            (list.empty() || list.back() < end);
  }
  void transfer(SlotSet& set) {
    transfer_ascending(set.bounds, slots + 1);
    sound = sound && set.bounds.size() % 2 == 0;
  }
  void transfer(Suspicions& suspicions) {
    std::vector<std::pair<std::uint32_t, SlotSet>> entries(suspicions.by_counter.begin(), suspicions.by_counter.end());
    entries.resize(count(entries.size()));
    for (auto& [counter, slots] : entries) (*this)(counter, slots);
    if (kReads) suspicions.by_counter = {entries.begin(), entries.end()};
  }
  /// Writes or reads a member. One that follows `previous` on the same machine leaves out its slot and its IP address.
  void transfer(Member& member, const Member* previous = nullptr) {
    bool follows = previous != nullptr && member.slot == previous->slot + 1 && member.shares_machine(*previous);
    (*this)(follows, member.monitor.port, member.application_port, member.collectives_port, member.incarnation);
    if (follows && previous != nullptr) {
      std::tie(member.slot, member.monitor.ip) = std::pair(previous->slot + 1, previous->monitor.ip);
    } else {
      (*this)(member.slot, member.monitor.ip);
    }
    sound = sound && member.slot < slots;
  }
  void transfer(std::vector<Member>& members) {
    members.resize(count(members.size()));
    for (std::size_t i = 0; i < members.size(); ++i) transfer(members[i], i == 0 ? nullptr : &members[i - 1]);
    sound = sound && std::ranges::adjacent_find(members, std::greater_equal(), &Member::slot) == members.end();
  }
  void transfer(SavedNames& names) {
    transfer(names.is_known);
    names.hashes.resize(count(names.hashes.size()));
    for (std::uint64_t& hash : names.hashes) transfer(hash);
    sound = sound && names.is_valid();
  }
  void transfer(Change& change) {
    (*this)(change.phase, change.lost, change.admitted, change.checkpoints);
    sound = sound && change.phase <= Phase::finished;
  }
  void transfer(Report& report) {
    News& news = report.news;
    Tally& tally = report.tally;
    (*this)(report.sender, report.receiver, report.is_member, report.to_parent, report.failed, report.candidates,
            report.last_change, news.job, news.view_number, news.revoked, news.stranded, news.suspicions,
            tally.promised, tally.proposed, tally.proposal, tally.promisers, tally.acceptors, tally.waiting,
            tally.may_shrink, tally.wants_replacements, tally.checkpoints, report.finders);
    if (count(report.view ? 1 : 0) == 0) return;
    View& view = report.view ? *report.view : report.view.emplace();
    (*this)(view.job, view.number, view.epoch, view.phase, view.members, view.vacant, view.admitted, view.checkpoints);
    view.former.resize(count(view.former.size()));
    for (Member& member : view.former) transfer(member);
    sound = sound && view.phase <= Phase::finished && !view.members.empty() &&
            view.former.size() <= most_replaced(slots) + view.vacant.size();
  }

  auto through(Plain auto value) { return transfer(value), value; }
  /// Writes or reads the length of a list, whose elements take at least four bytes each.
  std::size_t count(std::size_t size) {
    size = through(static_cast<std::uint32_t>(size));
    sound = sound && (!kReads || size <= bytes.size() / sizeof(Slot));
    return sound || !kReads ? size : 0;
  }

  Bytes bytes{};
  std::size_t slots = kNoSlot;
  bool sound = true;
};

}  // namespace

std::uint64_t News::digest(const SlotSet& scope) const {
  std::uint64_t digest = mix(mix(job + view_number) + (revoked ? 1 : 0) + (stranded.empty() ? 0 : 2));
  for (const auto& [counter, slots] : suspicions.by_counter) {
    const SlotSet covered = counter == Suspicions::kExited ? slots & scope : slots;
    for (const Slot bound : covered.bounds) digest = mix(digest + (std::uint64_t{bound} << 32 | counter));
  }
  return digest | 1;
}

std::vector<std::byte> encode(Report report) {
  Stream<std::vector<std::byte>> writer;
  writer(report);
  return std::move(writer.bytes);
}

std::optional<Report> decode_report(ConstBytes bytes, std::size_t slots) {
  Stream<ConstBytes> reader{bytes, slots};
  Report report;
  reader(report);
  return reader.sound && reader.bytes.empty() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace sennit::membership
