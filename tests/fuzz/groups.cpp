// One rank calls the public `Group::split`, on a thread of its own, and uses its part. The other ranks give any colours
// and keys, and alter what they send it. The rank must get a part that it is in, or an `Error`; and if nothing was
// altered, the right part.
#include <future>

#include "harness/neighbourhood.hpp"
#include "harness/target.hpp"
#include "job/collectives/runtime.hpp"

namespace sennit::fuzz {
namespace {

using namespace collectives;

/// What each rank gives to the all-gather that `split` is.
struct Choice {
  int colour, key;
};

struct Station {
  Station(Domain& domain, const Address& address)
      : peers(domain), queue(domain), endpoint(domain, peers, queue, {.address = address}) {}
  ~Station() { endpoint.close(Duration::zero()); }

  AddressVector peers;
  CompletionQueue queue;
  Endpoint endpoint;
};

/// Decides what becomes of the messages that the victim is sent.
struct Lies {
  void alter(Transfer& transfer) {
    Data& bytes = copies.emplace_back(transfer.bytes.begin(), transfer.bytes.end());
    for (unsigned count = input.below(4); count != 0; --count, told = true) {
      const unsigned how = input.below(8);
      if (how == 0) {
        transfer.data ^= std::uint64_t{1} << input.below(64);
      } else if (how == 1) {
        bytes.resize((bytes.size() + input.number()) % 128);
      } else if (bytes.size() >= sizeof(int)) {
        const auto word = static_cast<int>(input.number());
        std::memcpy(&bytes[input.get() % (bytes.size() / sizeof word) * sizeof word], &word, sizeof word);
      }
    }
    transfer.bytes = bytes;
  }

  Input& input;
  Address victim;
  std::deque<Data> copies{};
  bool told = false;
};

class Liar final : Channel {
 public:
  Liar(Domain& domain, const std::shared_ptr<const Layout>& layout, Rank rank, const Choice& choice, Lies& lies)
      : lies_(lies),
        choices_(layout->size()),
        unused_(domain),
        station_(domain, layout->address_of(rank)),
        channel_(station_.endpoint, station_.peers, unused_),
        group_(engine_.add_group({}, layout, rank)) {
    engine_.start(
        group_,
        {Collective::Kind::all_gather, {&choice, 1, kSplitChoice}, {choices_.data(), choices_.size(), kSplitChoice}});
  }
  ~Liar() { station_.endpoint.close(Duration::zero()); }

  void serve() {
    while (const std::optional<Completion> completion = station_.queue.next(Duration::zero()))
      engine_.completed(*completion);
  }

 private:
  Status post(const Transfer& transfer) override {
    Transfer altered = transfer;
    if (transfer.operation() == Operation::send && *transfer.peer == lies_.victim) lies_.alter(altered);
    return channel_.post(altered);
  }
  bool cancel(Listener& listener) override { return channel_.cancel(listener); }
  void give_up(const Address& peer) override { channel_.give_up(peer); }
  std::optional<Address> sender_of(const Completion& received) override { return channel_.sender_of(received); }

  Lies& lies_;
  std::vector<Choice> choices_;
  Counter unused_;
  Station station_;
  EndpointChannel channel_;
  Engine engine_{*this};
  Communicator& group_;
};

/// The victim's program. Returns the members of its part, or nothing if `split` failed.
std::optional<std::vector<int>> split(Group& world, Choice choice, bool by_machine) try {
  Group part = by_machine ? world.split_by_machine() : world.split(choice.colour, choice.key);
  require(part.rank() < part.size() && part.job_rank(part.rank()) == world.rank(), "a rank is in its own part");
  std::vector<int> members(part.size());
  for (int member = 0; member < part.size(); ++member) members[member] = part.job_rank(member);
  const Request barrier = part.start({Collective::Kind::barrier});
  part.abort();
  return members;
} catch (const Error& error) {
  require(error.code() != Errc::ok, "a split fails with an error");
  return std::nullopt;
}

std::vector<int> part_of(Rank rank, const std::vector<Choice>& choices) {
  std::vector<int> members;
  for (int member = 0; member < std::ssize(choices); ++member) {
    if (choices[member].colour == choices[rank].colour) members.push_back(member);
  }
  std::ranges::sort(members, {}, [&](int member) { return std::pair(choices[member].key, member); });
  return members;
}

}  // namespace

void attack(Input input) {
  static Neighbourhood neighbourhood{Settings{}};
  Domain& domain = neighbourhood.domain();
  const Rank size = 2 + input.below(Neighbourhood::kSides - 1), victim = input.below(size);
  const bool by_machine = input.below(8) == 7;
  std::vector<Address> addresses;
  std::vector<Choice> choices;
  for (Rank rank = 0; rank < size; ++rank) {
    addresses.push_back(address_of(rank));
    choices.push_back({static_cast<int>(input.number()), static_cast<int>(input.number())});
  }
  if (by_machine) choices[victim] = {static_cast<int>(victim), 0};

  Lies lies{input, addresses[victim]};
  Station station(domain, lies.victim);
  const auto layout = std::make_shared<const Layout>(addresses);
  std::deque<Liar> liars;
  for (Rank rank = 0; rank < size; ++rank) {
    if (rank != victim) liars.emplace_back(domain, layout, rank, choices[rank], lies);
  }
  auto result = std::async(std::launch::async, [&] {
    const auto runtime =
        std::make_shared<Runtime>(Runtime::Resources{domain, station.endpoint, station.peers, station.queue});
    Group world = runtime->make_group({}, addresses, victim);
    return split(world, choices[victim], by_machine);
  });
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    for (Liar& liar : liars) liar.serve();
    std::this_thread::yield();
  }
  const auto members = result.get();
  require(lies.told || members == part_of(victim, choices), "a split among honest ranks gives the right part");
}

}  // namespace sennit::fuzz
