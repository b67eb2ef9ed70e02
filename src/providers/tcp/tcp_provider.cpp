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

using Origin = Connection::Origin;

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
      : key_(job_key(settings)), listener_(settings), connections_(settings.tcp_connections, listener_.descriptor()) {}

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
    Connection* connection = connections_.to(bursts[0].to);
    if (connection == nullptr && std::ranges::all_of(bursts, is_rejection))
      connection = connections_.of_stranger(bursts[0].to);
    if (connection == nullptr && !connections_.has_room(now())) return false;
    if (connection == nullptr) connection = dial(bursts[0], Segments::full);
    if (connection == nullptr || connection->stream.unsent_bytes() > kWindowBytes) return true;
    connection->stream.write(bursts);
    connections_.used(*connection);
    // One that was refused stays until it is read, which reports the bounce.
    if (connection->stream.error() != 0 && connection->stream.error() != ECONNREFUSED) end(*connection);
    return true;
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
    // The kernel reports descriptors in the same order for as long as they stay ready, so each gets only its share.
    const std::span<const epoll_event> ready = connections_.poll(events_);
    for (std::size_t i = 0; i < ready.size() && has_space(); ++i) {
      const epoll_event event = ready[(i + rounds_) % ready.size()];
      if (event.data.fd == listener_.descriptor()) {
        accept_callers();
      } else if (Connection* connection = connections_.with_descriptor(event.data.fd)) {
        if ((event.events & EPOLLOUT) != 0) connection->stream.flush();
        read(*connection, free_space_.size() / (ready.size() - i));
      }
    }
    ++rounds_;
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
              connections_.add({PacketStream(std::move(link.socket)), link.caller, Origin::accepted, now()}))
        read(*added, 0);
    }
  }

  void read(Connection& connection, std::size_t share) {
    batch_.clear();
    const Bytes space = free_space_.first(std::max(share, PacketStream::kLeastSpace));
    free_space_ = free_space_.subspan(connection.stream.read(space, batch_));
    for (Arrival& arrival : batch_) {
      if (connection.origin != Origin::accepted) {
        arrival.from = connection.peer;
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

  // A peer calls only if it has no connection, so one that we still have is stale. But if both have called at once,
  // they keep that of the lower address: with one connection for both directions, TCP's ACKs ride on data.
  void take_preface(Connection& connection, const Preface& preface) {
    const bool is_signed = same_signature(preface.signature, signature(connection.peer, preface.port, address()));
    connection.origin = is_signed ? Origin::verified : Origin::stranger;
    if (!is_signed) return;
    connection.peer.port = preface.port;
    const Connection* rival = connections_.to(connection.peer);
    const bool crossed = rival != nullptr && rival->origin == Origin::dialed && !rival->heard;
    if (rival == nullptr || !crossed || connection.peer < address()) connections_.prefer(connection);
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
    connections_.close(connection);
    if (!has_stalled) return;
    if (Connection* fresh = dial({.to = peer}, Segments::small)) connections_.used(*fresh);
  }

  const Secret key_;
  Listener listener_;
  Connections connections_;
  std::array<epoll_event, kEventsInPoll> events_{};
  std::size_t rounds_ = 0;  ///< How often the connections have been polled, which decides who is read first.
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
