// One incarnation of one simulated process: the shipped messaging and reliable layers, over a simulated provider,
// driven as a real endpoint's progress loop drives them. Destroying it is a crash.
#pragma once

#include <memory>
#include <optional>

#include "messaging/messenger.hpp"
#include "reliable/options.hpp"
#include "sim/world/crew.hpp"
#include "sim/world/device.hpp"
#include "sim/world/job_directory.hpp"
#include "sim/world/socket.hpp"
#include "sim/world/world.hpp"

namespace sennit::sim {

/// The application. It hears of completions as a `Sink`, and may call the library only from `run`.
class Program : public messaging::Sink {
 public:
  /// Called in every turn of the progress loop. Returns when it wants a turn if nothing arrives.
  virtual Time run(Time now) = 0;

  void accessed(messaging::RemoteAccess, Counter*) override {}
};

struct ProcessOptions {
  /// Its key is replaced, and an incarnation of 0 by a seeded one.
  reliable::Options library{.job_key = Secret({})};
  /// The incarnation that the application names for a node, or 0.
  std::function<std::uint64_t(Node)> named_incarnation;
  std::size_t most_expanded_peers = messaging::kMostExpandedPeers;
  std::uint32_t epoch = 0;  ///< As in `EndpointOptions`.
  SocketOptions socket;
  std::optional<DeviceOptions> device;
  CrewOptions crew;
  Duration wake_delay = std::chrono::microseconds(2);  ///< From a packet's arrival to the turn that takes it.
  bool shares_liveness = false;  ///< With the other processes of its host, which must have the same clock.
  bool has_inbox = false;        ///< Whether it takes part in bundles, for which it must share its liveness.
  bool spins = false;    ///< Whether it waits without sleeping, and so notices what neighbours put in its inbox.
  Duration core_wait{};  ///< If not 0, a process that a packet wakes first waits up to so long for its core.
  Duration send_time{};  ///< What sending a burst adds to a turn. Reading one adds a quarter of that.
};

class Process final : private Event, private Socket::Owner, private messaging::Sink {
 public:
  Process(World& world, Node node, const ProcessOptions& options, Program& program);
  ~Process() override;

  PeerIndex peer(Node node) { return peers_.intern(world_.topology().address_of(node)); }
  Node node_of(PeerIndex peer) const { return world_.topology().node_at(peers_.address_of(peer)); }
  const Statistics& statistics() const { return statistics_; }
  /// Turns of the progress loop so far.
  std::uint64_t turns() const { return turns_; }

  Socket& socket() { return *socket_; }
  messaging::Messenger& messenger() { return messenger_; }
  /// Follows each posting call, unless more posts follow at once.
  void posted();
  void give_up(PeerIndex peer) { transport_->abort(peer, Errc::peer_unreachable); }
  void leave_last_words(std::uint64_t words) { world_.witnesses.leave_last_words(node_, words); }
  std::optional<std::uint64_t> last_words_of(PeerIndex peer) const;
  Duration silence_of(PeerIndex peer) { return transport_->silence_of(peer, clock_.read(world_.now())); }
  Duration press_machine_of(PeerIndex peer) { return transport_->press_machine_of(peer, clock_.read(world_.now())); }
  void open_region(RegionKey key, Bytes memory, const RegionOptions& options = {});
  void close_region(RegionKey key) { regions_.close(key); }

  /// Gives the program a turn by then.
  void wake(Time when);
  /// Nothing runs until then, as under SIGSTOP. Packets gather in the socket.
  void pause_until(Time end);
  /// Starts the orderly close, from the program's turn. It takes at most `linger`.
  void close(Duration linger);
  /// Set once the close is over.
  const std::optional<CloseReport>& close_report() const { return close_report_; }

 private:
  enum class Stage : std::uint8_t { open, settling, lingering, closed };

  /// One turn of the progress loop.
  void fire() override;
  void packet_waiting() override;
  HostMemory& host() { return world_.host_memories[world_.topology().host_of(node_)]; }
  void continue_closing(Time now);
  /// The processor time of the turn that has just ended.
  Duration charge_turn(Time now, bool busy);

  void completed(Completion& completion, PeerIndex peer, Counter* counter, bool enqueue) override;
  void accessed(messaging::RemoteAccess access, Counter* counter) override { program_.accessed(access, counter); }
  void peer_changed(PeerEvent& event, PeerIndex peer) override;
  void operations_moved(PeerIndex peer) override { program_.operations_moved(peer); }

  World& world_;
  Node node_;
  Program& program_;
  Duration wake_delay_;
  Duration core_wait_, send_time_;
  bool spins_;
  Clock clock_;
  Statistics statistics_;
  PeerTable peers_;
  JobDirectory directory_{world_.topology()};
  messaging::RegionTable regions_;
  messaging::Messenger messenger_;
  Crew crew_;
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Transport> transport_;

  Time free_at_{};  ///< No turn starts before this.
  std::uint64_t turns_ = 0;
  std::uint64_t charged_packets_ = 0, charged_bytes_ = 0;
  std::uint64_t handed_on_ = 0;  ///< `packets_handed_on` when the neighbours were last told.
  Time spinning_since_ = kNever;
  bool has_news_ = false;  ///< Something has completed since the program's last turn.

  Stage stage_ = Stage::open;
  Time linger_ends_ = kNever;
  std::optional<CloseReport> close_report_;
};

}  // namespace sennit::sim
