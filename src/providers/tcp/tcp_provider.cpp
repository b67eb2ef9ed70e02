#include "providers/tcp/tcp_provider.hpp"

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/aligned_bytes.hpp"
#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "base/job_key.hpp"
#include "base/obstacles.hpp"
#include "base/typed_text.hpp"
#include "providers/tcp/connections.hpp"
#include "providers/tcp/listener.hpp"
#include "wire/packet.hpp"

namespace sennit::tcp {
namespace {

using namespace std::chrono_literals;
using Origin = Connection::Origin;

// TCP doubles its wait after each loss, so after an outage it may stay silent for as long again. A fresh connection is
// tried at once, also takes another flow, and is new to a firewall that has forgotten the old one.
constexpr int kStallsInPeerTimeout = 8;
constexpr Duration kShortestStall = 250ms, kLongestStall = 4s;

/// The size of the buffer that arrivals are read into, which stays in the cache between the kernel's copy and ours.
constexpr std::size_t kReceiveSpace = 512 << 10;
/// What peers may have on their way to one endpoint. So a connection that has more than this unsent is stuck, and
/// further packets for it are dropped.
constexpr std::size_t kWindowBytes = 2 << 20;
constexpr std::size_t kEventsInPoll = 32, kQuotedBytes = 128;

/// The first packet of a connection.
struct Preface {
  Digest signature;
  std::uint16_t port;  ///< Where the caller listens.
};

bool is_rejection(const Burst& burst) { return burst.pieces.size() == 1 && wire::is_rejection(burst.pieces[0].bytes); }

class TcpProvider final : public DatagramProvider {
 public:
  explicit TcpProvider(const Settings& settings)
      : key_(job_key(settings)),
        stall_limit_(std::clamp(settings.peer_timeout / kStallsInPeerTimeout, kShortestStall, kLongestStall)),
        longest_handshake_(std::clamp<Duration>(settings.peer_timeout / 2, stall_limit_, 4 * stall_limit_)),
        listener_(settings),
        connections_(settings.tcp_connections, listener_.descriptor()) {}

  Address address() const override { return listener_.address(); }
  ProviderLimits limits() const override {
    return {.packet_bytes = kPacketBytes,
            .burst_packets = ProviderLimits::most_burst_bytes / kPacketBytes,
            .burst_pieces = PacketStream::kMostBurstPieces,
            .receive_bytes = kWindowBytes};
  }

  std::size_t send(std::span<const Burst> bursts) override {
    std::span<const Burst> rest = bursts;
    while (!rest.empty()) {
      std::size_t count = 1;
      while (count < std::min(rest.size(), PacketStream::kMostBurstsInWrite) && rest[count].to == rest[0].to) ++count;
      if (!send_to_one(rest.first(count))) break;
      rest = rest.subspan(count);
    }
    return bursts.size() - rest.size();
  }

  std::size_t receive(std::span<Arrival> arrivals) override {
    if (taken_ == arrived_.size()) read_all();
    const std::size_t count = std::min(arrivals.size(), arrived_.size() - taken_);
    std::ranges::copy(std::span(arrived_).subspan(taken_, count), arrivals.begin());
    taken_ += count;
    return count;
  }

  int wait_descriptor() const override { return connections_.poll_descriptor(); }
  bool prepare_to_sleep() override { return taken_ == arrived_.size(); }

  int socket_to(const Address& peer) {
    const Connection* connection = connections_.to(peer);
    return connection != nullptr ? connection->stream.descriptor() : -1;
  }

 private:
  Digest signature(const Address& caller, std::uint16_t port, const Address& callee) const {
    return key_.sign("tcp preface 1", {bytes_of(caller), bytes_of(port), bytes_of(callee)});
  }

  /// Sends or drops bursts that have one destination. Returns false if they must wait for room among the connections.
  bool send_to_one(std::span<const Burst> bursts) {
    Connection* connection = carrier_to(bursts[0].to);
    if (connection == nullptr && std::ranges::all_of(bursts, is_rejection))
      connection = connections_.of_stranger(bursts[0].to);
    if (connection == nullptr && !connections_.has_room(now())) return false;
    if (connection == nullptr) connection = dial(bursts[0], Segments::full);
    if (connection == nullptr || connection->stream.unsent_bytes() > kWindowBytes) return true;
    connection->stream.write(bursts);
    if (has_just_connected(*connection)) set_limits(*connection);
    connections_.used(*connection);
    // One that was refused stays until it is read, which reports the bounce.
    if (connection->stream.error() != 0 && connection->stream.error() != ECONNREFUSED) end(*connection);
    return true;
  }

  /// The connection for the peer's packets, or null if they need a fresh one.
  Connection* carrier_to(const Address& peer) {
    Connection* connection = connections_.to(peer);
    if (connection == nullptr) return nullptr;
    const Time present = coarse_now();
    if (!connection->timeout) {
      // One that is overdue goes on beside the fresh one, since the peer may only be far away.
      connection->stream.flush();
      return connection->stream.has_written() || present - connection->opened_at < stall_limit_ ? connection : nullptr;
    }
    connection->timeout->correct(connection->stream, present);
    return connection;
  }

  static bool has_just_connected(const Connection& connection) {
    return !connection.stands() && connection.stream.has_written();
  }

  /// Call when a connection stands, and so its round trip is known.
  void set_limits(Connection& connection) const { connection.timeout.emplace(connection.stream, stall_limit_); }

  /// Of the attempts to reach a peer, the first to succeed carries its packets (RFC 8305). Returns false, and closes
  /// this one, if it has come too late.
  bool wins_race(Connection& connection) {
    if (!connection.retired) return true;
    const Connection* rival = connections_.to(connection.peer);
    const bool wins = rival == nullptr || !rival->stands();
    wins ? prefer(connection) : connections_.close(connection);
    return wins;
  }

  /// Has a connection that stands carry its peer's packets, with those that wait for a handshake.
  void prefer(Connection& connection) {
    if (Connection* attempt = connections_.to(connection.peer);
        attempt != nullptr && !attempt->stream.has_written() && !attempt->stands()) {
      connection.stream.take_over(attempt->stream);
      connections_.close(*attempt);
    }
    connections_.prefer(connection);
  }

  Connection* dial(const Burst& first, Segments segments) {
    Link link = listener_.dial(first.to, segments);
    if (!link.socket) {
      const int error = errno;
      if (error != ECONNREFUSED) note_send_error(address(), first.to, error);
      if (error == EMFILE || error == ENFILE) connections_.close_least_used();
      return nullptr;
    }
    Connection connection{PacketStream(std::move(link.socket)), first.to, Origin::dialed, now()};
    connection.stream.set_timeout(longest_handshake_);
    const Preface preface{signature(link.caller, address().port, first.to), address().port};
    const BurstPiece piece{bytes_of(preface)};
    connection.stream.queue({first.to, {&piece, 1}, sizeof preface});
    if (!first.pieces.empty()) {
      const ConstBytes start = first.pieces[0].bytes;
      const ConstBytes quote = start.first(std::min({start.size(), first.packet_bytes, kQuotedBytes}));
      connection.quote.assign(quote.begin(), quote.end());
    }
    Connection* added = connections_.add(std::move(connection));
    if (added != nullptr) connections_.prefer(*added);
    return added;
  }

  void read_all() {
    arrived_.clear();
    taken_ = 0;
    free_space_ = {space_.get(), kReceiveSpace};
    const Time present = coarse_now();
    was_away_ = present - std::exchange(polled_at_, present) > stall_limit_;
    // The kernel reports descriptors in the same order for as long as they stay ready, so each gets only its share.
    const std::span<const epoll_event> ready = connections_.poll(events_);
    for (std::size_t i = 0; i < ready.size() && has_space(); ++i) {
      const epoll_event event = ready[(i + rounds_) % ready.size()];
      if (event.data.fd == listener_.descriptor()) {
        accept_callers();
      } else if (Connection* connection = connections_.with_descriptor(event.data.fd)) {
        if (!connection->stands() && (event.events & EPOLLHUP) == 0 && !wins_race(*connection)) continue;
        if ((event.events & EPOLLOUT) != 0) connection->stream.flush();
        if (has_just_connected(*connection)) set_limits(*connection);
        read(*connection, free_space_.size() / (ready.size() - i));
      }
    }
    ++rounds_;
    if (was_away_) std::ranges::stable_sort(arrived_, {}, [](const Arrival& each) { return each.at.value_or(kNever); });
  }

  bool has_space() const { return free_space_.size() >= PacketStream::kLeastSpace; }

  // Each is read at once, so that it has carried something even if the next pushes it out.
  void accept_callers() {
    for (std::size_t i = 0; i < kEventsInPoll && has_space(); ++i) {
      Link link = listener_.accept();
      if (!link.socket) {
        if (errno == EMFILE || errno == ENFILE) connections_.close_least_used();
        return;
      }
      if (Connection* added =
              connections_.add({PacketStream(std::move(link.socket)), link.caller, Origin::accepted, now()})) {
        set_limits(*added);
        read(*added, 0);
      }
    }
  }

  void read(Connection& connection, std::size_t share) {
    batch_.clear();
    const Bytes space = free_space_.first(std::max(share, PacketStream::kLeastSpace));
    free_space_ = free_space_.subspan(connection.stream.read(space, batch_));
    const std::optional<Time> arrived_by = was_away_ ? long_past_arrival(connection.stream) : std::nullopt;
    for (Arrival& arrival : batch_) {
      if (connection.origin != Origin::accepted) {
        arrival.from = connection.peer;
        arrival.at = arrived_by;
        arrived_.push_back(arrival);
        connection.heard = true;
      } else if (arrival.bytes.size() == sizeof(Preface)) {
        take_preface(connection, load<Preface>(arrival.bytes.data()));
      } else {
        return connections_.close(connection);
      }
    }
    connections_.used(connection);
    if (connection.stream.error() != 0) end(connection);
  }

  /// The kernel keeps only a rough time, of the latest bytes. That is no use for round trips, but shows a pause.
  std::optional<Time> long_past_arrival(const PacketStream& stream) const {
    const Duration wait = stream.since_last_arrival();
    return wait > stall_limit_ ? std::optional(now() - wait) : std::nullopt;
  }

  // A peer calls only if it has no connection, so one that we still have is stale. But if both have called at once,
  // they keep that of the lower address: with one connection for both directions, TCP's ACKs ride on data.
  void take_preface(Connection& connection, const Preface& preface) {
    const bool is_signed = same_signature(preface.signature, signature(connection.peer, preface.port, address()));
    connection.origin = is_signed ? Origin::verified : Origin::stranger;
    if (!is_signed) return;
    connection.peer.port = preface.port;
    const Connection* rival = connections_.to(connection.peer);
    const bool crossed = rival != nullptr && rival->origin == Origin::dialed && !rival->heard;
    if (rival == nullptr || !crossed || connection.peer < address()) prefer(connection);
  }

  void end(Connection& connection) {
    const int error = connection.stream.error();
    if (error == ECONNREFUSED && !connection.quote.empty() && has_space()) {
      const Bytes quote = free_space_.first(connection.quote.size());
      free_space_ = free_space_.subspan(quote.size());
      std::ranges::copy(connection.quote, quote.begin());
      arrived_.push_back({.from = connection.peer, .bytes = quote, .packet_bytes = quote.size(), .bounced = true});
    } else if (error == EHOSTUNREACH || error == ENETUNREACH || error == EACCES) {
      note_rejection(address(), connection.peer, error);
    }
    // If the handshake got through and the data does not, the path may drop large packets without saying so.
    const Address peer = connection.peer;
    const bool has_stalled =
        error == ETIMEDOUT && connection.stream.has_written() && connections_.to(peer) == &connection;
    if (!has_stalled) return connections_.close(connection);
    const Duration round_trip = connection.stream.round_trip();
    connections_.close(connection);
    if (Connection* fresh = dial({.to = peer}, Segments::small)) {
      // If its handshake fails too, size was not the cause. It must then not win the race when the outage ends.
      fresh->stream.set_timeout(stall_limit_ + round_trip);
      connections_.used(*fresh);
    }
  }

  const Secret key_;
  /// How long the peer's kernel may leave anything unanswered, beyond a round trip, before a fresh connection is tried.
  const Duration stall_limit_;
  const Duration longest_handshake_;  ///< No session outlasts a longer round trip.
  Listener listener_;
  Connections connections_;
  std::array<epoll_event, kEventsInPoll> events_{};
  std::size_t rounds_ = 0;  ///< How often the connections have been polled, which decides who is read first.
  Time polled_at_ = coarse_now();
  bool was_away_ = false;  ///< Whether the poll before that was long ago.
  AlignedBytes space_ = make_aligned_bytes(kReceiveSpace);
  Bytes free_space_;              ///< The part of `space_` that holds no arrival.
  std::vector<Arrival> arrived_;  ///< What has been read, of which the caller has had the first `taken_`.
  std::size_t taken_ = 0;
  std::vector<Arrival> batch_;  ///< What one connection has just given.
};

}  // namespace

bool is_selected(const Settings& settings) { return std::ranges::count(names_in(settings.providers), "tcp") != 0; }

std::unique_ptr<DatagramProvider> make_provider(const Settings& settings) {
  return std::make_unique<TcpProvider>(settings);
}

int socket_to(DatagramProvider& provider, const Address& peer) {
  return dynamic_cast<TcpProvider&>(provider).socket_to(peer);
}

}  // namespace sennit::tcp
