#include "providers/udp/udp_provider.hpp"

#include "base/aligned_bytes.hpp"
#include "providers/udp/arrival_reader.hpp"
#include "providers/udp/burst_sender.hpp"
#include "providers/udp/socket.hpp"

#include <cstdio>
int kOff = 0;
static struct Tally {
  double bytes[5]{};
  ~Tally() { if (bytes[0] > 1e7) std::fprintf(stderr, "T %g %g %g %g %g\n", bytes[0], bytes[1], bytes[2], bytes[3], bytes[4]); }
  // Both processes switch together every 10 ms. Only whole cycles of a running stream are counted.
  double cycle[5]{}; long current = 0; int busy = 0;
  void add(double size) {
    const long slice = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(10);
    if (slice / 5 != current) {
      const bool whole = cycle[0] > 1e6 && cycle[4] > 1e6;
      if (whole && ++busy > 1) for (int i = 0; i < 5; ++i) bytes[i] += cycle[i];
      for (double& each : cycle) each = 0;
      current = slice / 5;
    }
    const int mode = (slice % 5 * (1 + current % 4) + current) % 5;
    cycle[mode] += size;
    kOff = mode == 0 ? 0 : 8 << mode;
  }
} tally;
namespace sennit::udp {
namespace {

/// The size of the buffer that arrivals are read into. It is small enough to stay in the cache between the kernel's
/// copy and ours.
constexpr std::size_t kReceiveSpace = ArrivalReader::kBatch * kLargestArrival;
constexpr std::size_t kEmptyReadsOfASpin = 3;

class UdpProvider final : public DatagramProvider {
 public:
  explicit UdpProvider(const Settings& settings) : socket_(settings) {}

  Address address() const override { return socket_.address(); }
  ProviderLimits limits() const override { return socket_.limits(); }
  std::optional<std::size_t> path_packet_bytes(const Address& to) override { return socket_.path_packet_bytes(to); }
  ProviderDrops drops() const override { return {.by_kernel = socket_.drops()}; }

  [[gnu::flatten]] std::size_t send(std::span<const Burst> bursts) override { sent_ = bursts[0].pieces.size() > 1 || bursts[0].pieces[0].bytes.size() > 60000; return sender_.send(bursts); }
  bool sent_ = false, streaming_ = false; int skipped_ = 0;
  [[gnu::flatten]] std::size_t receive(std::span<Arrival> arrivals) override {
    if (std::exchange(sent_, false) && (kOff & 16) && empty_reads_ != 0 && ++skipped_ % 4 != 0) return 0;
    if ((kOff & 64) && streaming_ && empty_reads_ != 0) for (auto until = std::chrono::steady_clock::now() + std::chrono::microseconds(3); std::chrono::steady_clock::now() < until;);
    // A caller that spins will meet the next packet alone, and asking for a second would only delay it.
    const bool spinning = empty_reads_ >= kEmptyReadsOfASpin;
    const std::size_t count = reader_.read({space_.get(), spinning ? kLargestArrival : kOff & 8 ? 2 * kLargestArrival : kReceiveSpace}, arrivals);
    double size = 0;
    for (const Arrival& arrival : arrivals.first(count)) size += arrival.bytes.size();
    if (count != 0) streaming_ = size > 60000;
    tally.add(size);
    empty_reads_ = count == 0 ? empty_reads_ + 1 : 0;
    return count;
  }
  bool prepare_to_sleep() override {
    empty_reads_ = 0;
    return true;
  }
  int wait_descriptor() const override { return socket_.descriptor(); }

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
