#include "job/collectives/algorithms/all_to_all.hpp"

#include <cmath>

#include "base/byte_order.hpp"
#include "job/collectives/algorithms/subtree.hpp"
#include "job/collectives/algorithms/tree_exchange.hpp"
#include "job/collectives/combine.hpp"

namespace sennit::collectives {
namespace {

/// One stage of forwarding, in positions. The two lists are as long, and start with this rank itself.
struct Stage {
  std::vector<Position> to, from;
  /// Returns the index, in `to`, of the partner that blocks for this destination are forwarded to.
  std::function<std::size_t(Position destination)> partner_for;
};

/// The header that precedes each block in a bundle.
struct BlockHeader {
  Rank source;
  Position destination;
  std::uint64_t size_bytes;
};

bool gateways_suit(const Hierarchy& tree) {
  return std::ranges::all_of(tree.machines(), [&](NodeId node) {
    const std::size_t ranks = tree[node].end - tree[node].begin;
    return ranks <= kMostPartners && tree.machines().size() <= ranks * kMostPartners;
  });
}

/// The stages of forwarding through gateways. Of a machine's R ranks, number m mod R is its gateway to machine m.
std::vector<Stage> gateway_stages(const Hierarchy& tree, Position self) {
  const std::size_t home = tree.machine_of(self);
  const Position first = tree[tree.machines()[home]].begin, ranks = tree[tree.machines()[home]].end - first;
  const Position index = self - first;
  std::vector<Position> local, remote{self};
  for (Position i = 0; i < ranks; ++i) local.push_back(first + (index + i) % ranks);
  for (std::size_t machine = index; machine < tree.machines().size(); machine += ranks) {
    const Hierarchy::Node& node = tree[tree.machines()[machine]];
    if (machine != home) remote.push_back(node.begin + home % (node.end - node.begin));
  }
  const auto to_gateway = [=, &tree](Position destination) -> std::size_t {
    const std::size_t machine = tree.machine_of(destination);
    return machine == home ? 0 : (machine + ranks - index) % ranks;
  };
  const auto across = [=, &tree](Position destination) -> std::size_t {
    const std::size_t machine = tree.machine_of(destination);
    if (machine == home) return 0;
    return 1 + machine / ranks - (home % ranks == index && home < machine);
  };
  const auto to_destination = [=](Position destination) -> std::size_t { return (destination + ranks - self) % ranks; };
  return {{local, local, to_gateway}, {remote, remote, across}, {local, local, to_destination}};
}

std::vector<Stage> bruck_stages(Position size, Position self) {
  const auto radix = static_cast<Position>(std::ceil(std::sqrt(size)));
  std::vector<Stage> stages;
  for (const Position stride : {Position{1}, radix}) {
    Stage& stage = stages.emplace_back();
    for (Position digit = 0; digit < radix && digit * stride < size; ++digit) {
      stage.to.push_back((self + digit * stride) % size);
      stage.from.push_back((self + size - digit * stride) % size);
    }
    stage.partner_for = [=](Position destination) { return (destination + size - self) % size / stride % radix; };
  }
  return stages;
}

/// Calls `visit(header, bytes)` for each block that the rank holds: those of its input, or else those in `bundles`.
template <class Visit>
void for_each_block(const Call& call, const std::optional<Scratch>& bundles, Visit visit) {
  const Arguments& arguments = call.arguments();
  const Hierarchy& tree = call.layout().by_machine();
  for (Rank rank = 0; !bundles && rank < tree.size(); ++rank) {
    const ConstBytes block = arguments.blocks.block(arguments.in, rank);
    if (!block.empty()) visit(BlockHeader{call.rank(), tree.position_of(rank), block.size()}, block);
  }
  for (ConstBytes rest = bundles ? bundles->bytes() : Bytes(); !rest.empty();) {
    const auto header = rest.size() >= sizeof(BlockHeader) ? load<BlockHeader>(rest.data()) : BlockHeader{tree.size()};
    if (std::max(header.source, header.destination) >= tree.size() ||
        header.size_bytes > rest.size() - sizeof(header)) {
      throw Error(Errc::protocol_error, "all_to_all: a peer sent a malformed bundle");
    }
    visit(header, rest.subspan(sizeof(header), header.size_bytes));
    rest = rest.subspan(sizeof(header) + header.size_bytes);
  }
}

/// The most bytes that one partner can have to forward: every block of the call. The sizes of other ranks' uneven
/// blocks are unknown, and no more than fits in a machine. Either way the sum over all partners cannot wrap.
std::uint64_t largest_bundle(const Call& call) {
  constexpr std::uint64_t kMoreThanAnyMemory = std::uint64_t{1} << 44;
  const Blocks& blocks = call.arguments().blocks;
  const std::uint64_t ranks = call.layout().size(), from_each = ranks * sizeof(BlockHeader) + blocks.total();
  return blocks.is_even() && from_each < kMoreThanAnyMemory / ranks ? ranks * from_each : kMoreThanAnyMemory;
}

/// Runs one stage of forwarding, which replaces the blocks in `held` by those that its partners send. Each bundle is
/// preceded by a message with its size.
Task run_stage(Call& call, const Stage& stage, std::optional<Scratch>& held) {
  const Hierarchy& tree = call.layout().by_machine();
  const std::size_t partners = stage.to.size();
  const Scratch size_messages(call, 2 * partners * sizeof(std::uint64_t));
  const std::span sizes_out(reinterpret_cast<std::uint64_t*>(size_messages.bytes().data()), partners);
  const std::span sizes_in(sizes_out.data() + partners, partners);
  std::ranges::fill(sizes_out, 0);
  std::vector<std::size_t> filled(partners);
  Batch sizes(call, kFirstDataLane), bundles(call, kFirstDataLane);
  for (std::size_t i = 1; i < partners; ++i) sizes.receive(tree.rank_at(stage.from[i]), bytes_of(sizes_in[i]));

  for_each_block(call, held, [&](const BlockHeader& header, ConstBytes block) {
    const std::size_t partner = stage.partner_for(header.destination);
    if (partner >= partners)
      throw Error(Errc::protocol_error, "all_to_all: a peer forwarded a block to the wrong rank");
    sizes_out[partner] += sizeof(header) + block.size();
  });
  const Blocks outgoing = Blocks::uneven(sizes_out.size(), [&](std::size_t i) { return sizes_out[i]; });
  const Scratch packed(call, outgoing.total());
  for_each_block(call, held, [&](const BlockHeader& header, ConstBytes block) {
    const std::size_t partner = stage.partner_for(header.destination);
    const Bytes place = packed.bytes().subspan(outgoing.offset(partner) + filled[partner]);
    copy_bytes(bytes_of(header), place);
    copy_bytes(block, place.subspan(sizeof(header)));
    filled[partner] += sizeof(header) + block.size();
  });
  for (std::size_t i = 1; i < partners; ++i) {
    bundles.send(tree.rank_at(stage.to[i]), bytes_of(sizes_out[i]));
    bundles.send(tree.rank_at(stage.to[i]), outgoing.block(packed.bytes(), i));
  }
  co_await sizes;

  for (std::size_t i = 1; i < partners; ++i) {
    if (sizes_in[i] <= largest_bundle(call)) continue;
    call.fail({.culprit = tree.rank_at(stage.from[i]),
               .reporter = call.rank(),
               .code = Errc::protocol_error,
               .cause = Failure::Cause::peer});
    co_await bundles;  // It never resumes, and keeps the bytes of the sends until they have ended.
  }
  sizes_in[0] = sizes_out[0];
  const Blocks incoming = Blocks::uneven(sizes_in.size(), [&](std::size_t i) { return sizes_in[i]; });
  held.emplace(call, incoming.total());
  for (std::size_t i = 1; i < partners; ++i) {
    bundles.receive(tree.rank_at(stage.from[i]), incoming.block(held->bytes(), i));
  }
  copy_bytes(outgoing.block(packed.bytes(), 0), held->bytes());
  co_await bundles;
}

void fail_on_counts(Call& call) {
  call.fail({.culprit = call.rank(), .code = Errc::invalid_argument, .cause = Failure::Cause::uneven_counts});
}

}  // namespace

Task all_to_all_direct(Call& call) {
  const Arguments& arguments = call.arguments();
  const Rank self = call.rank(), size = call.layout().size();
  Batch batch(call, kFirstDataLane);
  for (Rank step = 1; step < size; ++step) {
    const Rank from = (self + size - step) % size;
    batch.receive(from, arguments.receive_blocks.block(arguments.out, from));
  }
  // Each rank starts with another peer, so that no receiver has all senders at once.
  for (Rank step = 1; step < size; ++step) {
    const Rank to = (self + step) % size;
    batch.send(to, arguments.blocks.block(arguments.in, to));
  }
  copy_bytes(arguments.blocks.block(arguments.in, self), arguments.receive_blocks.block(arguments.out, self));
  co_await batch;
}

Task all_to_all_forwarded(Call& call) {
  const Arguments& arguments = call.arguments();
  const Hierarchy& tree = call.layout().by_machine();
  const Position self = tree.position_of(call.rank());
  const std::vector<Stage> stages = gateways_suit(tree) ? gateway_stages(tree, self) : bruck_stages(tree.size(), self);
  std::optional<Scratch> held;
  for (const Stage& stage : stages) co_await run_stage(call, stage, held);
  std::vector<bool> arrived(tree.size());
  std::size_t arrived_bytes = 0;
  bool sizes_agree = true;
  for_each_block(call, held, [&](const BlockHeader& header, ConstBytes block) {
    if (header.destination != self || arrived[header.source])
      throw Error(Errc::protocol_error, "all_to_all: a peer forwarded a block twice, or to the wrong rank");
    arrived[header.source] = true;
    arrived_bytes += block.size();
    const Bytes place = arguments.receive_blocks.block(arguments.out, header.source);
    sizes_agree = sizes_agree && block.size() == place.size();
    if (sizes_agree) copy_bytes(block, place);
  });
  if (sizes_agree && arrived_bytes == arguments.receive_blocks.total()) co_return;
  if (!arguments.has_own_counts()) throw Error(Errc::protocol_error, "all_to_all: a peer left out or changed a block");
  fail_on_counts(call);
}

Task compare_all_to_all_counts(Call& call) {
  const Arguments& arguments = call.arguments();
  std::uint64_t balance = 0;
  for (Rank peer = 0; peer < call.layout().size(); ++peer) {
    balance += hash_of_message(call.rank(), peer, arguments.blocks.size(peer));
    balance -= hash_of_message(peer, call.rank(), arguments.receive_blocks.size(peer));
  }
  return require_balance(call, balance);
}

Task require_balance(Call& call, std::uint64_t balance) {
  const Scratch scratch(call, sizeof(std::uint64_t));
  copy_bytes(bytes_of(balance), scratch.bytes());
  const Reduction sum = built_in(ReduceOp::sum, element_type_of<std::uint64_t>());
  co_await exchange_combined(call, sum, scratch.bytes(), scratch.bytes());
  if (load<std::uint64_t>(scratch.bytes().data()) != 0) fail_on_counts(call);
}

}  // namespace sennit::collectives
