// The program of one incarnation in a fault run. It posts what it is told to, writes everything in the ledger, and puts
// every completion before the checkers.
#pragma once

#include <functional>
#include <map>

#include "sim/faults/checkers/checker.hpp"
#include "sim/faults/ledger.hpp"
#include "sim/world/process.hpp"

namespace sennit::sim {

class Actor final : public Program {
 public:
  Actor(World& world, Ledger& ledger, Checkers& checkers, Node node);
  ~Actor() override;

  Node node() const { return incarnation_.node; }
  Incarnation& incarnation() { return incarnation_; }
  Process& process() { return process_; }

  /// Runs the task in a turn of this process, unless it has begun to close by then.
  void at(Time when, std::function<void()> task);
  void soon(std::function<void()> task) { at(world_.now(), std::move(task)); }

  // These are for tasks.

  /// The next entry of the ledger. Fill it in, and `post` it.
  Op& draft(Operation kind, Node peer) { return ledger_.add_op(kind, incarnation_, peer, world_.now()); }
  /// Returns false, and strikes the operation out, if the library says to try again.
  bool post(Op& op, RemoteAddress remote = {});
  void cancel(Op& receive);
  /// As `AddressVector::restarted`. The call counts as having returned once `telling` is false.
  void tell_of(const Incarnation& restarted);
  bool telling() const { return !told_of_.empty(); }
  void close(Duration linger);

 private:
  ProcessOptions options() const;
  Time run(Time now) override;
  void completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) override;
  void peer_changed(PeerEvent& event, PeerIndex peer) override;
  void operations_moved(PeerIndex peer) override;

  /// A buffer may lie in a region, which may close at any time.
  void perhaps_register(Op& op);
  Status submit_outgoing(Op& op, RemoteAddress remote);
  Status submit_backwards(Op& op, RemoteAddress remote, SendOptions options);
  Status submit_incoming(Op& op);
  Op* origin_of(const Completion& completion, const Op* op);
  void record_arrival(const Report& report);
  void record_end(const Report& report);
  void take_up_claim(const Op& peek, Claim claim);

  World& world_;
  Ledger& ledger_;
  Checkers& checkers_;
  Incarnation& incarnation_;
  std::multimap<Time, std::function<void()>> tasks_;
  std::map<const Op*, Claim> claims_;  ///< By peek.
  std::vector<const Incarnation*> told_of_;
  std::vector<std::uint64_t> named_;  ///< For each node, the incarnation that the library was told of, or 0.
  Process process_;
};

}  // namespace sennit::sim
