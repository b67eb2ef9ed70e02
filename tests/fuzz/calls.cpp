// Any series of calls to the public interface, sensible or not, on two endpoints of one domain.
#include "harness/neighbourhood.hpp"
#include "harness/operations.hpp"
#include "harness/target.hpp"

namespace sennit::fuzz {
namespace {

constexpr Duration kNoWait = Duration::zero();

class Program {
 public:
  explicit Program(Domain& domain) : domain_(domain), peers_(domain), queue_(domain), counter_(domain) {
    for (const unsigned side : {0, 1}) {
      peers_.insert(address_of(side));
      reopen(side);
    }
    replace_region(0, {});
  }
  ~Program() {
    for (auto& endpoint : endpoints_) endpoint->close(kNoWait);
    while (poll()) {
    }
  }

  void act(Input& input) {
    const unsigned choice = input.get(), side = choice % 2;
    Endpoint& endpoint = *endpoints_[side];
    const Peer peer{choice >> 6 == 3 ? static_cast<std::uint32_t>(input.number()) : 1 - side};
    // clang-format off
    switch (choice / 2 % 16) {
      case 0: case 1: case 2: poll(); break;
      case 3:  change_peers(peer, input); break;
      case 4:  replace_region(input.below(kRegions), {Rights(input.below(4)), input.number()}); break;
      case 5:  manage(side, peer, input); break;
      default: operations_.post(input, endpoint, peer, kAnyPeer);
    }
    // clang-format on
  }

 private:
  bool poll() {
    std::array<Completion, 3> completions;
    const std::size_t count = queue_.poll(completions);
    for (const Completion& completion : std::span(completions).first(count)) operations_.completed(completion);
    return count != 0;
  }

  void change_peers(Peer peer, Input& input) {
    const Address address = address_of(input.below(3));
    // clang-format off
    switch (input.below(3)) {
      case 0:  require(peers_.address_of(peers_.insert(address)) == address, "an entry names its address"); break;
      case 1:  (void)peers_.replace(peer, address); break;
      default: (void)peers_.remove(peer);
    }
    // clang-format on
  }

  void manage(unsigned side, Peer peer, Input& input) {
    Endpoint& endpoint = *endpoints_[side];
    // clang-format off
    switch (input.below(8)) {
      case 0:  endpoint.close(kNoWait); break;
      case 1:  reopen(side); break;
      case 2:  (void)endpoint.flush(kNoWait); break;
      case 3:  if (const auto event = endpoint.next_event()) (void)event->describe(); break;
      case 4:  (void)endpoint.route(peer); break;
      case 5:  (void)counter_.wait(input.number(), kNoWait); break;
      case 6:  queue_.interrupt(); break;
      default: domain_.progress();
    }
    // clang-format on
  }

  void reopen(unsigned side) {
    if (endpoints_[side]) endpoints_[side]->close(kNoWait);
    endpoints_[side].emplace(domain_, EndpointOptions{.address = address_of(side)});
    endpoints_[side]->enable(peers_, {&queue_, &queue_, &counter_, &counter_});
  }

  void replace_region(unsigned key, RegionOptions options) try {
    regions_[key].reset();
    memory_[key] = Data(kRegionBytes);
    options.key = RegionKey{key};
    options.write_counter = &counter_;
    regions_[key].emplace(domain_, memory_[key], options);
  } catch (const Error& error) {
    require(error.code() == Errc::invalid_argument, "only a bad range is refused");
  }

  Operations operations_{true};
  Domain& domain_;
  AddressVector peers_;
  CompletionQueue queue_;
  Counter counter_;
  std::array<Data, kRegions> memory_;
  std::array<std::optional<MemoryRegion>, kRegions> regions_;
  std::array<std::optional<Endpoint>, 2> endpoints_;
};

}  // namespace

void attack(Input input) {
  // Each has a thread, so they are kept, and only a few kinds are made.
  static std::map<std::uint8_t, Neighbourhood> neighbourhoods;
  const std::uint8_t kind = input.get() & 0x1f;
  Program program(neighbourhoods.try_emplace(kind, cramped_settings(kind)).first->second.domain());
  while (!input.empty()) program.act(input);
}

}  // namespace sennit::fuzz
