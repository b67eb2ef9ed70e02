#include "job/collectives/algorithms/one_machine.hpp"

#include "base/byte_order.hpp"
#include "base/default_float_mode.hpp"
#include "job/collectives/algorithms/subtree.hpp"
#include "job/collectives/algorithms/tree_exchange.hpp"
#include "job/collectives/combine.hpp"

namespace sennit::collectives {
namespace {

using Kind = Collective::Kind;

// Ranks that never come together, as when they share cores, wait in vain in one of so many calls.
constexpr std::uint64_t kLongestStride = 256;

bool suits_slots(const Arguments& arguments) {
  switch (arguments.kind) {
    case Kind::barrier:
      return true;
    case Kind::broadcast:
      return arguments.out.size() <= SharedSlots::kMostBytes;
    case Kind::reduce:
    case Kind::all_reduce:
      return arguments.in.size() <= SharedSlots::kMostBytes && arguments.reduction.op != ReduceOp::custom;
    default:
      return false;
  }
}

ConstBytes own_part(const Call& call) {
  const Arguments& arguments = call.arguments();
  if (arguments.kind == Kind::barrier) return {};
  if (arguments.kind != Kind::broadcast) return arguments.in;
  return call.rank() == arguments.root ? arguments.out : Bytes();
}

void take_result(const Call& call, const SharedSlots& slots) {
  const Arguments& arguments = call.arguments();
  const bool is_root = call.rank() == arguments.root;
  if (arguments.out.empty()) return;
  if (arguments.kind == Kind::broadcast && !is_root) {
    copy_bytes({slots.part_of(arguments.root), arguments.out.size()}, arguments.out);
  } else if (arguments.kind == Kind::all_reduce || (arguments.kind == Kind::reduce && is_root)) {
    const DefaultFloatMode default_mode;
    const Hierarchy& tree = call.layout().by_machine();
    const Bytes result = arguments.out.first(arguments.in.size());
    const std::size_t elements = result.size() / arguments.reduction.element.size_bytes;
    slots.combine(tree, result, [&](void* value, const void* left, const void* right) {
      arguments.reduction.combine(value, left, right, elements);
    });
    finish_reduction(arguments.reduction, result, tree.size());
  }
}

}  // namespace

std::uint64_t OneMachine::count(const Arguments& arguments, const Layout& layout) {
  const bool is_one_machine = layout.has_real_machines() && layout.by_machine().machines().size() == 1;
  return is_one_machine && suits_slots(arguments) ? ++suitable_calls_ : 0;
}

bool OneMachine::opens_slots(const Call& call) { return call.number_for_slots() == SharedSlots::kCallsBeforeOpening; }

Task OneMachine::open_slots(Call& call) {
  OneMachine& self = call.one_machine();
  const Scratch name(call, sizeof(std::uint64_t));
  if (call.rank() == 0) {
    store(name.bytes().data(), self.channel_.draw_memory_name());
    self.attach(call, load<std::uint64_t>(name.bytes().data()));
  }
  const Position source = call.layout().by_machine().position_of(0);
  co_await exchange_concatenated(call, Blocks::only(source, name.bytes().size()), name.bytes());
  if (call.rank() != 0) self.attach(call, load<std::uint64_t>(name.bytes().data()));
}

void OneMachine::attach(const Call& call, std::uint64_t name) {
  const Layout& layout = call.layout();
  const Address& neighbour = layout.address_of(call.exchange_role().neighbours().front());
  memory_ = channel_.attach_memory(name, SharedSlots::bytes_for(layout.size()), neighbour);
  if (memory_) slots_.emplace(memory_.get(), layout.size(), call.rank());
}

bool OneMachine::try_call(Call& call) {
  const std::uint64_t number = call.number_for_slots();
  if (!slots_ || number == 0 || (number & (stride_ - 1)) != 0 || !call.may_spin() || !channel_.is_open()) return false;
  Channel::Spin spin;
  const bool met = slots_->meet(call.sequence(), call.arguments().signature.bits(), own_part(call),
                                [&] { return channel_.keep_spinning(spin); });
  stride_ = met ? 1 : std::min(2 * stride_, kLongestStride);
  if (met) take_result(call, *slots_);
  return met;
}

}  // namespace sennit::collectives
