// One checker for each promise. A checker throws `Violation` under its own name.
#pragma once

#include <memory>
#include <vector>

#include "sim/faults/ledger.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {

/// A completion, with what it refers to. Buffers are as the library left them.
struct Report {
  const Completion& completion;
  Incarnation& at;
  Node peer;   ///< As the completion says; `kAnyNode` if it does not.
  Op* op;      ///< Null for a peer's write.
  Op* origin;  ///< The message that it received or saw, or the peer's write; otherwise null.
  Time now;
};

class Checker {
 public:
  explicit Checker(Ledger& ledger) : ledger_(ledger) {}
  virtual ~Checker() = default;

  /// These two come before the ledger has taken the news in.
  virtual void completed(const Report&) {}
  virtual void peer_changed(const Incarnation& /*at*/, Node /*peer*/, const PeerEvent&, Time /*now*/) {}
  /// The application has told the library that this incarnation has started, and that call has returned.
  virtual void told(const Incarnation& /*at*/, const Incarnation& /*of*/) {}
  /// The faults are over.
  virtual void healed(Time /*now*/) {}
  /// Every process is gone.
  virtual void finished() {}

 protected:
  Ledger& ledger_;
};

using Checkers = std::vector<std::unique_ptr<Checker>>;

inline constexpr const char* kDelivered = "P1-delivered";
inline constexpr const char* kOrdered = "P2-ordered";
inline constexpr const char* kOnce = "P3-once";
inline constexpr const char* kBounded = "P4-bounded";
inline constexpr const char* kFresh = "P5-fresh";
inline constexpr const char* kOneCompletion = "one-completion";
inline constexpr const char* kUntouched = "buffers-untouched";
inline constexpr const char* kNoNeedlessFailure = "no-needless-failure";
inline constexpr const char* kProgress = "progress";

std::unique_ptr<Checker> check_delivered(Ledger& ledger);
std::unique_ptr<Checker> check_ordered(Ledger& ledger);
std::unique_ptr<Checker> check_once(Ledger& ledger);
std::unique_ptr<Checker> check_bounded(Ledger& ledger);
std::unique_ptr<Checker> check_fresh(Ledger& ledger);
std::unique_ptr<Checker> check_completions(Ledger& ledger);
std::unique_ptr<Checker> check_failures(Ledger& ledger);

}  // namespace sennit::sim
