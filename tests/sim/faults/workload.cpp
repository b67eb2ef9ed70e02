#include "sim/faults/workload.hpp"

#include <algorithm>

namespace sennit::sim {
namespace {

constexpr Tag kIdBits = ~Tag{0} << 32;

}  // namespace

void Workload::post_burst(Actor& actor) {
  Node peer = draw_peer(actor);
  for (std::uint64_t left = 1 + random_.below(mix_.most_at_once); left > 0; --left) {
    if (random_.chance(0.3)) peer = draw_peer(actor);
    if (random_.chance(mix_.remote_access)) {
      access(actor, peer);
    } else if (random_.chance(0.2)) {
      fish(actor);
    } else {
      send(actor, peer);
    }
  }
}

void Workload::send(Actor& actor, Node to) {
  Op& op = actor.draft(Operation::send, to);
  op.buffer = draw_buffer(draw_size());
  op.untagged = random_.chance(mix_.untagged);
  op.has_data = op.untagged || random_.chance(0.7);
  op.tag = random_.below(mix_.tags) | (op.has_data ? 0 : op.id << 32);
  op.injected = op.buffer.size() <= Limits::inject_bytes && random_.chance(mix_.inject);
  op.fenced = random_.chance(mix_.fence);
  if (!actor.post(op) || !actors_[to] || !random_.chance(mix_.receive_soon)) return;
  Actor& receiver = *actors_[to];
  const Operation kind = random_.chance(mix_.peek) ? Operation::peek : Operation::receive;
  receiver.at(shortly(), [this, &receiver, &op, kind] { seek(receiver, op, kind); });
}

Op* Workload::seek(Actor& actor, const Op& message, Operation kind) {
  const std::uint64_t id = ledger_.ops.size();
  Op& op = actor.draft(kind, random_.chance(mix_.wildcard) ? kAnyNode : message.owner->node);
  op.untagged = message.untagged;
  op.tag = message.tag;
  if (random_.chance(mix_.wildcard)) op.ignore = pick<Tag>(random_, {kIdBits, kIdBits | 1, ~Tag{0}});
  post_seeker(actor, op, message.buffer.size());
  return id < ledger_.ops.size() ? &op : nullptr;
}

void Workload::fish(Actor& actor) {
  const Node from = random_.chance(mix_.wildcard) ? kAnyNode : draw_peer(actor);
  Op& op = actor.draft(random_.chance(mix_.peek) ? Operation::peek : Operation::receive, from);
  op.untagged = random_.chance(mix_.untagged);
  op.tag = random_.below(mix_.tags);
  op.ignore = pick<Tag>(random_, {0, kIdBits, kIdBits | 1, ~Tag{0}});
  post_seeker(actor, op, std::min<std::size_t>(mix_.largest_bytes, 64 << 10));
}

void Workload::post_seeker(Actor& actor, Op& op, std::size_t size) {
  if (op.kind == Operation::peek) {
    op.action = pick(random_, {PeekAction::look, PeekAction::claim, PeekAction::claim, PeekAction::discard});
    actor.post(op);
    return;
  }
  op.multi = op.untagged && random_.chance(0.4);
  size = random_.chance(mix_.too_small) ? random_.below(size) : size + any_magnitude(random_, 8 << 10);
  op.buffer = op.multi ? Buffer(2 * size + 64) : draw_buffer(size);
  if (actor.post(op) && random_.chance(mix_.cancel)) actor.at(shortly(), [&actor, &op] { actor.cancel(op); });
}

void Workload::access(Actor& actor, Node to) {
  const bool writes = random_.chance(0.5);
  const std::uint64_t atomics = pick(random_, {0, 0, 1, 3});
  const bool reads = random_.chance(0.4) || (!writes && atomics == 0);

  Access& access = ledger_.accesses.emplace_back(Access{.id = ledger_.accesses.size()});
  access.data_bytes = writes || reads ? (draw_size() / kCellBytes + 1) * kCellBytes : 0;
  const std::uint64_t more_cells = any_magnitude(random_, Limits::atomic_bytes / kCellBytes - 1);
  access.cells = 1 + more_cells / pick(random_, {1, 64});
  access.changing = !writes && atomics == 0 && random_.chance(0.3);
  access.memory = Buffer(access.data_bytes + access.cells * kCellBytes);
  std::ranges::fill(access.memory.bytes(), std::byte{0});
  std::ranges::copy(pattern(~access.id, access.data_bytes), access.memory.bytes().begin());
  const auto latest =
      std::ranges::find(ledger_.incarnations.rbegin(), ledger_.incarnations.rend(), to, &Incarnation::node);
  access.target = &*latest;

  const RemoteAddress region = open_region(access, access.target->died == kNever ? actors_[to].get() : nullptr);
  bool accepted = !writes || post_on_region(actor, Operation::write, access, region);
  for (std::uint64_t i = 0; accepted && i < atomics; ++i) {
    accepted = post_on_region(actor, Operation::atomic, access, region + access.data_bytes);
  }
  if (accepted && reads) post_on_region(actor, Operation::read, access, region);
}

RemoteAddress Workload::open_region(Access& access, Actor* target) {
  RemoteAddress region{RegionKey{mix(access.id + 1)}, random_.below(1ULL << 40) * kCellBytes};
  access.refused = target == nullptr || random_.chance(mix_.refused);
  if (target == nullptr) return region;
  RegionOptions options{.base = region.offset};
  enum class Flaw { none, rights, key, bounds };
  const Flaw flaw = access.refused ? pick(random_, {Flaw::rights, Flaw::key, Flaw::bounds}) : Flaw::none;
  if (flaw == Flaw::rights) options.rights = Rights::none;
  target->process().open_region(region.key, access.memory.bytes(), options);
  disturb_region(access, *target, region.key);
  if (flaw == Flaw::key) region.key = RegionKey{random_.next()};
  if (flaw == Flaw::bounds) region.offset += access.memory.size();
  return region;
}

void Workload::disturb_region(Access& access, Actor& target, RegionKey key) {
  for (int i = 0; access.changing && i < 8; ++i) {
    target.at(shortly(), [this, &access] {
      if (access.retired_by == nullptr) access.memory.fill(pattern(random_.next(), access.memory.size()));
    });
  }
  if (!random_.chance(mix_.refused)) return;
  target.at(shortly(), [this, &access, &target, key] {
    world_.trace.say("{} closes region {}", target.incarnation().name(), access.id);
    access.closed = true;
    target.process().close_region(key);
    access.retire(kOnce);
  });
}

bool Workload::post_on_region(Actor& actor, Operation kind, Access& access, RemoteAddress region) {
  Op& op = actor.draft(kind, access.target->node);
  op.access = &access;
  op.fenced = random_.chance(mix_.fence);
  if (kind == Operation::read) {
    op.buffer = draw_buffer(access.memory.size());
  } else if (kind == Operation::write) {
    op.buffer = draw_buffer(access.data_bytes);
    op.has_data = random_.chance(0.3);
    op.injected = access.data_bytes <= Limits::inject_bytes && random_.chance(mix_.inject);
  } else {
    op.lane = static_cast<std::uint32_t>(access.ops.size());
    op.injected = random_.chance(mix_.inject);
    if (!op.injected && random_.chance(0.7)) op.buffer = Buffer(access.cells * kCellBytes);
  }
  return actor.post(op, region);
}

Node Workload::draw_peer(const Actor& actor) {
  const Node nodes = world_.topology().nodes();
  const Node self = actor.node();
  if (mix_.to_hub != 0 && self != 0 && random_.chance(mix_.to_hub)) return 0;
  return random_.chance(0.03) ? self : static_cast<Node>((self + 1 + random_.below(nodes - 1)) % nodes);
}

std::size_t Workload::draw_size() {
  const std::size_t most = std::min(mix_.largest_bytes, std::max<std::size_t>(bytes_left_, 300));
  const std::size_t size = random_.chance(0.3) ? random_.below(most) : any_magnitude(random_, most);
  bytes_left_ -= std::min(bytes_left_, size);
  return size;
}

}  // namespace sennit::sim
