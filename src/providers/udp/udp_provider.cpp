#include "providers/udp/udp_provider.hpp"

#include <netinet/udp.h>
#include <deque>
#include "base/aligned_bytes.hpp"
#include "providers/udp/arrival_reader.hpp"
#include "providers/udp/burst_sender.hpp"
#include "providers/udp/crew.hpp"
#include "providers/udp/socket.hpp"
#include "transport/lanes.hpp"

namespace sennit::udp {
namespace {

/// The size of the buffer that arrivals are read into. It is small enough to stay in the cache between the kernel's
/// copy and ours.
constexpr std::size_t kReceiveSpace = ArrivalReader::kBatch * kLargestArrival;
constexpr std::size_t kEmptyReadsOfASpin = 3;

class UdpProvider final : public DatagramProvider, public Lanes {
 public:
  explicit UdpProvider(const Settings& settings) : socket_(settings) {}

  Address address() const override { return socket_.address(); }
  ProviderLimits limits() const override { return socket_.limits(); }
  std::optional<std::size_t> path_packet_bytes(const Address& to) override { return socket_.path_packet_bytes(to); }
  ProviderDrops drops() const override { return {.by_kernel = socket_.drops()}; }

  [[gnu::flatten]] std::size_t send(std::span<const Burst> bursts) override { return sender_.send(bursts); }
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
  int wait_descriptor() const override { return socket_.descriptor(); }

  std::size_t lane_count() const override { return lane_count_; }
  void run_on_lanes(const std::function<void(std::size_t)>& work) override {
    while (lanes_.size() < lane_count_)
      lanes_.emplace_back(socket_, lanes_.empty() ? socket_.descriptor() : socket_.flow_descriptor(lanes_.size()));
    crew_.run(work);
  }
  Bytes staging_of(std::size_t lane) override { return {lanes_[lane].space.get(), kLargestArrival}; }
  void send_on_lane(std::size_t lane, const Address& to, ConstBytes packets, std::size_t packet_bytes) override {
    SocketAddress address = SocketAddress::from(to);
    iovec piece{const_cast<std::byte*>(packets.data()), packets.size()};
    alignas(cmsghdr) std::byte control[CMSG_SPACE(2)]{};
    cmsghdr note{};
    note.cmsg_len = CMSG_LEN(2), note.cmsg_level = SOL_UDP, note.cmsg_type = UDP_SEGMENT;
    std::memcpy(control, &note, sizeof note);
    store(control + CMSG_LEN(0), static_cast<std::uint16_t>(packet_bytes));
    const msghdr message{&address, address.size(), &piece, 1, control, sizeof control, 0};
    ::sendmsg(lanes_[lane].descriptor, &message, 0);
  }
  bool receive_on_lane(std::size_t lane, Arrival& arrival) override {
    return lanes_[lane].reader.read(staging_of(lane), {&arrival, 1}, lane == 0) != 0;
  }

 private:
  struct Lane {
    Lane(const Socket& socket, int sending) : reader(socket), descriptor(sending) {}
    ArrivalReader reader;
    int descriptor;
    AlignedBytes space = make_aligned_bytes(kLargestArrival);
  };

  Socket socket_;
  BurstSender sender_{socket_};
  ArrivalReader reader_{socket_};
  std::size_t empty_reads_ = 0;
  AlignedBytes space_ = make_aligned_bytes(kReceiveSpace);
  const std::size_t lane_count_ =
      std::getenv("LANES") ? std::clamp<std::size_t>(std::atoi(std::getenv("LANES")), 1, kMost) : 1;
  std::deque<Lane> lanes_;
  Crew crew_{lane_count_};
};

}  // namespace

std::unique_ptr<DatagramProvider> make_provider(const Settings& settings) {
  return std::make_unique<UdpProvider>(settings);
}

}  // namespace sennit::udp
