#include "job/collectives/algorithms/select.hpp"

#include "job/collectives/algorithms/all_to_all.hpp"
#include "job/collectives/algorithms/broadcast.hpp"
#include "job/collectives/algorithms/gather_scatter.hpp"
#include "job/collectives/algorithms/neighbours.hpp"
#include "job/collectives/algorithms/one_machine.hpp"
#include "job/collectives/algorithms/reduce.hpp"
#include "job/collectives/algorithms/subtree.hpp"
#include "job/collectives/algorithms/tree_exchange.hpp"
#include "job/collectives/combine.hpp"

namespace sennit::collectives {
namespace {

using Kind = Collective::Kind;

// Blocks that are smaller than these cost more as messages of their own than bundled. See journal/collectives.md.
constexpr std::size_t kLeastBroadcastBlockBytes = 16 << 10;
constexpr std::size_t kLeastDirectBlockBytes = 2 << 10;
// Gateways cost a rank about four messages for each rank of its machine. Up to so many machines the direct way has no
// more, and they share a send for each machine too. See journal/bundles.md.
constexpr std::size_t kMostMachinesWithoutGateways = 4;

/// How many bytes the tree exchange would carry, if the call's data went inside it.
std::size_t exchanged_bytes(const Call& call) {
  const Arguments& arguments = call.arguments();
  constexpr std::size_t kImpossible = ~std::size_t{0};
  switch (arguments.kind) {
    case Kind::barrier:
      return 0;
    case Kind::broadcast:
      return arguments.out.size();
    case Kind::reduce:
    case Kind::all_reduce:
    case Kind::reduce_scatter:
      return &reduction_tree(call) == &call.layout().by_machine() ? arguments.in.size() : kImpossible;
    case Kind::all_to_all:
      return arguments.blocks.is_even() ? arguments.in.size() * call.layout().size() : kImpossible;
    default:
      return arguments.blocks.total();
  }
}

/// Carries out any collective in a group of one, by copying the input to the output.
Task copy_own_data(Call& call) {
  const Arguments& arguments = call.arguments();
  if (arguments.kind != Kind::broadcast) copy_bytes(arguments.in, arguments.out);
  // A logical operation gives 0 or 1 in a group of any size.
  if (arguments.reduction.op >= ReduceOp::logical_or && arguments.reduction.op <= ReduceOp::logical_xor) {
    std::byte* const out = arguments.out.data();
    built_in(ReduceOp::logical_or, arguments.element)
        .combine(out, out, out, arguments.out.size() / arguments.element.size_bytes);
  }
  co_return;
}

Task reduce_small(Call& call) {
  const Arguments& arguments = call.arguments();
  const Scratch result(call, arguments.in.size());
  co_await exchange_combined(call, arguments.reduction, arguments.in, result.bytes());
  if (arguments.kind == Kind::reduce_scatter) {
    copy_bytes(arguments.blocks.block(result.bytes(), call.rank()), arguments.out);
  } else if (call.rank() == arguments.root) {
    copy_bytes(result.bytes(), arguments.out);
  }
}

Task gather_small(Call& call) {
  const Arguments& arguments = call.arguments();
  const Hierarchy& tree = call.layout().by_machine();
  const auto size_at = [&](Position position) { return arguments.blocks.size(tree.rank_at(position)); };
  const Blocks by_position = arguments.blocks.is_even() ? arguments.blocks : Blocks::uneven(tree.size(), size_at);
  const Scratch all(call, by_position.total());
  copy_bytes(arguments.in, by_position.block(all.bytes(), tree.position_of(call.rank())));
  co_await exchange_concatenated(call, by_position, all.bytes());
  if (arguments.kind == Kind::gather && call.rank() != arguments.root) co_return;
  for (Position position = 0; position < tree.size(); ++position) {
    copy_bytes(by_position.block(all.bytes(), position), arguments.blocks.block(arguments.out, tree.rank_at(position)));
  }
}

Task broadcast_small(Call& call, Bytes data) {
  const Position root = call.layout().by_machine().position_of(call.arguments().root);
  return exchange_concatenated(call, Blocks::only(root, data.size()), data);
}

Task scatter_small(Call& call) {
  const Arguments& arguments = call.arguments();
  const Scratch all(call, arguments.blocks.total());
  if (call.rank() == arguments.root) copy_bytes(arguments.in, all.bytes());
  co_await broadcast_small(call, all.bytes());
  copy_bytes(arguments.blocks.block(all.bytes(), call.rank()), arguments.out);
}

/// An all-to-all of small blocks: every rank gets the whole matrix, and keeps its column.
Task all_to_all_small(Call& call) {
  const Arguments& arguments = call.arguments();
  const Hierarchy& tree = call.layout().by_machine();
  const Blocks rows = Blocks::even(tree.size(), arguments.in.size());
  const Scratch matrix(call, rows.total());
  copy_bytes(arguments.in, rows.block(matrix.bytes(), tree.position_of(call.rank())));
  co_await exchange_concatenated(call, rows, matrix.bytes());
  for (Position position = 0; position < tree.size(); ++position) {
    copy_bytes(arguments.blocks.block(rows.block(matrix.bytes(), position), call.rank()),
               arguments.blocks.block(arguments.out, tree.rank_at(position)));
  }
}

Task run_inside_exchange(Call& call) {
  const Arguments& arguments = call.arguments();
  switch (arguments.kind) {
    case Kind::barrier:
      return exchange_signatures(call);
    case Kind::broadcast:
      return broadcast_small(call, arguments.out);
    case Kind::all_reduce:
      return exchange_combined(call, arguments.reduction, arguments.in, arguments.out);
    case Kind::reduce:
    case Kind::reduce_scatter:
      return reduce_small(call);
    case Kind::gather:
    case Kind::all_gather:
      return gather_small(call);
    case Kind::scatter:
      return scatter_small(call);
    default:
      break;
  }
  return all_to_all_small(call);
}

Task open_slots_and_run(Call& call) {
  co_await OneMachine::open_slots(call);
  co_await run_inside_exchange(call);
}

Task already_done(Call& /*call*/) { co_return; }

Task all_gather_large(Call& call) {
  const Arguments& arguments = call.arguments();
  const Blocks& blocks = arguments.blocks;
  if (blocks.total() / call.layout().size() >= kLeastBroadcastBlockBytes) {
    copy_bytes(arguments.in, blocks.block(arguments.out, call.rank()));
    co_await broadcast_blocks(call, blocks, arguments.out);
  } else {
    co_await gather_blocks(call, 0, blocks, arguments.in, arguments.out);
    co_await broadcast_segments(call, 0, arguments.out);
  }
}

Task all_to_all_large(Call& call) {
  const Blocks& blocks = call.arguments().blocks;
  const Hierarchy& tree = call.layout().by_machine();
  const bool direct_is_bundled = tree.machines().size() <= kMostMachinesWithoutGateways && call.channel().can_bundle();
  const bool bundles_save_packets = !direct_is_bundled && tree.machines().size() > 1 &&
                                    tree.machines().size() < tree.size() && blocks.is_even() &&
                                    blocks.size(0) < kLeastDirectBlockBytes;
  return tree.size() > kMostPartners || bundles_save_packets ? all_to_all_forwarded(call) : all_to_all_direct(call);
}

Task move_large_data(Call& call) {
  const Arguments& arguments = call.arguments();
  switch (arguments.kind) {
    case Kind::broadcast:
      return broadcast_segments(call, arguments.root, arguments.out);
    case Kind::reduce:
      return reduce_segments(call, Blocks::only(arguments.root, arguments.in.size()));
    case Kind::all_reduce:
      return all_reduce_segments(call);
    case Kind::gather:
      return gather_blocks(call, arguments.root, arguments.blocks, arguments.in, arguments.out);
    case Kind::scatter:
      return scatter_blocks(call, arguments.root, arguments.blocks, arguments.in, arguments.out);
    case Kind::all_gather:
      return all_gather_large(call);
    case Kind::reduce_scatter:
      return reduce_segments(call, arguments.blocks);
    default:
      return all_to_all_large(call);
  }
}

Task agree(Call& call) {
  const Task exchange = call.arguments().has_own_counts() ? compare_all_to_all_counts(call) : exchange_signatures(call);
  co_await exchange;
  call.note_agreement();
}

Task run_beside_exchange(Call& call) {
  const Task exchange = agree(call);
  co_await move_large_data(call);
  co_await exchange;
}

}  // namespace

Task run_collective(Call& call) {
  if (call.layout().size() == 1) return copy_own_data(call);
  if (call.arguments().kind == Kind::exchange) return exchange_with_neighbours(call);
  if (call.one_machine().try_call(call)) return already_done(call);
  if (OneMachine::opens_slots(call)) return open_slots_and_run(call);
  return exchanged_bytes(call) <= kSmallBytes ? run_inside_exchange(call) : run_beside_exchange(call);
}

}  // namespace sennit::collectives
