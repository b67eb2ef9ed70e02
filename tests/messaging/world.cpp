#include "world.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "scarce_memory.hpp"

namespace sennit::messaging::test {

std::uint64_t fuzz_runs() { return std::getenv("FUZZ_RUNS") ? std::atoll(std::getenv("FUZZ_RUNS")) : 3000; }

Node::Node(const Settings& settings, std::size_t peers)
    : messenger(settings, statistics, regions, *this),
      asked_to_send(peers),
      watched(peers),
      aborted(peers),
      sessions_ended(peers) {
  messenger.attach(*this);
}

std::optional<Report> Node::take(std::uintptr_t number) {
  const auto found = std::ranges::find(reports, context(number), &Report::context);
  if (found == reports.end()) return std::nullopt;
  const Report report = *found;
  reports.erase(found);
  return report;
}

void Node::completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) {
  const ScarceMemory::Scope plenty(false);
  counted += counter != nullptr;
  if (enqueue) reports.push_back({completion, peer});
}

Completion* Node::enqueue_success(PeerIndex peer, Operation) {
  const ScarceMemory::Scope plenty(false);
  return &reports.emplace_back(Report{{}, peer});
}

void Node::accessed(RemoteAccess access, Counter* region_counter) {
  ++(access == RemoteAccess::read ? remote_reads : remote_writes);
  region_writes += region_counter != nullptr;
}

void Node::peer_changed(PeerEvent& event, PeerIndex) {
  const ScarceMemory::Scope plenty(false);
  events.push_back(event);
}

World::World(std::size_t nodes, const Settings& settings, std::uint64_t seed)
    : share_of_pushes_taken(seed % 2 == 0 ? 0.5 : 0), random_(seed), wires_(nodes * nodes) {
  while (nodes_.size() < nodes) {
    const auto from = PeerIndex(nodes_.size());
    nodes_.emplace_back(std::make_unique<Node>(settings, nodes))->take_pushed =
        [this, from](PeerIndex to, const PushedMessage& message, const PushTerms& terms) {
          return take_pushed(from, to, message, terms);
        };
  }
}

bool World::take_pushed(PeerIndex from, PeerIndex to, const PushedMessage& message, const PushTerms& terms) {
  if (share_of_pushes_taken == 0 || !random_.chance(share_of_pushes_taken)) return false;
  const ScarceMemory::Scope plenty(false);
  const auto put_on_wire = [&](ConstBytes header, ConstBytes payload) {
    wire_bytes += header.size() + payload.size();
    ++wire_records;
    wire(from, to).push_back({{Data(header.begin(), header.end()), Data(payload.begin(), payload.end())}});
  };
  if (!terms.prelude.empty()) put_on_wire(terms.prelude, {});
  put_on_wire({}, message.payload);
  wire(from, to).back().pushed = message;
  // The messenger has said that this is all it has, so `check_notes` will object to any backlog that is left.
  (*this)[from].asked_to_send[number(to)] = false;
  (*this)[from].watched[number(to)] = true;
  return true;
}

std::size_t World::any_room() {
  constexpr std::size_t kScales[] = {1, 64, 1500, 1500, 70000, kMaxRecordPayload};
  return random_.below(kScales[random_.below(std::size(kScales))]);
}

void World::check_notes(PeerIndex from, PeerIndex to) {
  Node& node = (*this)[from];
  if (node->backlog(to).bytes == 0) {
    node.asked_to_send[number(to)] = false;
  } else {
    EXPECT_TRUE(node.asked_to_send[number(to)]) << "a backlog that the transport was not told of";
  }
  if (!node->waiting_on(to)) {
    if (!node.asked_to_send[number(to)]) node.watched[number(to)] = false;
  } else {
    EXPECT_TRUE(node.watched[number(to)]) << "waiting on a peer that is not watched";
  }
}

bool World::pull_record(PeerIndex from, PeerIndex to, std::size_t room) {
  if (carry_out_abort(from, to)) return true;
  check_notes(from, to);
  Node& node = (*this)[from];
  const bool has_backlog = node->backlog(to).bytes != 0;
  Data header(kMaxRecordHeader);
  OutRecord record{.header = header.data()};
  const bool given = with_scarce_memory([&] { return node->next_record(to, room, record); });
  if (!given && carry_out_abort(from, to)) return true;
  EXPECT_TRUE(given ? has_backlog : !has_backlog || room == 0) << "the backlog is not exact";
  if (!given) return false;

  EXPECT_LE(record.payload.size(), room);
  EXPECT_EQ(record.payload.empty(), record.loan == 0);
  header.resize(record.header_size);
  wire_bytes += header.size() + record.payload.size();
  ++wire_records;
  Flight& flight = wire(from, to).emplace_back(Flight{{header}, record.payload, record.loan});
  if (record.changing) flight.record.payload.assign(record.payload.begin(), record.payload.end());
  return true;
}

void World::forge(PeerIndex from, PeerIndex to, WireRecord record) { wire(from, to).push_back({std::move(record)}); }

void World::begin_arrival(PeerIndex from, PeerIndex to, Flight& flight) {
  WireRecord& record = flight.record;
  if (record.payload.empty()) record.payload.assign(flight.lent.begin(), flight.lent.end());
  if (flight.loan != 0) loans_.push_back({from, std::exchange(flight.loan, 0)});
  if (tamper) tamper(record);
  const std::size_t size = record.payload.size();
  flight.delivered = random_.chance(0.5) ? size : random_.below(size + 1);
  const ConstBytes first = ConstBytes(record.payload).first(*flight.delivered);
  with_scarce_memory([&] { (*this)[to]->record_arrived(from, record.header, size, first); });
}

void World::deliver_pushed(PeerIndex from, PeerIndex to) {
  Flight flight = std::move(wire(from, to).front());
  wire(from, to).pop_front();
  if (flight.confirms) return with_scarce_memory([&] { (*this)[to]->delivered(from, *flight.confirms); });
  flight.pushed->payload = flight.record.payload;
  if (with_scarce_memory([&] { return (*this)[to]->message_arrived(from, *flight.pushed); }) != Reception::deferred)
    wire(to, from).push_back({.confirms = flight.pushed->id});
}

bool World::deliver(PeerIndex from, PeerIndex to) {
  if (carry_out_abort(to, from)) return true;
  if (wire(from, to).empty()) return false;
  Flight& flight = wire(from, to).front();
  if (flight.pushed || flight.confirms) return deliver_pushed(from, to), true;
  const Data& payload = flight.record.payload;
  if (!flight.delivered) {
    begin_arrival(from, to, flight);
  } else {
    const Landing landing = (*this)[to]->landing(from);
    EXPECT_GE(landing.size, 1U);
    if (landing.scratch) std::memset(landing.data, 0xee, landing.size);
    const std::size_t most = std::min(landing.size, payload.size() - *flight.delivered);
    const std::size_t size = random_.chance(0.5) ? most : 1 + random_.below(most);
    if (landing.data) std::memcpy(landing.data, &payload[*flight.delivered], size);
    *flight.delivered += size;
    with_scarce_memory([&] { (*this)[to]->landed(from, size); });
  }
  if (*flight.delivered == payload.size()) wire(from, to).pop_front();
  return true;
}

bool World::release_one() {
  if (loans_.empty() || hold_loans) return false;
  std::swap(loans_[random_.below(loans_.size())], loans_.back());
  const Loan loan = loans_.back();
  loans_.pop_back();
  (*this)[loan.lender]->released(loan.loan);
  return true;
}

bool World::carry_out_abort(PeerIndex node, PeerIndex peer) {
  const Errc reason = (*this)[node].aborted[number(peer)];
  if (reason != Errc::ok) cut(node, peer, reason);
  return reason != Errc::ok;
}

void World::cut(PeerIndex one, PeerIndex other, Errc reason) {
  ++cuts;
  const auto end = [&](PeerIndex node, PeerIndex peer) {
    for (const Flight& flight : std::exchange(wire(node, peer), {})) {
      if (flight.loan != 0) loans_.push_back({node, flight.loan});
    }
    (*this)[node].aborted[number(peer)] = Errc::ok;
    ++(*this)[node].sessions_ended[number(peer)];
    with_scarce_memory([&] { (*this)[node]->session_ended(peer, reason); });
  };
  end(one, other);
  if (one != other) end(other, one);
}

void World::drain(PeerIndex from, PeerIndex to) {
  while (pull_record(from, to, 1 + any_room()) || deliver(from, to) || release_one()) {
  }
}

void World::step() {
  const PeerIndex from = any_node(), to = any_node();
  for (std::uint64_t action = random_.below(5), times = 1 + random_.below(4); times > 0; --times) {
    action < 2 ? pull_record(from, to, any_room()) : action < 4 ? deliver(from, to) : release_one();
  }
}

void World::settle() {
  for (bool moved = true; moved;) {
    moved = false;
    for (std::size_t pair = 0; pair < wires_.size(); ++pair) {
      const auto from = PeerIndex(pair / nodes_.size()), to = PeerIndex(pair % nodes_.size());
      for (std::uint64_t times = 1 + random_.below(32); times > 0 && pull_record(from, to, 1 + any_room()); --times) {
        moved = true;
      }
      for (std::uint64_t times = 1 + random_.below(64); times > 0 && deliver(from, to); --times) moved = true;
    }
    while (release_one()) moved = true;
  }
}

}  // namespace sennit::messaging::test
