#include "job/collectives/algorithms/tree_exchange.hpp"

#include "job/collectives/algorithms/subtree.hpp"
#include "job/collectives/combine.hpp"

namespace sennit::collectives {
namespace {

using Edge = ExchangeRole::Edge;

/// Passes the share of this rank's subtree to the subtrees that it serves, and theirs back. `size_of(node)` gives the
/// size of a share.
template <class SizeOf>
Task serve_as_gateway(Call& call, SizeOf size_of) {
  const ExchangeRole& role = call.exchange_role();
  const Hierarchy& tree = call.layout().by_machine();
  const std::size_t own_size = size_of(tree.children(tree.root())[role.own_index]);
  std::size_t total = own_size;
  for (const Edge& edge : role.served) total += size_of(edge.node);
  const Scratch scratch(call, total);
  const auto for_each_share = [&](auto visit) {
    Bytes rest = scratch.bytes().subspan(own_size);
    for (const Edge& edge : role.served) {
      visit(edge.rank, rest.first(size_of(edge.node)));
      rest = rest.subspan(size_of(edge.node));
    }
  };

  Batch inside(call, kGatewayLane), across(call, kExchangeLane);
  inside.receive(*role.parent, scratch.bytes().first(own_size));
  for_each_share([&](Rank peer, Bytes share) { across.receive(peer, share); });
  co_await inside;
  for (const Edge& edge : role.served) across.send(edge.rank, scratch.bytes().first(own_size));
  co_await across;
  for_each_share([&](Rank, Bytes share) { inside.send(*role.parent, share); });
  co_await inside;
}

void send_upwards(Batch& batch, const ExchangeRole& role, ConstBytes share) {
  if (role.parent) batch.send(*role.parent, share);
  for (const Edge& edge : role.outlets) batch.send(edge.rank, share, edge.lane);
}

}  // namespace

Task exchange_combined(Call& call, const Reduction& reduction, ConstBytes in, Bytes out) {
  const ExchangeRole& role = call.exchange_role();
  const Hierarchy& tree = call.layout().by_machine();
  const Blocks slots = Blocks::even(role.siblings.size() + 1, in.size());
  const Scratch scratch(call, slots.total());
  Batch batch(call, kExchangeLane);
  if (role.parent) batch.receive(*role.parent, out);
  for (std::size_t i = 0; i < role.siblings.size(); ++i) {
    const Edge& edge = role.siblings[i];
    batch.receive(edge.rank, slots.block(scratch.bytes(), i < role.own_index ? i : i + 1), edge.lane);
  }
  Task gateway;
  if (!role.served.empty()) gateway = serve_as_gateway(call, [size = in.size()](NodeId) { return size; });

  Bytes partial = slots.block(scratch.bytes(), role.siblings.empty() ? 0 : role.own_index);
  if (role.top == tree.root()) partial = out;
  if (tree.is_leaf(role.top)) {
    copy_bytes(in, partial);
  } else {
    const TreeView view{tree, {}, tree.position_of(call.rank())};
    co_await reduce_subtree(call, kExchangeLane, view, role.top, reduction, in, partial);
  }
  send_upwards(batch, role, partial);
  co_await batch;

  if (!role.siblings.empty()) {
    Operands operands;
    for (std::size_t i = 0; i <= role.siblings.size(); ++i) operands.add(slots.block(scratch.bytes(), i));
    operands.combine(batch, reduction, out, out);
    co_await batch;
  }
  for (const Edge& child : role.children) batch.send(child.rank, out);
  co_await batch;
  co_await gateway;
  finish_reduction(reduction, out, tree.size());
}

Task exchange_concatenated(Call& call, Blocks blocks, Bytes all) {
  const ExchangeRole& role = call.exchange_role();
  const Hierarchy& tree = call.layout().by_machine();
  const auto share_of = [&](NodeId node) { return blocks.range(all, tree[node].begin, tree[node].end); };
  // A subtree that gave all of the data, as that of a broadcast's root does, needs none of it back.
  const auto result_for = [&](NodeId node) { return share_of(node).size() == all.size() ? Bytes() : all; };

  Batch below(call, kExchangeLane), above(call, kExchangeLane);
  for (const Edge& child : role.children) below.receive(child.rank, share_of(child.node));
  if (role.parent) above.receive(*role.parent, result_for(role.top));
  for (const Edge& sibling : role.siblings) above.receive(sibling.rank, share_of(sibling.node), sibling.lane);
  Task gateway;
  if (!role.served.empty()) gateway = serve_as_gateway(call, [&](NodeId node) { return share_of(node).size(); });
  co_await below;

  send_upwards(above, role, share_of(role.top));
  co_await above;
  for (const Edge& child : role.children) below.send(child.rank, result_for(child.node));
  co_await below;
  co_await gateway;
}

}  // namespace sennit::collectives
