#include "reliable/bundles/carrier.hpp"

#include <algorithm>

namespace sennit::reliable {
namespace {

constexpr std::size_t kSpaceBytes = 4 * link::Inbox::kMostLetterBytes;

}  // namespace

Carrier::Carrier(const Options& options, const Sessions& sessions, link::Roster& roster, PacketBuilder& packet_builder,
                 Statistics& statistics)
    : options_(options),
      sessions_(sessions),
      roster_(roster),
      packet_builder_(packet_builder),
      statistics_(statistics),
      owner_{sessions.own_address().port, static_cast<std::uint16_t>(options.incarnation)},
      mask_(options.job_key),
      may_open_(options.settings.bundles && options.open_inboxes) {}

Carrier::~Carrier() {
  if (reader_) inboxes_->release(name_.slot(), owner_);
}

wire::InboxName Carrier::name_with_care(const Address& peer, Time now) {
  if (peer.ip == sessions_.own_address().ip) return {};
  if (may_open_ && roster_.size() > 1) open(now);
  return reader_ ? name_ : wire::InboxName{};
}

void Carrier::charge(Allowance& allowance, Time from, Time to) {
  allowance.waited(from, to);
  if (inboxes_ != nullptr && !allowance.holds(to)) inboxes_->suspended_until().raise(allowance.even_at());
}

void Carrier::open(Time now) {
  may_open_ = false;
  if (!space_) space_ = make_aligned_bytes(kSpaceBytes);
  if (inboxes_ == nullptr) inboxes_ = link::Inboxes::in(options_.open_inboxes());
  if (inboxes_ == nullptr) return;
  std::vector<std::uint16_t> live_ports;
  for (const link::Roster::Mark& mark : roster_.list(2 * options_.settings.peer_timeout, now))
    live_ports.push_back(mark.port);
  const std::optional<std::uint8_t> slot = inboxes_->claim(owner_, live_ports);
  if (!slot) return;
  const auto proposal = static_cast<std::uint32_t>(mix(options_.incarnation) % wire::InboxName::kMostGroup + 1);
  name_ = wire::InboxName(inboxes_->identity(proposal), *slot);
  reader_.emplace((*inboxes_)[*slot]);
  reader_->open();
}

std::size_t Carrier::sort_in_with_care(std::span<Arrival> arrivals, std::size_t count, Time now) {
  if (reader_ && inboxes_->owner_of(name_.slot()) != owner_) [[unlikely]] {
    reader_.reset();  // We have been paused for so long that we passed for dead.
    may_open_ = true;
  }
  if (reader_ && reader_->is_shut()) charge(allowance_, now - reader_->open(), now);
  for (const Arrival& arrival : arrivals.first(count)) hand_on(arrival, now);
  if (!reader_) return count;

  // The provider may still hold what came before a later letter.
  const Time latest = count != 0 ? arrivals[count - 1].at.value_or(kNever) : kNever;
  const std::size_t total = count + read_inbox(arrivals.subspan(count, kMostLetters), latest, now);
  auto next = arrivals.begin();
  for (auto letter = next + std::ptrdiff_t(count); letter != arrivals.begin() + std::ptrdiff_t(total); ++letter) {
    next = std::find_if(next, letter, [&](const Arrival& other) { return other.at.value_or(kNever) >= *letter->at; });
    next = std::rotate(next, letter, letter + 1);
  }

  idle_since_ = total != 0 ? kNever : std::min(idle_since_, now);
  return total;
}

std::size_t Carrier::read_inbox(std::span<Arrival> letters, Time latest, Time now) {
  std::size_t count = 0;
  reader_->take(letters.size(), {space_.get(), kSpaceBytes}, latest,
                [&](const link::Inbox::Postmark& mark, Bytes bytes) {
                  const Time at = std::max(mark.at, Time{});  // A spoilt postmark must not make arithmetic overflow.
                  letters[count++] = {mark.from, bytes, mark.packet_bytes, at, false, mark.ecn_marked != 0};
                  if (idle_since_ != kNever)
                    charge(allowance_, std::max(at, idle_since_), std::clamp(mark.handed_on, Time{}, now));
                });
  allowance_.saved_sends(count);
  return count;
}

void Carrier::unpack(const Arrival& arrival) {
  packets_.clear();
  if (arrival.bounced) return;
  const std::size_t segment_bytes = arrival.packet_bytes != 0 ? arrival.packet_bytes : arrival.bytes.size();
  std::optional<std::uint64_t> admitted;
  // The kernel may have merged segments with other packets of their sender.
  for (Bytes rest = arrival.bytes; !rest.empty();) {
    const Bytes segment = rest.first(std::min(segment_bytes, rest.size()));
    rest = rest.subspan(segment.size());
    if (!wire::is_segment(segment) || wire::is_fan_in(segment)) continue;
    const std::uint64_t id = wire::id_of(segment);
    if (id != admitted && !sessions_.addressed_by(id)) {
      ++statistics_.dropped_no_session;
      continue;
    }
    admitted = id;
    for (Bytes body = segment.subspan(wire::kPrefixBytes); const auto labelled = wire::next_labelled(body);) {
      const Bytes packet = labelled->packet;
      if (!wire::belongs_to_session(packet) || packet.size() > link::Inbox::kMostLetterBytes ||
          inboxes_->owner_of(labelled->slot).port == 0) {
        ++statistics_.dropped_no_session;
        continue;
      }
      mask_.toggle(packet, id, labelled->slot);
      packets_.push_back(*labelled);
    }
  }
}

void Carrier::sort_into_letters() {
  std::ranges::sort(packets_, {}, [](const auto& each) { return std::pair(each.slot, each.packet.data()); });
  letters_.clear();
  for (const wire::LabelledPacket& each : packets_) {
    const std::size_t size = each.packet.size();
    Letter* last = letters_.empty() ? nullptr : &letters_.back();
    if (last != nullptr && last->slot() == each.slot && last->packets.back().packet.size() == last->packet_bytes() &&
        size <= last->packet_bytes() && last->bytes + size <= link::Inbox::kMostLetterBytes) {
      last->packets = {last->packets.data(), last->packets.size() + 1};
      last->bytes += size;
    } else {
      letters_.push_back({{&each, 1}, size});
      (*inboxes_)[each.slot].prefetch();
    }
  }
}

void Carrier::hand_on(const Arrival& arrival, Time now) {
  if (inboxes_ == nullptr) return;
  unpack(arrival);
  if (packets_.empty()) return;
  statistics_.packets_handed_on += packets_.size();
  sort_into_letters();
  for (Letter& letter : letters_) letter.room = (*inboxes_)[letter.slot()].reserve(letter.bytes);
  for (const Letter& letter : letters_) {
    if (post(letter, arrival, now)) continue;
    (*inboxes_)[letter.slot()].report_delay(now - arrival.at.value_or(now));
    send_through_kernel(letter);
  }
}

bool Carrier::post(const Letter& letter, const Arrival& arrival, Time now) {
  if (!letter.room) return false;
  link::Inbox& inbox = (*inboxes_)[letter.slot()];
  std::byte* to = inbox.stamp(*letter.room, {.at = arrival.at.value_or(now),
                                             .handed_on = now,
                                             .from = arrival.from,
                                             .packet_bytes = static_cast<std::uint16_t>(letter.packet_bytes()),
                                             .ecn_marked = arrival.ecn_marked});
  for (const wire::LabelledPacket& each : letter.packets) to = std::copy_n(each.packet.data(), each.packet.size(), to);
  return inbox.publish(*letter.room);
}

void Carrier::send_through_kernel(const Letter& letter) {
  const paths::Departure departure{.to = {sessions_.own_address().ip, inboxes_->owner_of(letter.slot()).port}};
  if (departure.to.port == 0 || letter.packet_bytes() > packet_builder_.limits().packet_bytes) return;
  for (const wire::LabelledPacket& each : letter.packets) {
    if (!packet_builder_.add_copy(departure, letter.packet_bytes(), each.packet)) return;
    ++statistics_.packets_sent_on;
  }
}

}  // namespace sennit::reliable
