// Messengers joined by an in-memory transport that is as awkward as the interface allows: it offers any room, cuts
// payloads anywhere, reads them late, and returns loans in any order. One seed decides it all. With an even
// seed it also takes half of the messages that are pushed.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/random.hpp"
#include "messaging/messenger.hpp"
#include "support/memory.hpp"

namespace sennit::messaging::test {

using Data = std::vector<std::byte>;
using sennit::test::pattern;

/// How many seeds each fuzz tries. FUZZ_RUNS=100000 makes a longer run of it.
std::uint64_t fuzz_runs();
inline void* context(std::uintptr_t number) { return reinterpret_cast<void*>(number); }
constexpr PeerIndex kA{0}, kB{1}, kC{2};

struct Report : Completion {
  PeerIndex from{};
};

/// A messenger, and all that it has told its sink and its transport.
struct Node final : Sink, TransportNotes {
  Node(const Settings& settings, std::size_t peers);

  Messenger* operator->() { return &messenger; }
  /// The one completion with this context, which is then forgotten.
  std::optional<Report> take(std::uintptr_t number);

  void completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) override;
  Completion* enqueue_success(PeerIndex peer, Operation operation) override;
  void accessed(RemoteAccess access, Counter* region_counter) override;
  void peer_changed(PeerEvent& event, PeerIndex peer) override;
  void request_send(PeerIndex peer) override { asked_to_send[number(peer)] = watched[number(peer)] = true; }
  bool send_now(PeerIndex peer, const PushedMessage& message, const PushTerms& terms) override {
    return take_pushed(peer, message, terms);
  }
  void watch(PeerIndex peer) override { watched[number(peer)] = true; }
  void abort(PeerIndex peer, Errc reason) override { aborted[number(peer)] = reason; }

  std::function<bool(PeerIndex, const PushedMessage&, const PushTerms&)> take_pushed;
  Statistics statistics;
  RegionTable regions;
  Messenger messenger;
  std::deque<Report> reports;
  std::vector<PeerEvent> events;
  std::size_t counted = 0, remote_reads = 0, remote_writes = 0, region_writes = 0;
  std::vector<bool> asked_to_send, watched;
  std::vector<Errc> aborted;
  std::vector<std::size_t> sessions_ended;
};

struct WireRecord {
  Data header;
  Data payload;
};

class World {
 public:
  World(std::size_t nodes, const Settings& settings, std::uint64_t seed = 1);

  Node& operator[](PeerIndex node) { return *nodes_[number(node)]; }
  PeerIndex any_node() { return PeerIndex(random_.below(nodes_.size())); }

  /// Takes one record from `from` onto the wire, if it has one.
  bool pull_record(PeerIndex from, PeerIndex to, std::size_t room);
  /// Delivers the start of the next record, or some more of the current one.
  bool deliver(PeerIndex from, PeerIndex to);
  /// Everything that `from` has for `to`, and nothing in return.
  void drain(PeerIndex from, PeerIndex to);
  /// Does one random thing, if that happens to be possible.
  void step();
  /// Runs until nothing moves.
  void settle();
  /// Ends the session on both sides. What was on the wire is lost, and its loans come back later.
  void cut(PeerIndex one, PeerIndex other, Errc reason = Errc::peer_unreachable);
  /// Puts a record of the test's own making on the wire.
  void forge(PeerIndex from, PeerIndex to, WireRecord record);

  bool hold_loans = false;
  double share_of_pushes_taken;
  std::function<void(WireRecord&)> tamper;  ///< Sees each record just before it arrives.
  std::uint64_t wire_bytes = 0, wire_records = 0, cuts = 0;

 private:
  struct Flight {
    WireRecord record;
    ConstBytes lent;  ///< Read only on arrival.
    std::uint64_t loan = 0;
    std::optional<std::size_t> delivered;
    std::optional<PushedMessage> pushed;    ///< Its payload is the record's.
    std::optional<std::uint32_t> confirms;  ///< In place of a record: the id of a pushed message that was placed.
  };
  struct Loan {
    PeerIndex lender;
    std::uint64_t loan;
  };

  std::deque<Flight>& wire(PeerIndex from, PeerIndex to) { return wires_[number(from) * nodes_.size() + number(to)]; }
  std::size_t any_room();
  bool take_pushed(PeerIndex from, PeerIndex to, const PushedMessage& message, const PushTerms& terms);
  void deliver_pushed(PeerIndex from, PeerIndex to);
  void begin_arrival(PeerIndex from, PeerIndex to, Flight& flight);
  bool release_one();
  bool carry_out_abort(PeerIndex node, PeerIndex peer);
  void check_notes(PeerIndex from, PeerIndex to);

  Random random_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::deque<Flight>> wires_;
  std::vector<Loan> loans_;
};

}  // namespace sennit::messaging::test
