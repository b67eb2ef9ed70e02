#include "providers/multi_adapter/multi_adapter.hpp"

#include <fmt/core.h>
#include <sys/epoll.h>

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "base/file_descriptor.hpp"
#include "base/machine_adapters.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

using Providers = std::vector<std::unique_ptr<DatagramProvider>>;

/// The limits that hold on all of the adapters, since any burst may have to go by any, and a whole window may arrive at
/// one.
ProviderLimits common_limits(const Providers& providers) {
  ProviderLimits common = providers.front()->limits();
  for (const auto& provider : providers) {
    const ProviderLimits limits = provider->limits();
    for (const auto field :
         {&ProviderLimits::packet_bytes, &ProviderLimits::burst_packets, &ProviderLimits::burst_pieces,
          &ProviderLimits::send_depth, &ProviderLimits::receive_bytes, &ProviderLimits::flows}) {
      common.*field = std::min(common.*field, limits.*field);
    }
    common.needs_registration |= limits.needs_registration;
  }
  return common;
}

class MultiLane final : public DatagramLane {
 public:
  explicit MultiLane(std::vector<std::unique_ptr<DatagramLane>> lanes) : lanes_(std::move(lanes)) {}

  bool send(const Burst& burst) override { return lanes_[burst.adapter]->send(burst); }
  bool receive(Bytes space, Arrival& arrival) override {
    for (std::size_t turn = 0; turn < lanes_.size(); ++turn) {
      next_reader_ = (next_reader_ + 1) % lanes_.size();
      if (!lanes_[next_reader_]->receive(space, arrival)) continue;
      arrival.adapter = static_cast<std::uint8_t>(next_reader_);
      return true;
    }
    return false;
  }

 private:
  std::vector<std::unique_ptr<DatagramLane>> lanes_;  ///< One for each adapter.
  std::size_t next_reader_ = 0;
};

class MultiAdapter final : public DatagramProvider {
 public:
  explicit MultiAdapter(Providers providers)
      : providers_(std::move(providers)),
        limits_(common_limits(providers_)),
        any_readable_(own_or_throw(::epoll_create1(EPOLL_CLOEXEC), "create an epoll descriptor")),
        held_(providers_.size()) {
    for (const auto& provider : providers_) {
      epoll_event event{.events = EPOLLIN, .data = {}};
      if (::epoll_ctl(any_readable_.get(), EPOLL_CTL_ADD, provider->wait_descriptor(), &event) != 0) {
        throw_system_error("watch an adapter");
      }
    }
  }

  Address address() const override { return providers_.front()->address(); }
  std::vector<Address> adapters() const override {
    std::vector<Address> addresses;
    addresses.reserve(providers_.size());
    for (const auto& provider : providers_) addresses.push_back(provider->address());
    return addresses;
  }
  ProviderLimits limits() const override { return limits_; }
  std::optional<std::size_t> path_packet_bytes(const Address& to) override {
    return providers_.front()->path_packet_bytes(to);
  }
  ProviderDrops drops() const override {
    ProviderDrops total;
    for (const auto& provider : providers_) {
      const ProviderDrops drops = provider->drops();
      total.by_kernel += drops.by_kernel;
      total.by_adapter += drops.by_adapter;
    }
    return total;
  }

  std::size_t send(std::span<const Burst> bursts) override {
    std::size_t accepted = 0;
    while (accepted < bursts.size()) {
      const std::span<const Burst> rest = bursts.subspan(accepted);
      const std::uint8_t adapter = rest.front().adapter;
      const std::span run(rest.begin(),
                          std::ranges::find_if(rest, [&](const Burst& burst) { return burst.adapter != adapter; }));
      const std::size_t taken =
          providers_[adapter]->send(limits_.needs_registration ? with_keys_of(adapter, run) : run);
      unfinished_.insert(unfinished_.end(), taken, adapter);
      held_[adapter] += taken;
      accepted += taken;
      if (taken < run.size()) break;
    }
    return accepted;
  }

  // Bursts must seem to finish in order, so one that is done waits for earlier ones on other adapters.
  std::size_t unfinished_sends() override {
    while (!unfinished_.empty() && held_[unfinished_.front()] > providers_[unfinished_.front()]->unfinished_sends()) {
      --held_[unfinished_.front()];
      unfinished_.pop_front();
    }
    return unfinished_.size();
  }

  std::size_t receive(std::span<Arrival> arrivals) override {
    const std::size_t share = std::max<std::size_t>(arrivals.size() / providers_.size(), 1);
    std::size_t count = 0;
    for (std::size_t turn = 0; turn < providers_.size() && count < arrivals.size(); ++turn) {
      next_reader_ = (next_reader_ + 1) % providers_.size();
      const std::size_t end = count + providers_[next_reader_]->receive(arrivals.subspan(count, share));
      for (; count < end; ++count) arrivals[count].adapter = static_cast<std::uint8_t>(next_reader_);
    }
    return count;
  }

  int wait_descriptor() const override { return any_readable_.get(); }
  bool prepare_to_sleep() override {
    bool quiet = true;
    for (const auto& provider : providers_) quiet &= provider->prepare_to_sleep();
    return quiet;
  }

  std::optional<MemoryKey> register_memory(ConstBytes range) override {
    std::vector<MemoryKey> keys;
    keys.reserve(providers_.size());
    for (const auto& provider : providers_) {
      const std::optional<MemoryKey> key = provider->register_memory(range);
      if (!key) {
        release(keys);
        return std::nullopt;
      }
      keys.push_back(*key);
    }
    // The first adapter's key stands for them all.
    const MemoryKey first = keys.front();
    keys_[first] = std::move(keys);
    return first;
  }
  void deregister_memory(MemoryKey key) override {
    if (const auto entry = keys_.extract(key)) release(entry.mapped());
  }

  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override {
    std::vector<std::unique_ptr<DatagramLane>> lanes;
    for (const auto& provider : providers_) {
      if (!lanes.emplace_back(provider->open_lane(number))) return nullptr;
    }
    return std::make_unique<MultiLane>(std::move(lanes));
  }

 private:
  std::span<const Burst> with_keys_of(std::uint8_t adapter, std::span<const Burst> bursts) {
    if (adapter == 0) return bursts;
    pieces_.clear();
    for (const Burst& burst : bursts) {
      for (const BurstPiece& piece : burst.pieces) {
        const auto keys = keys_.find(piece.key);
        pieces_.push_back({piece.bytes, keys != keys_.end() ? keys->second[adapter] : MemoryKey{}});
      }
    }
    bursts_.assign(bursts.begin(), bursts.end());
    std::span<const BurstPiece> rest = pieces_;
    for (Burst& burst : bursts_) {
      burst.pieces = rest.first(burst.pieces.size());
      rest = rest.subspan(burst.pieces.size());
    }
    return bursts_;
  }

  void release(const std::vector<MemoryKey>& keys) {
    for (std::size_t i = 0; i < keys.size(); ++i) providers_[i]->deregister_memory(keys[i]);
  }

  Providers providers_;
  ProviderLimits limits_;
  FileDescriptor any_readable_;
  std::size_t next_reader_ = 0;
  /// For each burst that has not been reported finished, oldest first, the adapter that it went by.
  std::deque<std::uint8_t> unfinished_;
  std::vector<std::size_t> held_;  ///< For each adapter, how many of the bursts in `unfinished_` went by it.
  std::unordered_map<MemoryKey, std::vector<MemoryKey>> keys_;
  std::vector<Burst> bursts_;
  std::vector<BurstPiece> pieces_;
};

std::unique_ptr<DatagramProvider> open_on_port(const ProviderFactory& open, Settings settings,
                                               std::uint16_t preferred) {
  if (settings.port != 0) return open(settings);
  try {
    settings.port = preferred;
    return open(settings);
  } catch (const Error&) {
    settings.port = 0;
    return open(settings);
  }
}

}  // namespace

std::unique_ptr<DatagramProvider> open_adapters(const ProviderFactory& open, Settings settings,
                                                const std::vector<std::string>& interfaces) {
  if (interfaces.size() > kMostAdapters) {
    throw Error(Errc::bad_setting, fmt::format("SENNIT_INTERFACE may name at most {} interfaces", kMostAdapters));
  }
  // Peers that have yet to be told of our other adapters look for them at the port of the first.
  constexpr int kTriesForOnePort = 8;
  Providers providers;
  const auto has_other_port = [&](const auto& each) { return each->address().port != providers[0]->address().port; };
  for (int tries = 0; tries < kTriesForOnePort && (tries == 0 || std::ranges::any_of(providers, has_other_port));
       ++tries) {
    providers.clear();
    for (const std::string& interface : interfaces) {
      settings.interface = interface;
      providers.push_back(providers.empty() ? open(settings)
                                            : open_on_port(open, settings, providers.front()->address().port));
    }
  }
  if (providers.size() == 1) return std::move(providers.front());
  return std::make_unique<MultiAdapter>(std::move(providers));
}

}  // namespace sennit
