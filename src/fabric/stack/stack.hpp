#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/obstacles.hpp"
#include "fabric/objects/reporter.hpp"
#include "fabric/stack/machine_memory.hpp"
#include "fabric/stack/port.hpp"
#include "fabric/stack/router.hpp"
#include "fabric/stack/surveyor.hpp"
#include "messaging/messenger.hpp"
#include "observe/endpoint_observer.hpp"

namespace sennit::fabric {

/// The layers of an enabled endpoint, wired together: messenger, router, transports. Needs the domain's lock.
class Stack {
 public:
  Stack(Port& port, std::shared_ptr<AddressVectorState> peers, const Bindings& bindings);
  Stack(const Stack&) = delete;
  Stack& operator=(const Stack&) = delete;

  const AddressVectorState& peers() const { return *peers_; }
  Reporter& reporter() { return reporter_; }
  messaging::Messenger& messenger() { return messenger_; }
  const Router& router() const { return router_; }
  const Port& port() const { return port_; }
  const observe::EndpointObserver& observer() const { return observer_; }
  /// The transport over datagrams, or null if there is none or it has been stopped.
  const Transport* datagrams() const { return datagrams_.get(); }
  const Surveyor& surveyor() const { return surveyor_; }
  const Statistics& statistics();
  std::string name_of(PeerIndex peer) const;

  /// Starts to cut off a peer that the application says has restarted. Nothing more comes from the old incarnation once
  /// `fencing` is false.
  void fence_old_incarnation(const Restart& restart);
  /// Whether messages wait that may be the new incarnation's, or those of an earlier holder of its address.
  bool keeps_ambiguous_messages(const Restart& restart) const;
  /// Whom each transport has last met at the peer's address.
  std::array<Acquaintance, 2> acquaintances_at(PeerIndex peer) const;
  /// Adds those, and the first that the address vector has met there.
  void add_meetings_at(PeerIndex peer, std::vector<Meeting>& meetings) const;
  bool has_met(PeerIndex peer) const { return router_.has_met(peer); }
  /// The incarnation of the last session at the address, or 0 if there has been none.
  std::uint64_t last_met_at(PeerIndex peer) const;
  /// `RmaFields::if_key_is_chosen` for an access that is posted now. One that waits for a session is judged again when
  /// that opens.
  Errc refusal_of_chosen_keys(PeerIndex peer) const {
    if (peers_->has_seen_restart(peer)) [[unlikely]] {
      return refusal_after_restart(peer);
    }
    return peers_->is_identified(peer) ? Errc::ok : Errc::ambiguous_restart;
  }
  /// Call before the address may come to mean another incarnation. The accesses that wait keep their meaning.
  void pin_accesses(PeerIndex peer);
  /// Call when the application has named another incarnation for the peer.
  void renamed(PeerIndex peer);
  /// Call when the address has come to mean whoever is met there next, by this endpoint or by another.
  void relisted(PeerIndex peer);
  /// Aborts the sessions with incarnations that have been replaced, and returns whether there were any.
  bool end_sessions_with_replaced();
  bool fencing() const { return health_ == Errc::ok && messenger_.pinging(); }

  /// Call when a peer number is given to another address, so that it no longer names the sender of any earlier message.
  void renumbered(Peer peer) {
    Renumbering& last = renumbered_[peer];
    if (!last.is_restart) last = {.previous = last.at};
    last.is_restart = false;
    last.at = messenger_.next_claim();
    reporter_.renumbered(last.at);
  }

  // As on `Endpoint`.
  Status put_back(const Completion& received, ConstBytes bytes, Tag ignore);
  bool is_overtaken(void* context, const Completion& received);
  /// Makes sure that no operation touches this memory again. See `Messenger::disown`.
  void disown(AddressRange gone);
  // See `ExitGuard`.
  void suspend();
  void resume();
  void disown_and_close();
  void give_up(PeerIndex peer, Errc reason = Errc::peer_unreachable) { router_.abort(peer, reason); }
  void leave_last_words(std::uint64_t words);
  std::optional<std::uint64_t> last_words_of(PeerIndex peer);
  std::optional<std::uint64_t> words_left_at(const Address& address) const;
  /// Whether the latest packet to bounce was for this address, and has done so since then.
  bool has_bounced(const Address& to, Time since) const {
    return last_bounce_.first == to && last_bounce_.second >= since;
  }
  using Silence = Duration (Transport::*)(PeerIndex, Time);
  Duration silence_of(PeerIndex peer, Silence measure);
  Duration press_machine_of(PeerIndex peer);
  Time last_local_proof_of(PeerIndex peer) const { return shm_ ? shm_->last_proof_of(peer) : Time{}; }

  /// `ok` while the transports run, and afterwards the reason why they stopped.
  Status health() const { return health_; }
  bool running() const { return health_.ok(); }
  /// Makes peers in shared memory see silence, and not a close. Call it before `stop` if the endpoint will have a
  /// successor.
  void leave_epoch() {
    if (shm_) shm_->leave_epoch();
  }
  /// Ends the transports, and with them every pending operation.
  [[gnu::noinline]] void stop(Status cause);
  /// Closes gracefully within `linger`, as `Endpoint::close` does. If it is closed or stopped already, returns the
  /// earlier report.
  CloseReport close(Duration linger);
  bool hand_over(Sends which, Duration timeout);

 private:
  std::optional<PeerIndex> sender_of(const Completion& received);
  void session_opened(PeerIndex peer, Router::Met met);
  /// Whether the incarnation that was last met at a restarted peer's address is the new one.
  LastMet judge_last_met(const Restart& restart) const;
  /// Call before this endpoint may forget whom it has met at the address.
  void keep_acquaintance(PeerIndex peer);
  /// Leaves whom it has met with the address vector and the process, since the transports are about to go.
  void bequeath_acquaintances();
  [[gnu::noinline]] Errc refusal_after_restart(PeerIndex peer) const;
  /// The peer of the open session, if there is one.
  std::optional<Acquaintance> present_at(PeerIndex peer) const;
  /// Whether the peer's session is with an incarnation that has been replaced.
  bool serves_replaced(PeerIndex peer) const;
  bool admits(std::optional<PeerIndex> peer, const Credentials& shown) const;
  void open_shm();
  void open_datagrams();
  void met_obstacle(const Address& peer, Obstacle obstacle);
  void register_with_witnesses();
  std::span<std::uint64_t> open_path_notes();
  std::uint64_t machine_topic() const;
  std::span<std::uint64_t> open_machine_state();
  std::span<std::uint64_t> open_inboxes();
  void join(std::optional<PolledTransport>& polled, Transport& transport, PolledTransport::Cost cost);
  std::size_t lingering_peers() const;
  void count_drops();
  void log_state(std::string_view state) const noexcept;

  Port& port_;
  const std::shared_ptr<AddressVectorState> peers_;
  Status health_;
  bool closing_ = false;
  std::pair<Address, Time> last_bounce_;
  bool logged_obstacle_ = false;
  Duration handing_over_{};  ///< The time spent in `hand_over`, which is part of closing.
  Statistics statistics_;
  observe::EndpointObserver observer_;
  Reporter reporter_;
  messaging::Messenger messenger_;
  Router router_;
  struct Renumbering {
    Claim at{};               ///< The first claim after the latest change of the number's address.
    bool is_restart = false;  ///< Whether that was a restart. The rest is of the unbroken run of restarts that it ends.
    Claim previous{};         ///< The first claim after the change before the run.
    std::set<PeerIndex> restarted_from{};
  };
  std::map<Peer, Renumbering> renumbered_;
  /// The peers for which another incarnation may be meant than was last met, and which have not been found to have it.
  std::set<PeerIndex> renamed_;
  std::map<PeerIndex, std::uint64_t> successors_;  ///< `Restart::successor` of the last restart at each address.
  std::optional<Registration> registration_;
  std::shared_ptr<const MachineMemory> machine_state_;
  std::optional<MachineMemory> path_notes_, inboxes_;
  Surveyor surveyor_{*this};
  std::unique_ptr<shm::LocalTransport> shm_;
  std::unique_ptr<Transport> datagrams_;
  std::optional<PolledTransport> polled_shm_, polled_datagrams_;
  bool closed_in_order_ = false;  ///< Whether `close` has run its course, and nothing stopped the transports before.
  CloseReport report_;
};

}  // namespace sennit::fabric
