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
  };

  /// What has happened with one peer.
  struct Log {
    std::deque<std::size_t> to_send;   ///< Sizes of payloads.
    std::uint64_t sent = 0, next = 0;  ///< Bytes of this session's streams, out and in.
    std::uint64_t received = 0, wrong = 0;
    int opened = 0, new_lives = 0;
    std::vector<Errc> endings;
    bool awaited = false;
  };

  Station();
  explicit Station(const Options& options);

  const Address& address() const { return address_; }
  LocalTransport& transport() { return *transport_; }
  PeerIndex index_of(const Address& peer) { return peers_.intern(peer); }
  std::uint32_t known_peers() const { return peers_.size(); }
  Log& log(const Address& peer) { return logs_[index_of(peer)]; }

  void send(const Address& peer, std::size_t size, int count = 1);
  void await(const Address& peer);
  void step();
  /// Called in `record_arrived`, before the payload is looked at.
  std::function<void()> before_copy;

 private:
  Backlog backlog(PeerIndex peer) const override;
  bool next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) override;
  void released(std::uint64_t) override {}
  void record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size, ConstBytes first) override;
  Landing landing(PeerIndex) override { return {.size = 1}; }
  void landed(PeerIndex, std::size_t) override {}
  bool waiting_on(PeerIndex peer) const override { return logs_.contains(peer) && logs_.at(peer).awaited; }
  void session_opened(PeerIndex peer, bool new_life) override;
  void session_ended(PeerIndex peer, Errc reason) override;

  Address address_;
  PeerTable peers_;
  Statistics statistics_;
  std::map<PeerIndex, Log> logs_;
  std::unique_ptr<LocalTransport> transport_;
};

/// Steps the stations until `done`. Returns false if that takes absurdly long. A station left out is as if paused.
bool run_until(const std::vector<Station*>& stations, const std::function<bool()>& done);

}  // namespace sennit::shm
