#include "fabric/witness/endpoint_table.hpp"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/byte_order.hpp"
#include "fabric/witness/process_name.hpp"
#include "link/shared_words.hpp"

namespace sennit::fabric {
namespace {

using Word = std::atomic<std::uint64_t>;

constexpr std::size_t kPlaces = 4096;  // Only the pages of those that have been used take memory.
constexpr std::uint64_t kFree = 0, kBeingWritten = 1;

struct SharedAddress {
  void set(const Address& address) {
    high.store(load<std::uint64_t>(address.ip.data()), std::memory_order_release);
    low.store(load<std::uint64_t>(&address.ip[sizeof(Word)]), std::memory_order_release);
    port.store(address.port, std::memory_order_release);
  }
  Address get() const {
    const std::array<std::uint64_t, 2> ip{high, low};
    return {load<decltype(Address::ip)>(ip.data()), static_cast<std::uint16_t>(port)};
  }

  Word high, low, port;
};

}  // namespace

struct EndpointTable::Place {
  Word ticket, incarnation, last_words, closed, gone, peers_added;
  Word process;  ///< The name of the process that has left last words, or 0.
  Word maker;    ///< The name of the process that made the entry.
  Word announcements, retired;
  std::atomic<Time> tended_at, gone_since;
  SharedAddress address;
  std::array<SharedAddress, kRecentPeers> peers;
};

struct EndpointTable::Layout {
  Word identity, places_used;
  link::SharedTime sweep_turn;
  std::array<Place, kPlaces> places;
};

EndpointTable::EndpointTable(const Secret& job_key)
    : memory_(job_key.derive("endpoint table 6"), sizeof(Layout) / sizeof(Word)),
      layout_(reinterpret_cast<Layout*>(memory_.words().data())) {}

std::uint64_t EndpointTable::identity() {
  if (layout_ == nullptr) return 0;
  std::uint64_t none = 0;
  layout_->identity.compare_exchange_strong(none, unguessable_number() | 1);
  return layout_->identity;
}

std::optional<EndpointTable::Entry> EndpointTable::add(const Address& address, std::uint64_t incarnation,
                                                       std::uint64_t last_words) {
  while (true) {
    if (const auto entry = add_in_free_place(address, incarnation, last_words)) return entry;
    const auto retired = longest_retired();
    if (!retired) return std::nullopt;
    remove(*retired);
  }
}

std::optional<EndpointTable::Entry> EndpointTable::longest_retired() const {
  const std::vector<Entry> all = entries();
  const auto longest =
      std::ranges::min_element(all, {}, [this](const Entry& each) { return retired_since(each).value_or(kNever); });
  return longest != all.end() && retired_since(*longest) ? std::optional(*longest) : std::nullopt;
}

std::optional<EndpointTable::Entry> EndpointTable::add_in_free_place(const Address& address, std::uint64_t incarnation,
                                                                     std::uint64_t last_words) {
  for (std::size_t index = 0; layout_ != nullptr && index < kPlaces; ++index) {
    Place& place = layout_->places[index];
    std::uint64_t free = kFree;
    if (place.ticket != kFree || !place.ticket.compare_exchange_strong(free, kBeingWritten)) continue;
    place.address.set(address);
    place.incarnation = incarnation;
    place.last_words = last_words;
    place.process = 0;
    place.maker = own_process_name();
    place.announcements = 0;
    place.tended_at = Time{};
    place.peers_added = 0;
    const std::uint64_t ticket = unguessable_number() | 2;
    place.ticket = ticket;
    std::uint64_t used = layout_->places_used;
    while (used <= index && !layout_->places_used.compare_exchange_weak(used, index + 1)) continue;
    return Entry{index, ticket, address, incarnation};
  }
  return std::nullopt;
}

void EndpointTable::remove(const Entry& entry) {
  std::uint64_t ticket = entry.ticket;
  layout_->places[entry.place].ticket.compare_exchange_strong(ticket, kFree);
}

bool EndpointTable::holds(const Entry& entry) const { return layout_->places[entry.place].ticket == entry.ticket; }

std::optional<EndpointTable::Entry> EndpointTable::read(std::size_t place) const {
  const Place& from = layout_->places[place];
  const Entry entry{place, from.ticket, from.address.get(), from.incarnation};
  return entry.ticket > kBeingWritten && holds(entry) ? std::optional(entry) : std::nullopt;
}

void EndpointTable::for_each(const std::function<void(const Entry&)>& visit) const {
  const std::size_t used = layout_ != nullptr ? std::min<std::size_t>(layout_->places_used, kPlaces) : 0;
  for (std::size_t place = 0; place < used; ++place) {
    if (const auto entry = read(place)) visit(*entry);
  }
}

std::vector<EndpointTable::Entry> EndpointTable::entries() const {
  std::vector<Entry> all;
  for_each([&](const Entry& entry) { all.push_back(entry); });
  return all;
}

std::set<std::uint64_t> EndpointTable::processes() const {
  std::set<std::uint64_t> names;
  for_each([&](const Entry& entry) {
    if (const Place& place = layout_->places[entry.place]; place.gone != entry.ticket) names.insert(place.maker);
  });
  return names;
}

std::optional<EndpointTable::Entry> EndpointTable::find(const Address& address) const {
  const std::vector<Entry> all = entries();
  const auto found = std::ranges::find(all, address, &Entry::address);
  return found != all.end() ? std::optional(*found) : std::nullopt;
}

void EndpointTable::add_peer(const Entry& entry, const Address& peer) {
  Place& place = layout_->places[entry.place];
  if (holds(entry)) place.peers[place.peers_added % kRecentPeers].set(peer), ++place.peers_added;
}

void EndpointTable::forget_peers(const Entry& entry) {
  if (holds(entry)) layout_->places[entry.place].peers_added = 0;
}

void EndpointTable::set_last_words(const Entry& entry, std::uint64_t words) {
  if (!holds(entry)) return;
  Place& place = layout_->places[entry.place];
  place.last_words = words;
  if (place.process == 0) place.process = own_process_name();
}

bool EndpointTable::has_last_words(const Entry& entry) const {
  return layout_->places[entry.place].last_words != 0 && holds(entry);
}

void EndpointTable::mark_closed(const Entry& entry) {
  if (holds(entry)) layout_->places[entry.place].closed = entry.ticket;
}

bool EndpointTable::closed(const Entry& entry) const { return layout_->places[entry.place].closed == entry.ticket; }

std::vector<Address> EndpointTable::peers(const Entry& entry) const {
  const Place& place = layout_->places[entry.place];
  std::vector<Address> found(std::min<std::size_t>(place.peers_added, kRecentPeers));
  for (std::size_t i = 0; i < found.size(); ++i) found[i] = place.peers[i].get();
  return holds(entry) ? found : std::vector<Address>();
}

void EndpointTable::mark_gone(const Entry& entry) {
  if (holds(entry)) layout_->places[entry.place].gone = entry.ticket;
}

bool EndpointTable::mark_if_ended(const Entry& entry) {
  const std::uint64_t process = layout_->places[entry.place].process;
  if (!holds(entry) || !has_ended(process)) return false;
  mark_gone(entry);
  return true;
}

void EndpointTable::retire(const Entry& entry, Time since) {
  if (!has_last_words(entry)) return remove(entry);
  Place& place = layout_->places[entry.place];
  if (place.retired == entry.ticket) return;
  place.gone_since = since;
  place.retired = entry.ticket;
}

std::optional<Time> EndpointTable::retired_since(const Entry& entry) const {
  const Place& place = layout_->places[entry.place];
  return place.retired == entry.ticket ? std::optional(place.gone_since.load()) : std::nullopt;
}

bool EndpointTable::claim_announcement(const Entry& entry, std::uint64_t most) {
  return holds(entry) && layout_->places[entry.place].announcements++ < most;
}

std::optional<std::uint64_t> EndpointTable::last_words(const Entry& entry) const {
  const Place& place = layout_->places[entry.place];
  if (place.gone != entry.ticket) return std::nullopt;
  const std::uint64_t words = place.last_words;
  return holds(entry) ? std::optional(words) : std::nullopt;
}

Time EndpointTable::tended_at(const Entry& entry) const { return layout_->places[entry.place].tended_at; }

void EndpointTable::tend(const Entry& entry, Time now) {
  if (holds(entry)) layout_->places[entry.place].tended_at = now;
}

bool EndpointTable::claim_sweep(Duration gap, Time now) {
  return layout_ != nullptr && layout_->sweep_turn.take_turn(gap, now);
}

}  // namespace sennit::fabric
