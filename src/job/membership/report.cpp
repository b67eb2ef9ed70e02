#include "job/membership/report.hpp"

#include <type_traits>
#include <utility>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::membership {
namespace {

constexpr std::size_t kUsualBytes = 256;

template <class T>
concept Plain = std::has_unique_object_representations_v<T> && !std::is_same_v<T, bool>;

bool are_in_order(std::span<const Member> members) {
  return std::ranges::adjacent_find(members, std::greater_equal(), &Member::slot) == members.end();
}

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
      for (const std::byte byte : bytes_of(value)) bytes.push_back(byte);
    }
  }
  void transfer(bool& value) { value = through(std::uint8_t{value}) != 0; }
  /// Writes or reads seven bits in each byte, the lowest first, as LEB128 does.
  std::uint32_t varint(std::uint32_t value) {
    constexpr std::uint8_t kMore = 0x80;
    std::uint32_t result = 0;
    for (int shift = 0; shift < 32; shift += 7, value /= kMore) {
      const auto byte = through(static_cast<std::uint8_t>(value % kMore + (value >= kMore ? kMore : 0)));
      result |= std::uint32_t(byte % kMore) << shift;
      if (byte < kMore) return result;
    }
    sound = false;
    return 0;
  }
  template <class T>
  void transfer(std::vector<T>& list) {
    list.resize(count(list.size(), Plain<T> ? sizeof(T) : 2));
    for (T& element : list) transfer(element);
  }
  template <class Key, class Value>
  void transfer(std::map<Key, Value>& map) {
    std::vector<std::pair<Key, Value>> entries(map.begin(), map.end());
    entries.resize(count(entries.size()));
    for (auto& [key, value] : entries) (*this)(key, value);
    if (kReads) map = {entries.begin(), entries.end()};
  }
  /// Each slot is given by its distance from the one before.
  void transfer_ascending(std::vector<Slot>& list, std::size_t end) {
    list.resize(count(list.size(), 1));
    for (Slot previous = 0; Slot & slot : list) previous = slot = previous + varint(slot - previous);
    sound = sound && std::ranges::adjacent_find(list, std::greater_equal()) == list.end() &&
            (list.empty() || list.back() < end);
  }
  /// Writes or reads a table by its name, or else by `transfer_elements`.
  template <class T>
  void transfer_table(Table<T>& table, auto transfer_elements) {
    bool is_named = Table<T>::belongs_in(store, table.size());
    transfer(is_named);
    if (is_named) {
      const std::uint64_t name = through(table.name());
      const std::uint32_t size = varint(table.size());
      if constexpr (kReads) {
        sound = sound && size <= slots + most_replaced(slots);
        const std::optional<Table<T>> found = sound ? Table<T>::find(store, name, size) : std::nullopt;
        has_all_tables = has_all_tables && found;
        table = found.value_or(Table<T>());
      }
    } else {
      std::vector<T> elements(table.begin(), table.end());
      transfer_elements(elements);
      if constexpr (kReads) table = sound ? Table(std::move(elements)).kept_in(store) : Table<T>();
    }
  }
  void transfer(Table<Slot>& table) {
    transfer_table(table, [this](std::vector<Slot>& list) { transfer_ascending(list, slots); });
  }
  void transfer(Table<Member>& table) {
    transfer_table(table, [this](std::vector<Member>& members) { transfer(members); });
  }
  void transfer(Roster& roster) {
    const auto each = [this](auto& list) { this->transfer(list); };
    (*this)(roster.team_size, roster.teams_made, roster.berths_made);
    transfer_table(roster.teams, each);
    transfer_table(roster.seats, each);
    sound = sound && std::ranges::all_of(roster.seats, [this](const Seat& seat) { return seat.slot < slots; });
  }
  void transfer(LastWords& last_words) { (*this)(last_words.slot, last_words.words); }
  void transfer(Demand& demand) { (*this)(demand.size, demand.checkpoints); }
  void transfer(SlotSet& set) {
    transfer_ascending(set.bounds, slots + 1);
    sound = sound && set.bounds.size() % 2 == 0;
  }
  /// Writes or reads a member. One that follows `previous` on the same machine leaves out its slot and its IP address.
  void transfer(Member& member, const Member* previous = nullptr) {
    bool follows = previous != nullptr && member.slot == previous->slot + 1 && member.shares_machine(*previous);
    const std::uint32_t last_machine = previous != nullptr ? previous->machine : 0;
    const auto flags = through(static_cast<std::uint8_t>((follows ? 1 : 0) | (member.machine != last_machine ? 2 : 0)));
    follows = (flags & 1) != 0;
    member.machine = (flags & 2) != 0 ? through(member.machine) : last_machine;
    (*this)(member.monitor.port, member.application_port, member.collectives_port, member.incarnation);
    member.wide_port = static_cast<std::uint16_t>(varint(member.wide_port));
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
    sound = sound && are_in_order(members);
  }
  void transfer(SavedNames& names) {
    (*this)(names.is_known, names.hashes);
    sound = sound && names.is_valid();
  }
  void transfer(Change& change) {
    (*this)(change.phase, change.lost, change.admitted, change.checkpoints, change.teams, change.ending);
    sound = sound && change.phase <= Phase::finished && is_valid(change.ending);
  }
  void transfer(Report& report) {
    News& news = report.news;
    Tally& tally = report.tally;
    (*this)(report.sender, report.receiver, report.is_member, report.to_parent, report.failed, report.candidates,
            report.last_change, news.job, news.view_number, news.revoked, news.stranded, news.suspicions.by_counter,
            tally.promised, tally.proposed, tally.proposal, tally.promisers, tally.acceptors, tally.waiting,
            tally.may_shrink, tally.wants_replacements, tally.checkpoints, report.finders, report.lack, news.leaving,
            news.struck, news.spares, news.noticed, news.asked, news.answered, news.roll_call, tally.demands,
            news.unsaved, tally.lacks_team, report.last_words);
    sound = sound && report.lack <= Lack::view && (tally.demands.empty() || tally.demands.rbegin()->first < slots);
    if (count(report.view ? 1 : 0) == 0) return;
    View& view = report.view ? *report.view : report.view.emplace();
    (*this)(view.job, view.number, view.epoch, view.phase, view.members, view.vacant, view.admitted, view.checkpoints,
            view.roster, view.ending);
    transfer_table(view.former, [this](std::vector<Member>& former) {
      former.resize(count(former.size()));
      for (Member& member : former) transfer(member);
    });
    if (!kReads || !has_all_tables) return;
    // The name of its members may be that of a list in another order.
    sound = sound && view.phase <= Phase::finished && is_valid(view.ending) && !view.members.empty() &&
            are_in_order(view.members) && view.former.size() <= most_replaced(slots) + view.vacant.size() &&
            std::ranges::none_of(view.vacant, [&](Slot slot) { return view.find(slot) != nullptr; }) &&
            view.roster.is_valid(view.slots());
  }

  auto through(Plain auto value) { return transfer(value), value; }
  /// Writes or reads the length of a list, whose elements take at least so many bytes each.
  std::size_t count(std::size_t size, std::size_t least_bytes = 2) {
    size = varint(size);
    sound = sound && (!kReads || size <= bytes.size() / least_bytes);
    return sound || !kReads ? size : 0;
  }

  Bytes bytes{};
  std::size_t slots = kNoSlot;
  std::conditional_t<kReads, TableStore, const TableStore>* store = nullptr;
  bool sound = true, has_all_tables = true;
};

}  // namespace

std::uint64_t News::digest(const SlotSet& exits, const SlotSet& silences) const {
  std::uint64_t digest = mix(mix(job + view_number) + (revoked ? 1 : 0) + (stranded.empty() ? 0 : 2));
  for (const auto& [counter, slots] : suspicions.by_counter) {
    const SlotSet covered = slots & (counter == Suspicions::kExited ? exits : silences);
    for (const Slot bound : covered.bounds) digest = mix(digest + (std::uint64_t{bound} << 32 | counter));
  }
  for (const SlotSet* set : {&leaving, &struck, &spares, &noticed}) {
    digest = mix(digest + 1);
    for (const Slot bound : set->bounds) digest = mix(digest + bound);
  }
  for (const Slot bound : unsaved.bounds) digest = mix(digest + bound);
  if (asked != 0) digest = mix(digest + (std::uint64_t{asked} << 32 | answered));
  if (roll_call != 0) digest = mix(digest + roll_call);
  return digest | 1;
}

std::vector<std::byte> encode(Report report, const TableStore* store) {
  Stream<std::vector<std::byte>> writer{.store = store};
  writer.bytes.reserve(kUsualBytes);
  writer(report);
  return std::move(writer.bytes);
}

std::optional<Decoded> decode_report(ConstBytes bytes, std::size_t slots, TableStore* store) {
  Stream<ConstBytes> reader{bytes, slots, store};
  Decoded decoded;
  reader(decoded.report);
  if (!reader.has_all_tables) decoded.lack = decoded.report.view ? Lack::view : Lack::tables;
  return reader.sound && reader.bytes.empty() ? std::optional(std::move(decoded)) : std::nullopt;
}

std::optional<Report> decode_report(ConstBytes bytes, std::size_t slots) {
  std::optional<Decoded> decoded = decode_report(bytes, slots, nullptr);
  return decoded && decoded->lack == Lack::nothing ? std::optional(std::move(decoded->report)) : std::nullopt;
}

}  // namespace sennit::membership
