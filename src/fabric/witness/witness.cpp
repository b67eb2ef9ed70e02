#include "fabric/witness/witness.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <set>

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "base/uncancelable.hpp"

namespace sennit::fabric {
namespace {

// How long a port stays taken, as in TCP's TIME_WAIT. One with last words stays after that, until its room is needed.
constexpr Duration kLongestStand = std::chrono::minutes(1);
constexpr int kPacketsInTurn = 64;
// An answer to a forged address of our own subnet stays in its socket for 3 s, and takes an entry in the machine's
// table of neighbours, which by default has 1,024. This is room for about 80 answers, and as many go from fresh ports.
constexpr std::size_t kMostUnsentBytes = 64 << 10;

}  // namespace

std::string Witness::name_for(EndpointTable& table) { return fmt::format("{:016x}", table.identity()); }

Witness::Witness(EndpointTable& table, const Secret& job_key, const PortRange& ports)
    : table_(table),
      key_(job_key),
      ports_(ports),
      most_stand_ins_(quarter_of_descriptors()),
      wake_(own_or_throw(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")),
      thread_(start_library_thread("sennit-witness", [this] { run(); })) {}

Witness::~Witness() {
  stopping_ = true;
  eventfd_write(wake_.get(), 1);
}

void Witness::sweep_now() {
  const Uncancelable uncancelable;
  if (!sweep_wanted_.exchange(true)) eventfd_write(wake_.get(), 1);
}

void Witness::run() {
  for (Time next_turn = now() + kPeriod;;) {
    const bool last = stopping_;
    try {
      const Time time = now();
      const bool wanted = sweep_wanted_.exchange(false), due = time >= next_turn;
      if (due) next_turn = time + kPeriod;
      if (wanted || due) tend_stand_ins(time);
      if (wanted || (due && table_.claim_sweep(kPeriod / 2, time))) sweep(time);
      if (wanted || due) exits_.follow(table_.processes());
      serve_until(last ? time : next_turn);
    } catch (const std::exception&) {
      if (!last) std::this_thread::sleep_for(kPeriod);  // Without memory, the notices wait.
    }
    if (last) return;
  }
}

void Witness::sweep(Time now) {
  udp::VacantPort::Finder finder;
  table_.for_each([&](const EndpointTable::Entry& entry) {
    if (now - table_.tended_at(entry) < 2 * kPeriod) return;
    std::optional<udp::VacantPort> port = finder.try_to_take(entry.address);
    if (!port) {
      if (table_.mark_if_ended(entry) && table_.claim_announcement(entry, kAnnouncements)) announce_without_port(entry);
      return;
    }
    table_.tend(entry, now);
    if (const auto since = table_.retired_since(entry)) {
      // Another witness has proved and announced this exit. It keeps its age, or it would push out newer ones.
      const auto place = std::ranges::upper_bound(stand_ins_, *since, {}, &StandIn::since);
      stand_ins_.insert(place, StandIn{entry, std::move(*port), *since})->announcements = kAnnouncements;
    } else {
      StandIn& stand_in = stand_ins_.emplace_back(StandIn{entry, std::move(*port), now});
      stand_in.port.send(entry.address, wire::make_exit_query(0, entry.address.port));
      serve(stand_in);
    }
    if (stand_ins_.size() > most_stand_ins_) drop_a_stand_in(now);
  });
}

// An exit that nobody answers for costs its peers a timeout, but lost words may cost them their job. So words go last,
// unless old ones hold most of the room: in time they would leave none for any other exit.
void Witness::drop_a_stand_in(Time now) {
  auto dropped = std::ranges::find_if(stand_ins_, [&](auto& each) { return !table_.has_last_words(each.entry); });
  const bool most_are_old = now - stand_ins_[stand_ins_.size() / 2].since > kLongestStand;
  if (dropped == stand_ins_.end() || most_are_old) dropped = stand_ins_.begin();
  if (dropped->announcements != 0) table_.remove(dropped->entry);
  stand_ins_.erase(dropped);
}

// A port at which even our own query has not arrived may have an owner after all, and is let go.
void Witness::tend_stand_ins(Time now) {
  std::erase_if(stand_ins_, [&](const StandIn& stand_in) {
    const bool proved = stand_in.announcements != 0;
    if (proved && now - stand_in.since > kLongestStand) table_.retire(stand_in.entry, stand_in.since);
    return !table_.holds(stand_in.entry) || (!proved && now - stand_in.since > kPeriod);
  });
  for (StandIn& stand_in : stand_ins_) {
    table_.tend(stand_in.entry, now);
    if (stand_in.unsent_bytes != 0) stand_in.unsent_bytes = stand_in.port.unsent_bytes();
    if (stand_in.announcements != 0 && now - stand_in.since > kPeriod / 2) announce(stand_in);
  }
}

void Witness::serve_until(Time deadline) {
  std::vector<pollfd> watched;
  for (const StandIn& stand_in : stand_ins_) watched.push_back({stand_in.port.descriptor(), POLLIN, 0});
  exits_.add_to(watched);
  watched.push_back({wake_.get(), POLLIN, 0});
  const timespec timeout = to_timespec(std::max(deadline - now(), Duration::zero()));
  if (::ppoll(watched.data(), watched.size(), &timeout, nullptr) <= 0) return;
  for (std::size_t i = 0; i < stand_ins_.size(); ++i) {
    if (watched[i].revents != 0) serve(stand_ins_[i]);
  }
  if (exits_.take(watched)) sweep_wanted_ = true;
  eventfd_t count = 0;
  if (watched.back().revents != 0) eventfd_read(wake_.get(), &count);
}

void Witness::serve(StandIn& stand_in) {
  const EndpointTable::Entry& entry = stand_in.entry;
  for (int i = 0; i < kPacketsInTurn; ++i) {
    const auto packet = stand_in.port.receive();
    if (!packet) return;
    // Only its own address proves the exit, but peers may know the endpoint by another adapter's.
    const bool at_own_address = packet->to == entry.address;
    if (!at_own_address && stand_in.announcements == 0) continue;
    table_.mark_gone(entry);
    if (stand_in.announcements == 0) announce(stand_in);
    const auto notice = notice_of(entry);
    if (!notice || packet->from == entry.address || !answers_.allows(now())) continue;
    const auto reply = wire::answer_for(*notice, packet->from, packet->start, key_, at_own_address);
    if (!reply || answers_pile_up(stand_in)) continue;
    if (!takes_another_flow(*reply, random_) ||
        !udp::VacantPort::send_from_fresh_port(packet->to, ports_, reply->to, reply->packet))
      stand_in.port.send(packet->to, reply->to, reply->packet);
  }
}

bool Witness::answers_pile_up(StandIn& stand_in) {
  stand_in.unsent_bytes = stand_in.port.unsent_bytes();
  std::size_t unsent = 0;
  for (const StandIn& each : stand_ins_) unsent += each.unsent_bytes;
  return unsent > kMostUnsentBytes;
}

void Witness::announce(StandIn& stand_in) {
  const auto notice = notice_of(stand_in.entry);
  if (!notice || stand_in.announcements == kAnnouncements) return;
  ++stand_in.announcements;
  const wire::ExitNotice::Packet packet = wire::sign(*notice, key_);
  for (const Address& peer : table_.peers(stand_in.entry)) stand_in.port.send(peer, packet);
}

// Nobody can ask at that port, so all who may come to ask are told: the peers of the machine's other such endpoints
// too.
void Witness::announce_without_port(const EndpointTable::Entry& entry) {
  const auto notice = notice_of(entry);
  if (!notice) return;
  const wire::ExitNotice::Packet packet = wire::sign(*notice, key_);
  std::set<Address> peers;
  for (const EndpointTable::Entry& each : table_.entries()) {
    if (!table_.has_last_words(each)) continue;
    for (const Address& peer : table_.peers(each)) peers.insert(peer);
  }
  for (const Address& peer : peers) udp::VacantPort::send_from_fresh_port(entry.address, ports_, peer, packet);
}

std::optional<wire::ExitNotice> Witness::notice_of(const EndpointTable::Entry& entry) const {
  const auto last_words = table_.last_words(entry);
  if (!last_words) return std::nullopt;
  return wire::ExitNotice{.address = entry.address,
                          .incarnation = entry.incarnation,
                          .last_words = *last_words,
                          .closed = table_.closed(entry)};
}

}  // namespace sennit::fabric
