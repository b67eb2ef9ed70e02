// A shm transport with the simplest client that can tell a wrong byte: it sends numbered records, and checks them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "providers/shm/shm_transport.hpp"

namespace sennit::shm {

/// An address that no other test, in any process, is using.
Address fresh_address();

class Station : TransportClient {
 public:
  struct Options {
    Address address = fresh_address();
    std::string key = "the job's key";
    Duration peer_timeout = Settings().peer_timeout;
    bool attach = false;
    Duration clock_ahead{};  ///< Of the machine's.
  };

  /// What has happened with one peer.
  struct Log {
    std::deque<std::size_t> to_send;   ///< Sizes of payloads.
    std::uint64_t sent = 0, next = 0;  ///< Bytes of this session's streams, out and in.
    std::uint64_t received = 0, wrong = 0;
    std::uint64_t pushed = 0, pushes_received = 0;
    std::vector<std::uint32_t> confirmed;  ///< The ids of our pushed messages.
    int opened = 0, new_incarnations = 0;
    std::vector<Errc> endings;
    bool awaited = false;
  };

  Station();
  explicit Station(const Options& options);

  const Address& address() const { return address_; }
  LocalTransport& transport() { return *transport_; }
  PeerIndex index_of(const Address& peer) { return peers_.intern(peer); }
  std::uint32_t known_peers() const { return peers_.size(); }
  const Statistics& statistics() const { return statistics_; }
  int loans() const { return loans_; }
  ConstBytes landing_place() const { return landing_; }
  Log& log(const Address& peer) { return logs_[index_of(peer)]; }

  void send(const Address& peer, std::size_t size, int count = 1);
  /// Pushes the next bytes of the stream as a message. Returns false if others are queued, or the transport refuses.
  bool push(const Address& peer, std::uint32_t id, std::size_t size, bool awaited = true);
  void await(const Address& peer);
  void step();
  /// Called in `record_arrived`, before the payload is looked at.
  std::function<void()> before_copy;
  /// What becomes of the pushed message with this id.
  std::function<Reception(std::uint32_t)> reception = [](std::uint32_t) { return Reception::placed; };
  /// What backlogs say of themselves.
  bool deferrable = false;
  /// What landings say of themselves.
  bool scratch = true;

 private:
  Backlog backlog(PeerIndex peer) const override;
  bool next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) override;
  void released(std::uint64_t) override { --loans_; }
  void record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size, ConstBytes first) override;
  Reception message_arrived(PeerIndex peer, const PushedMessage& message) override;
  void delivered(PeerIndex peer, std::uint32_t id) override { logs_[peer].confirmed.push_back(id); }
  Landing landing(PeerIndex peer) override;
  void landed(PeerIndex peer, std::size_t size) override;
  bool waiting_on(PeerIndex peer) const override { return logs_.contains(peer) && logs_.at(peer).awaited; }
  void session_opened(PeerIndex peer, bool new_incarnation) override;
  void session_ended(PeerIndex peer, Errc reason) override;
  static void check(Log& log, ConstBytes arrived);

  std::vector<std::byte> landing_ = std::vector<std::byte>(100000);
  int loans_ = 0;
  Address address_;
  Duration clock_ahead_;
  PeerTable peers_;
  Statistics statistics_;
  std::map<PeerIndex, Log> logs_;
  std::optional<Listener> listener_;
  std::unique_ptr<LocalTransport> transport_;
};

/// Steps the stations until `done`. Returns false if that takes absurdly long. A station left out is as if paused.
bool run_until(const std::vector<Station*>& stations, const std::function<bool()>& done);

/// Sends this much, and returns whether it arrived intact.
bool delivers(Station& from, Station& to, std::size_t size);
/// Steps the station alone until a session with the peer has ended.
bool ends(Station& station, const Address& peer);

/// Each sends the other 5,000 records of these sizes. Asserts that all arrive, intact and in order.
void exchange_both_ways(Station& a, Station& b, const std::function<std::size_t()>& next_size);

}  // namespace sennit::shm
