#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "base/replaced_incarnations.hpp"
#include "sennit/status.hpp"
#include "transport/peer_table.hpp"

namespace sennit::messaging {

struct Mechanisms;
struct PeerState;

/// Keeps what came from a peer's old incarnation, and what was meant for it, apart from its successor (P5).
class Restarts {
 public:
  explicit Restarts(Mechanisms& mechanisms) : mechanisms_(mechanisms) {}

  /// Has `end_sessions` called before a peer's record is used, if `unannounced_replacements` has changed. It must abort
  /// the sessions with replaced incarnations, and return whether that peer's was one.
  void on_replacements(std::function<bool(PeerIndex)> end_sessions) { on_replacements_ = std::move(end_sessions); }
  /// Call when the application says that the peer has restarted, if the endpoint cannot have met the new incarnation.
  void messages_precede(PeerIndex peer);
  /// Which incarnation of a restarted peer the endpoint has last met. One that is `unidentified` may be the old or the
  /// new. Its messages stay, like a successor's, unless another answers the `ping` that must follow.
  enum class LastMet { unknown, old, successor, unidentified };
  /// Call when the application says that the peer has restarted. Drops the messages that were adopted in earlier
  /// sessions, but for the successor's. The present session's go with it if it is old, or is unknown and fails a
  /// `ping`.
  void told(PeerIndex peer, LastMet last_met = LastMet::unknown);
  /// Call after that if a session is open, and messages wait for the answer. If that session's peer has closed or
  /// exited, another may be at its address already, so the `ping` is then repeated once.
  void ping_beyond_session(PeerIndex peer);
  /// Call if the session that has just opened may be with that successor. It may close before it answers the `ping`.
  void successor_found(PeerIndex peer);
  /// Call in place of `told` if the application cannot tell. Adopted messages stay, even if their session
  /// fails the `ping`.
  void suspected(PeerIndex peer);
  /// Call before the peer comes to mean another than this incarnation, so that the reads, writes and atomics that wait
  /// for a session still mean this one. 0 means any.
  void pin_accesses(PeerIndex peer, std::uint64_t incarnation);
  /// Call after `session_opened`. Unless the accesses that have waited mean the incarnation that was met, they reach no
  /// region whose key was chosen.
  void incarnation_met(PeerIndex peer, std::uint64_t met, std::uint64_t meant);
  /// If an access waits for the session that has just opened, fails all that waits with `peer_restarted`.
  void fail_waiting_accesses(PeerIndex peer);
  /// Raises the event `restarted`. Call it for a restart that `session_opened` does not tell of.
  void report(PeerIndex peer);

  // For the messenger.

  /// Call before anything of the peer's is used. It may have been sent after another domain met the peer's successor.
  void heed_replacements(PeerIndex peer) {
    if (has_replacements()) [[unlikely]] {
      end_sessions_with_replaced(peer);
    }
  }
  bool has_replacements() const { return unannounced_replacements != replacements_seen_; }
  void successor_opened(PeerIndex peer);
  void unpin_accesses(PeerIndex peer) { pinned_accesses_.erase(peer); }
  /// Call when a session has ended, and its operations have failed. `was_pinged` says whether a ping was among them.
  void judge_messages(PeerState& peer_state, Errc reason, bool was_pinged);
  /// Call after that, once nothing is left of the session.
  void repeat_ping(PeerIndex peer, Errc reason, bool was_pinged);

 private:
  /// Whether a read, write or atomic is pending for the peer, and nothing has been sent to it yet.
  bool has_unsent_accesses(PeerIndex peer);
  [[gnu::noinline, gnu::cold]] void end_sessions_with_replaced(PeerIndex peer);

  Mechanisms& mechanisms_;
  std::uint32_t replacements_seen_ = 0;  ///< The value of `unannounced_replacements` at the last record.
  std::function<bool(PeerIndex)> on_replacements_;
  /// For accesses that wait for a session, the incarnation that was meant when they were posted, if that has changed.
  /// It is 0 if they meant several.
  std::map<PeerIndex, std::uint64_t> pinned_accesses_;
  /// The peers whose last ping was for a restart that the application only suspected.
  std::set<PeerIndex> only_suspected_;
  /// The peers whose last ping was for a restart whose new incarnation had been met. It may fail since that has ended.
  std::set<PeerIndex> successor_met_;
  std::set<PeerIndex> pinged_beyond_session_;
};

}  // namespace sennit::messaging
