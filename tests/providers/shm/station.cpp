#include "providers/shm/station.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "support/memory.hpp"

namespace sennit::shm {

Address fresh_address() {
  Address address{.port = 1};
  std::memcpy(address.ip.data(), Secret::generate().bytes().data(), address.ip.size());
  return address;
}

Station::Station() : Station(Options{}) {}

Station::Station(const Options& options)
    : address_(options.address), clock_ahead_(options.clock_ahead), listener_(Listener::open(address_)) {
  if (!listener_) throw Error(Errc::system, "the address is taken");
  transport_ = make_transport(*listener_, *this, peers_, statistics_,
                              Settings{.peer_timeout = options.peer_timeout, .attach = options.attach},
                              Secret::from_text(options.key));
}

void Station::send(const Address& peer, std::size_t size, int count) {
  log(peer).to_send.insert(log(peer).to_send.end(), count, size);
  transport_->request_send(index_of(peer));
}

bool Station::push(const Address& peer, std::uint32_t id, std::size_t size, bool awaited) {
  Log& to = log(peer);
  const PushedMessage message{.tag = to.sent, .data = ~to.sent, .id = id, .payload = test::stream_bytes(to.sent, size)};
  if (!to.to_send.empty() || !transport_->send_now(index_of(peer), message, {awaited})) return false;
  to.sent += size;
  ++to.pushed;
  return true;
}

void Station::await(const Address& peer) {
  log(peer).awaited = true;
  transport_->watch(index_of(peer));
}

void Station::step() {
  transport_->receive(now() + clock_ahead_);
  transport_->transmit(now() + clock_ahead_, Moment::waiting);
}

Backlog Station::backlog(PeerIndex peer) const {
  return {.bytes = logs_.contains(peer) ? logs_.at(peer).to_send.size() : 0, .deferrable = deferrable};
}

bool Station::next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) {
  Log& log = logs_[peer];
  if (log.to_send.empty() || payload_room == 0) return false;
  store(record.header, log.sent);
  record.header_size = sizeof log.sent;
  record.payload =
      test::stream_bytes(log.sent, std::min(log.to_send.front(), std::max(payload_room, record.single_copy_room)));
  record.loan = 1;
  ++loans_;
  log.sent += record.payload.size();
  if ((log.to_send.front() -= record.payload.size()) == 0) log.to_send.pop_front();
  return true;
}

void Station::record_arrived(PeerIndex peer, ConstBytes header, std::size_t, ConstBytes first) {
  if (before_copy) before_copy();
  Log& log = logs_[peer];
  log.wrong += header.size() != sizeof log.next || load<std::uint64_t>(header.data()) != log.next;
  check(log, first);
}

Reception Station::message_arrived(PeerIndex peer, const PushedMessage& message) {
  if (before_copy) before_copy();
  Log& log = logs_[peer];
  log.wrong += message.tag != log.next || message.data != ~log.next;
  check(log, message.payload);
  ++log.pushes_received;
  return reception(message.id);
}

Landing Station::landing(PeerIndex) { return {landing_.data(), landing_.size(), scratch}; }

void Station::landed(PeerIndex peer, std::size_t size) { check(logs_[peer], ConstBytes(landing_).first(size)); }

void Station::check(Log& log, ConstBytes arrived) {
  const ConstBytes expected = test::stream_bytes(log.next, arrived.size());
  log.wrong += arrived.size() != expected.size() ||
               (!arrived.empty() && std::memcmp(arrived.data(), expected.data(), arrived.size()) != 0);
  log.next += arrived.size();
  log.received += arrived.size();
}

void Station::session_opened(PeerIndex peer, bool new_incarnation) {
  ++logs_[peer].opened;
  logs_[peer].new_incarnations += new_incarnation;
}

void Station::session_ended(PeerIndex peer, Errc reason) {
  Log& log = logs_[peer];
  log.endings.push_back(reason);
  log.to_send.clear();
  log.sent = log.next = 0;
  log.awaited = false;
}

bool run_until(const std::vector<Station*>& stations, const std::function<bool()>& done) {
  const Time limit = now() + std::chrono::seconds(50);
  for (int round = 1; !done(); ++round) {
    if (now() > limit) return false;
    for (Station* station : stations) station->step();
    if (round % 256 == 0) std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  return true;
}

bool delivers(Station& from, Station& to, std::size_t size) {
  Station::Log& log = to.log(from.address());
  const std::uint64_t goal = log.received + size;
  from.send(to.address(), size);
  return run_until({&from, &to}, [&] { return log.received == goal; }) && log.wrong == 0;
}

bool ends(Station& station, const Address& peer) {
  return run_until({&station}, [&] { return !station.log(peer).endings.empty(); });
}

void exchange_both_ways(Station& a, Station& b, const std::function<std::size_t()>& next_size) {
  std::uint64_t total = 0;
  for (int i = 0; i < 5000; ++i) {
    const std::size_t size = next_size();
    a.send(b.address(), size);
    b.send(a.address(), size);
    total += size;
  }
  Station::Log &at_a = a.log(b.address()), &at_b = b.log(a.address());
  ASSERT_TRUE(run_until({&a, &b}, [&] { return at_a.received == total && at_b.received == total; }));
  EXPECT_EQ(at_a.wrong + at_b.wrong, 0U);
}

}  // namespace sennit::shm
