#include "sim/faults/actor.hpp"

#include <algorithm>
#include <utility>

namespace sennit::sim {

using namespace std::chrono_literals;

namespace {

std::uint64_t library_incarnation(const Ledger& ledger, std::uint32_t number) {
  return mix(mix(ledger.plan.seed) + number) | 1;
}

/// In a third of the runs every process is told the incarnations that run as it starts, as in a job, and so introduces
/// itself. In another third it is told half of them, and in the rest none.
std::vector<std::uint64_t> names_at_start(const Ledger& ledger, const Incarnation& self) {
  Random random(library_incarnation(ledger, self.number));
  const double share = static_cast<double>(mix(ledger.plan.seed) % 3) / 2;
  std::vector<std::uint64_t> names(ledger.current.size());
  for (Node node = 0; node < names.size(); ++node) {
    const Incarnation* peer = ledger.current[node];
    const bool starts_with_us = self.number < names.size();  // The first of each node has the node's number.
    if (random.chance(share) && (starts_with_us || peer != nullptr))
      names[node] = library_incarnation(ledger, starts_with_us ? node : peer->number);
  }
  return names;
}

}  // namespace

Actor::Actor(World& world, Ledger& ledger, Checkers& checkers, Node node)
    : world_(world),
      ledger_(ledger),
      checkers_(checkers),
      incarnation_(ledger.add_incarnation(node, world.now())),
      named_(names_at_start(ledger, incarnation_)),
      process_(world, node, options(), *this) {
  world_.trace.say("{} starts", incarnation_.name());
}

ProcessOptions Actor::options() const {
  ProcessOptions options = ledger_.plan.processes[node()];
  options.library.incarnation = library_incarnation(ledger_, incarnation_.number);
  options.library.settings.cipher = cipher_of(ledger_.plan.mode, ledger_.plan.seed, incarnation_.number);
  options.named_incarnation = [this](Node peer) { return named_[peer]; };
  return options;
}

Actor::~Actor() {
  incarnation_.died = std::min(incarnation_.died, world_.now());
  ledger_.current[incarnation_.node] = nullptr;
}

void Actor::at(Time when, std::function<void()> task) {
  tasks_.emplace(when, std::move(task));
  process_.wake(when);
}

Time Actor::run(Time now) {
  if (process_.close_report()) {
    world_.trace.say("{} has closed", incarnation_.name());
    incarnation_.died = now;
    incarnation_.closed = true;
    ledger_.current[incarnation_.node] = nullptr;
  }
  if (telling() && !incarnation_.closing && !process_.messenger().pinging()) {
    for (const Incarnation* restarted : std::exchange(told_of_, {})) {
      world_.trace.say("{} knows of {}", incarnation_.name(), restarted->name());
      for (const auto& checker : checkers_) checker->told(incarnation_, *restarted);
    }
  }
  while (!incarnation_.closing && !tasks_.empty() && tasks_.begin()->first <= now)
    tasks_.extract(tasks_.begin()).mapped()();
  if (telling() && !incarnation_.closing && !process_.messenger().pinging()) return now;
  return incarnation_.closing || tasks_.empty() ? kNever : tasks_.begin()->first;
}

bool Actor::post(Op& op, RemoteAddress remote) {
  if (world_.trace.readable()) world_.trace.say("post {}", op.name());
  const Status status = op.is_message() || op.access != nullptr ? submit_outgoing(op, remote) : submit_incoming(op);
  world_.trace.fold(op.id, status.code());
  if (status == Errc::try_again) {
    world_.trace.say("  try again");
    ledger_.ops.pop_back();
    return false;
  }
  if (!status.ok()) throw Violation(kNoNeedlessFailure, "{} was refused with {}", op.name(), name(status.code()));
  if (op.kind == Operation::send || op.kind == Operation::write) perhaps_register(op);
  if (op.access != nullptr) op.access->ops.push_back(&op);
  if (world_.random.chance(0.7)) process_.posted();
  return true;
}

void Actor::perhaps_register(Op& op) {
  if (op.buffer.size() == 0 || world_.random.chance(0.5)) return;
  const RegionKey key{op.id};
  process_.open_region(key, op.buffer.bytes(), {.rights = Rights::none});
  at(world_.now() + any_magnitude(world_.random, 30s), [this, key] { process_.close_region(key); });
}

Status Actor::submit_outgoing(Op& op, RemoteAddress remote) {
  messaging::Messenger& messenger = process_.messenger();
  const PeerIndex peer = process_.peer(op.peer);
  const auto posting = op.injected ? messaging::Posting::inject : messaging::Posting::normal;
  SendOptions options{.context = &op, .untagged = op.untagged, .fence = op.fenced};
  if (op.has_data) options.data = op.id;
  // The end of an injected operation is reported only if it has a counter, which is passed on and never looked at.
  if (op.injected) options.counter = reinterpret_cast<Counter*>(this);
  const bool is_varied = ledger_.plan.seed >= kFirstSeedWithAccumulates && op.access != nullptr;
  if (is_varied && op.kind != Operation::atomic && !op.injected && op.buffer.scatter().size() == 1)
    return submit_backwards(op, remote, options);
  if (op.kind == Operation::read) return messenger.read(peer, remote, op.buffer.scatter(), options);
  if (op.kind == Operation::atomic) {
    const std::vector<std::uint64_t> addends(op.access->cells, 1ULL << (8 * op.lane));
    void* result = op.buffer.size() > 0 ? op.buffer.bytes().data() : nullptr;
    if (is_varied && result == nullptr && !op.injected) {
      op.accumulates = options.copy = true;
      return messenger.accumulate(peer, remote, addends, {.type = AtomicType::u64}, options);
    }
    const Atomic add{.count = addends.size(), .operand = addends.data(), .result = result};
    return messenger.atomic(peer, remote, add, options, posting);
  }
  options.copy = !op.injected && op.buffer.size() <= Limits::inject_bytes && world_.random.chance(0.1);
  op.buffer.fill(pattern(op.id, op.buffer.size()));
  const Status status = op.is_message() ? messenger.send(peer, op.tag, op.buffer.gather(), options, posting)
                                        : messenger.write(peer, remote, op.buffer.gather(), options, posting);
  if (op.injected || options.copy) op.buffer.poison();
  return status;
}

// With both sides strided from their last cell to their first, the memory ends up as after a plain read or write.
Status Actor::submit_backwards(Op& op, RemoteAddress remote, SendOptions options) {
  messaging::Messenger& messenger = process_.messenger();
  const PeerIndex peer = process_.peer(op.peer);
  const Strides strides = strides_of<std::uint64_t>({{op.buffer.size() / kCellBytes, -1}});
  const std::size_t last = op.buffer.size() - kCellBytes;
  std::byte* const first = &op.buffer.bytes()[last];
  options.remote_strides = &strides;
  if (op.kind == Operation::read) return messenger.read(peer, remote + last, {first, strides}, options);
  op.buffer.fill(pattern(op.id, op.buffer.size()));
  if (op.id % 2 == 0) return messenger.write(peer, remote + last, {first, strides}, options);
  return messenger.accumulate(peer, remote + last, {first, strides}, {AtomicOp::write, AtomicType::u64}, options);
}

Status Actor::submit_incoming(Op& op) {
  messaging::Messenger& messenger = process_.messenger();
  ReceiveOptions options{.context = &op, .ignore = op.ignore, .untagged = op.untagged};
  if (op.multi) options.multi_min_free = 1 + op.buffer.size() / 4;
  if (op.kind == Operation::discard) return messenger.discard(claims_.at(op.claim), options);
  if (op.claim != nullptr) return messenger.receive_claimed(claims_.at(op.claim), op.buffer.scatter(), options);
  const PeerIndex from = op.peer == kAnyNode ? messaging::kAnySource : process_.peer(op.peer);
  if (op.kind == Operation::peek) return messenger.peek(from, op.tag, op.action, options);
  return messenger.receive(from, op.tag, op.buffer.scatter(), options);
}

void Actor::cancel(Op& receive) {
  if (receive.done() || receive.canceled) return;
  world_.trace.say("cancel #{}", receive.id);
  // The completion may come from within the call.
  receive.canceled = true;
  receive.canceled = process_.messenger().cancel(&receive);
  process_.posted();
}

void Actor::tell_of(const Incarnation& restarted) {
  world_.trace.say("{} is told of {}", incarnation_.name(), restarted.name());
  told_of_.push_back(&restarted);
  named_[restarted.node] = 0;
  process_.messenger().restarts().told(process_.peer(restarted.node));
  process_.messenger().ping(process_.peer(restarted.node)).check();
  process_.posted();
}

void Actor::close(Duration linger) {
  world_.trace.say("{} begins to close", incarnation_.name());
  incarnation_.closing = true;
  incarnation_.began_closing = world_.now();
  process_.close(linger);
}

void Actor::completed(Completion& completion, PeerIndex peer, Counter*, bool) {
  Op* op = static_cast<Op*>(completion.context);

  const Node node = peer == messaging::kAnySource ? kAnyNode : process_.node_of(peer);
  const Report report{completion, incarnation_, node, op, origin_of(completion, op), world_.now()};
  world_.trace.fold(op != nullptr ? op->id : 0, completion.status.code(), completion.size);
  if (world_.trace.readable()) {
    world_.trace.say("done {}: {}, {}{}", op != nullptr ? op->name() : incarnation_.name(),
                     name(completion.status.code()), explain(completion.status.outcome()),
                     report.origin != nullptr ? fmt::format(", got #{}", report.origin->id) : "");
  }
  for (const auto& checker : checkers_) checker->completed(report);
  if (report.origin != nullptr) record_arrival(report);
  if (op != nullptr && (!op->multi || completion.buffer_released)) record_end(report);
}

Op* Actor::origin_of(const Completion& completion, const Op* op) {
  if (!completion.status.ok() && completion.status != Errc::truncated) return nullptr;
  if (op != nullptr) {
    if (op->kind == Operation::discard) return op->claim->messages.front();
    if (op->is_message() || op->access != nullptr || (op->multi && !completion.has_data)) return nullptr;
  }
  if (Op* origin = ledger_.origin_of(completion)) return origin;
  throw Violation(kDelivered, "{} got something that nobody sent", incarnation_.name());
}

void Actor::record_arrival(const Report& report) {
  Op& origin = *report.origin;
  Op* op = report.op;
  const bool only_seen = op != nullptr && op->kind == Operation::peek && op->action != PeekAction::discard;
  origin.truncated = report.completion.status == Errc::truncated;
  origin.delivered = !only_seen && !origin.truncated;
  if (op == nullptr) return;
  op->messages.push_back(&origin);
  if (op->seeks() && (!only_seen || op->action == PeekAction::claim)) origin.taker = op;
  if (op->action != PeekAction::claim) return;
  op->session = incarnation_.of[report.peer].session;
  take_up_claim(*op, report.completion.claim);
}

void Actor::record_end(const Report& report) {
  Op& op = *report.op;
  op.ended = report.now;
  op.posted_before_end = ledger_.ops.size();
  op.status = report.completion.status;
  op.buffer.poison();
  if (!op.status.ok() || op.peer == kAnyNode) return;
  const Incarnation* answered = op.access != nullptr  ? op.access->target
                                : op.taker != nullptr ? op.taker->owner
                                                      : nullptr;
  Incarnation::Acquaintance& peer = incarnation_.of[op.peer];
  if (answered == nullptr || peer.session != op.session) return;
  peer.known = answered;
  peer.proved = std::max(peer.proved, op.posted);
}

void Actor::take_up_claim(const Op& peek, Claim claim) {
  claims_[&peek] = claim;
  at(world_.now() + any_magnitude(world_.random, 2s), [this, &peek, claim] {
    const Op& message = *peek.messages.front();
    Op& op = draft(world_.random.chance(0.3) ? Operation::discard : Operation::receive, message.owner->node);
    op.claim = &peek;
    op.buffer = Buffer(message.buffer.size() / (world_.random.chance(ledger_.plan.mix.too_small) ? 2 : 1));
    if (!post(op)) take_up_claim(peek, claim);
  });
}

void Actor::peer_changed(PeerEvent& event, PeerIndex peer) {
  const Node node = process_.node_of(peer);
  const bool restarted = event.kind == PeerEvent::Kind::restarted;
  world_.trace.fold(node, event.kind, event.reason);
  world_.trace.say("event at {}: n{} {}", incarnation_.name(), node,
                   restarted ? "has a new incarnation" : name(event.reason));
  for (const auto& checker : checkers_) checker->peer_changed(incarnation_, node, event, world_.now());
  if (restarted || event.kind == PeerEvent::Kind::closing) return;
  ++incarnation_.of[node].session;
  incarnation_.of[node].known = nullptr;
}

void Actor::operations_moved(PeerIndex peer) {
  const Node node = process_.node_of(peer);
  const std::uint32_t session = incarnation_.of[node].session;
  for (Op& op : ledger_.ops) {
    if (op.owner == &incarnation_ && op.peer == node && !op.done() && op.session + 1 == session) op.session = session;
  }
}

}  // namespace sennit::sim
