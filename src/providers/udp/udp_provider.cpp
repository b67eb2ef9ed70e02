#include "providers/udp/udp_provider.hpp"

#include "base/aligned_bytes.hpp"
#include "providers/udp/arrival_reader.hpp"
#include "providers/udp/burst_sender.hpp"
#include "providers/udp/socket.hpp"

namespace sennit::udp {
namespace {

/// The size of the buffer that arrivals are read into. It is small enough to stay in the cache between the kernel's
/// copy and ours.
constexpr std::size_t kReceiveSpace = ArrivalReader::kBatch * kLargestArrival;
constexpr std::size_t kEmptyReadsOfASpin = 3;

class UdpLane final : public DatagramLane {
 public:
  UdpLane(const Socket& socket, bool reads_bounces)
      : sender_(socket, BurstSender::Role::lane), reader_(socket, reads_bounces) {}

  bool send(const Burst& burst) override { return sender_.send({&burst, 1}) != 0; }
  bool receive(Bytes space, Arrival& arrival) override { return reader_.read(space, {&arrival, 1}) != 0; }

 private:
  BurstSender sender_;
  ArrivalReader reader_;
};

class UdpProvider final : public DatagramProvider {
 public:
  explicit UdpProvider(const Settings& settings) : socket_(settings) { socket_.add_room(settings.socket_bytes); }

  Address address() const override { return socket_.address(); }
  ProviderLimits limits() const override { return socket_.limits(); }
  std::optional<std::size_t> path_packet_bytes(const Address& to) override { return socket_.path_packet_bytes(to); }
  ProviderDrops drops() const override { return {.by_kernel = socket_.drops()}; }

  [[gnu::flatten]] std::size_t send(std::span<const Burst> bursts) override {
    const std::size_t taken = sender_.send(bursts);
    if (taken != 0) reader_.expect_from(bursts[taken - 1].to);
    return taken;
  }
  [[gnu::flatten]] std::size_t receive(std::span<Arrival> arrivals) override {
    // A caller that spins will meet the next packet alone, and asking for a second would only delay it.
    const bool spinning = empty_reads_ >= kEmptyReadsOfASpin;
    const std::size_t count = reader_.read({space_.get(), spinning ? kLargestArrival : kReceiveSpace}, arrivals);
    empty_reads_ = count == 0 ? empty_reads_ + 1 : 0;
    return count;
  }
  bool prepare_to_sleep() override {
    empty_reads_ = 0;
    return true;
  }
  int wait_descriptor() const override { return socket_.wait_descriptor(); }
  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override {
    return std::make_unique<UdpLane>(socket_, number == 0);
  }

 private:
  Socket socket_;
  BurstSender sender_{socket_};
  ArrivalReader reader_{socket_};
  std::size_t empty_reads_ = 0;
  AlignedBytes space_ = make_aligned_bytes(kReceiveSpace);
};

}  // namespace

std::unique_ptr<DatagramProvider> make_provider(const Settings& settings) {
  return std::make_unique<UdpProvider>(settings);
}

}  // namespace sennit::udp
