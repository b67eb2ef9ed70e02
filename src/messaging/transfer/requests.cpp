#include "messaging/transfer/requests.hpp"

#include <algorithm>
#include <vector>

#include "base/assert.hpp"
#include "base/memory_range.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging {
namespace {

// With the default queue: when it is full, 8,192 more are taken, up to 64 for each peer.
Quota place_quota(std::uint64_t limit) {
  return {limit, std::max<std::uint64_t>(limit / 4, 64), std::clamp<std::uint64_t>(limit / 512, 1, 64)};
}

Quota copy_quota() { return {kCopyBytes, kCopyBytes / 2, 2 * Limits::inject_bytes}; }

CopyQuota copy_quota_of(Operation operation, bool buffered) {
  if (operation != Operation::send) return kRmaCopies;
  return buffered ? kBufferedCopies : kMessageCopies;
}

}  // namespace

Requests::Requests(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers,
                   Completions& completions, Sink& sink, Statistics& statistics, const Settings& settings)
    : peer_states_(peer_states),
      control_messages_(control_messages),
      buffers_(buffers),
      completions_(completions),
      sink_(sink),
      statistics_(statistics),
      // Together with their reserves, the two fit the slab.
      places_{place_quota(std::min<std::uint64_t>(settings.send_queue, kSlots / 2)),
              place_quota(std::min<std::uint64_t>(settings.send_queue, kSlots / 4))},
      copies_{copy_quota(), copy_quota(), copy_quota()} {}

void Requests::lift_limit_on_messages() { places_[0] = place_quota(2 * kSlots); }

inline std::size_t Requests::copy_cost(CopyQuota quota, const Request& request) const {
  return copy_cost(quota, request.injected, request.buffer.copy ? request.buffer.size : 0, request.unlimited_copy);
}

inline bool Requests::take_buffer(Buffer& buffer, const Draft& draft, std::size_t copy_size) {
  if (draft.strides != nullptr) [[unlikely]] {
    const std::byte* first = draft.pieces[0].data();
    return draft.copy ? buffers_.copy(buffer, first, *draft.strides) : buffers_.refer(buffer, first, *draft.strides);
  }
  return draft.copy ? buffers_.copy(buffer, draft.pieces, copy_size) : buffers_.refer(buffer, draft.pieces);
}

Errc Requests::admit(PeerState& peer_state, const Draft& draft, Request*& admitted) {
  if (completions_.closing()) return Errc::closed;
  if (halted_ && draft.operation == Operation::send) return Errc::try_again;
  if (!barred_.empty() && draft.ping == Ping::no) [[unlikely]] {
    if (draft.options.fence && barred_.contains(draft.peer)) stop_posts(peer_state);
    if (is_stopped(draft.peer)) return Errc::canceled;
  }
  std::size_t copy_size = 0;
  if (draft.copy) {
    for (const ConstBytes& piece : draft.pieces) copy_size += piece.size();
    if (draft.strides != nullptr) copy_size = draft.strides->size_bytes();
  }
  if (draft.pieces.size() > Limits::pieces || (copy_size > Limits::inject_bytes && !draft.buffered))
    return Errc::too_large;
  if (has_impossible_piece(draft.pieces)) return Errc::invalid_argument;

  const bool is_rma = draft.operation != Operation::send;
  const CopyQuota quota = copy_quota_of(draft.operation, draft.buffered);
  const std::size_t cost = copy_cost(quota, draft.injected, copy_size, draft.options.unlimited_copy);
  const bool has_room = places_[is_rma].admits(peer_state.requests.pending[is_rma], 1) &&
                        (cost == 0 || copies_[quota].admits(peer_state.requests.copied_bytes[quota], cost));
  if (!has_room && draft.ping == Ping::no) [[unlikely]] {
    ++statistics_.posts_backpressured;
    return Errc::try_again;
  }

  Request* request = slab_.take();
  if (request == nullptr) return Errc::out_of_resources;
  request->buffer = {};
  if (!take_buffer(request->buffer, draft, copy_size)) {
    slab_.give_back(*request);
    return Errc::out_of_resources;
  }
  take_room(peer_state, is_rma, quota, cost);
  admitted = request;
  return Errc::ok;
}

// Once half of a limit is used, the application will soon be waiting for room.
bool Requests::is_awaited(const Draft& draft) const {
  const bool unobserved = (draft.injected || draft.options.quiet) && draft.options.counter == nullptr;
  return draft.operation != Operation::send || !unobserved || !places_[0].half_free() ||
         !copies_[copy_quota_of(draft.operation, draft.buffered)].half_free();
}

void Requests::enter(const Draft& draft, Request& request, bool awaited) {
  const SendOptions& options = draft.options;
  request.operation = draft.operation;
  request.handed = request.answered = request.untagged = request.adopted = request.owed = false;
  request.injected = draft.injected;
  request.copied = draft.copy;
  request.buffered = draft.buffered;
  request.awaited = true;
  request.disowned = request.doubted = false;
  request.ping = draft.ping;
  pings_ += draft.ping == Ping::for_restart ? 1 : 0;
  request.unlimited_copy = options.unlimited_copy;
  request.quiet = options.quiet;
  request.fence = options.fence;
  request.has_data = options.data.has_value();
  request.data = options.data.value_or(0);
  request.peer = draft.peer;
  request.context = options.context;
  request.counter = options.counter;
  request.label = options.label;
  request.moved = request.loans = 0;
  request.posted_at = completions_.stamp();
  if (draft.injected) {
    request.flush_epoch = injects_.began();
    request.poster = poster_;
  }
  if (!awaited) unawaited_.add(request);
  ++posts_;
  if (!draft.injected && !options.quiet) ++signaled_;
}

[[gnu::flatten]] void Requests::start_or_fence(PeerState& peer_state, Request& request) {
  RequestList& fenced = peer_state.requests[Stage::fenced];
  if (request.ping != Ping::no || (fenced.empty() && !(request.fence && peer_state.requests.started != 0)))
    return start(peer_state, request);
  ++statistics_.posts_fenced;
  request.stage = Stage::fenced;
  fenced.push_back(request);
  await_all();
}

bool Requests::has_room_to_buffer(PeerIndex peer, std::size_t size) const {
  const auto copied = [](const PeerState& peer_state) { return peer_state.requests.copied_bytes[kBufferedCopies]; };
  return copies_[kBufferedCopies].fits(peer_states_.inspect(peer, copied), copy_cost(kBufferedCopies, true, size));
}

// If the peer state cannot be had for lack of memory, the ACKs still come, a little later.
void Requests::await_all() {
  try_allocating([this] {
    unawaited_.await_all([this](const Request& request) {
      PeerState& peer_state = *peer_states_.find(request.peer);
      control_messages_.flush(peer_state);
    });
  });
}

void Requests::announce_closing() {
  std::vector<PeerIndex> peers;
  slab_.for_each([&](const Request& request) {
    if (!request.is_rma() && !request.is_signaled() && !request.answered) peers.push_back(request.peer);
  });
  std::ranges::sort(peers);
  peers.erase(std::ranges::unique(peers).begin(), peers.end());
  for (const PeerIndex peer : peers) control_messages_.urgent(*peer_states_.find(peer), Closing{});
}

bool Requests::take(const PeerState& peer_state, const Adopted& control_message) {
  Request* request = find(peer_state, control_message.id);
  if (request == nullptr || request->is_rma() || request->is_signaled() || request->adopted) return false;
  request->adopted = true;
  ++adopted_;
  owed_ -= std::exchange(request->owed, false);
  return true;
}

void Requests::begin_hand_over(Sends which) {
  handing_over_ = true;
  slab_.for_each([&](Request& request) {
    const bool is_meant = which == Sends::all || (!request.is_signaled() && request.copied);
    if (is_meant && !request.is_rma() && !request.adopted && !std::exchange(request.owed, true)) ++owed_;
  });
}

inline void Requests::start(PeerState& peer_state, Request& request) {
  request.stage = request.is_rma() ? Stage::rma : Stage::queued;
  peer_state.requests[request.stage].push_back(request);
  (request.is_rma() ? peer_state.requests.rma_bytes : peer_state.requests.queued_bytes) +=
      kTypicalHeader + request.until;
  ++peer_state.requests.started;
  peer_states_.request_send(peer_state);
}

void Requests::lift_fence(PeerState& peer_state) {
  RequestList& fenced = peer_state.requests[Stage::fenced];
  if (barred_.contains(peer_state.peer)) [[unlikely]] {
    // One that is closing takes no more injects, and its peer must not think that all has arrived.
    if (completions_.closing()) return peer_states_.abort(peer_state.peer, Errc::canceled);
    stop_posts(peer_state);
    return (void)fail_all(peer_state, Errc::canceled);
  }
  while (!fenced.empty() && (peer_state.requests.started == 0 || !fenced.front()->fence))
    start(peer_state, *fenced.pop_front());
}

void Requests::stop_posts(PeerState& peer_state) {
  if (stopped_.insert(peer_state.peer).second) peer_states_.watch(peer_state);
}

void Requests::released(std::uint32_t id) {
  Request* request = slab_.find(id);
  SENNIT_ASSERT(request == nullptr || request->loans != 0);
  if (request == nullptr || --request->loans != 0 || !request->answered) return;
  if (request->stage == Stage::orphaned) return complete(*request);
  PeerState& peer_state = *peer_states_.find(request->peer);
  answer(peer_state, *request, request->status);
  peer_states_.tidy(peer_state);
}

void Requests::answer(PeerState& peer_state, Request& request, Status status) {
  request.answered = true;
  request.status = status;
  if (request.loans != 0) [[unlikely]] {
    return move(peer_state, request, Stage::awaiting);
  }
  if (status == Errc::peer_closed) [[unlikely]] {
    note_refusal(peer_state, request);
  }
  leave(peer_state, request);
  complete(request);
  if (peer_state.requests.started == 0 && !peer_state.requests[Stage::fenced].empty()) lift_fence(peer_state);
}

bool Requests::succeed(PeerState& peer_state, std::uint32_t id) {
  RequestList& announced = peer_state.requests[Stage::announced];
  Request* request = announced.front();
  if (request == nullptr || request->id != id) [[unlikely]] {
    request = find(peer_state, id);
    if (request == nullptr || request->stage != Stage::announced) return false;
  }
  if (request->loans != 0 || request->counter != nullptr || request == peer_state.streaming || completions_.closing() ||
      completions_.observed() || !peer_state.requests[Stage::fenced].empty()) [[unlikely]] {
    return false;
  }
  if (request->is_signaled()) {
    Completion* completion = completions_.enqueue_success(peer_state.peer, Operation::send);
    if (completion == nullptr) return false;
    completion->context = request->context;
    completion->tag = request->tag;
    completion->size = request->buffer.size;
    completion->label = request->label;
    completion->untagged = request->untagged;
    --signaled_;
  } else if (request->injected) {
    injects_.ended(request->flush_epoch, request->poster, {});
  }
  announced.remove(*request);
  --peer_state.requests.started;
  --peer_state.requests.pending[0];
  places_[0].give_back(1);
  if (request->copied || request->buffer.pieces != 0) {
    const CopyQuota quota = copy_quota_of(Operation::send, request->buffered);
    const std::size_t cost = copy_cost(quota, *request);
    peer_state.requests.copied_bytes[quota] -= cost;
    copies_[quota].give_back(cost);
    buffers_.release(request->buffer);
  }
  slab_.give_back(*request);
  return true;
}

// A closing peer refuses messages for up to 10 s before it sends its FIN, and that may be lost. So an event comes with
// the first send that it fails. Injects are counted for the event at the end of the session.
void Requests::note_refusal(PeerState& peer_state, const Request& request) {
  if (request.injected) {
    ++peer_state.requests.lost_injects;
  } else if (!peer_state.requests.closing_reported) {
    peer_state.requests.closing_reported = 1;
    PeerEvent event{.kind = PeerEvent::Kind::closing, .reason = Errc::peer_closed};
    sink_.peer_changed(event, peer_state.peer);
  }
}

bool Requests::all_unsent(const PeerState& peer_state) {
  for (const Stage stage :
       {Stage::awaiting, Stage::rendezvous_large, Stage::rendezvous_small, Stage::announced, Stage::held}) {
    if (!peer_state.requests[stage].empty()) return false;
  }
  const Request* access = peer_state.requests[Stage::rma].front();
  return access == nullptr || !access->handed;
}

std::size_t Requests::fail_all(PeerState& peer_state, Errc reason) {
  const std::size_t pings_before = pings_;
  for (RequestList& list : peer_state.requests.lists) {
    while (Request* request = list.front()) {
      if (!std::exchange(request->answered, true)) {
        request->status = {reason, request->handed ? Outcome::may_have_happened : Outcome::did_not_happen};
      }
      if (!request->is_rma() && request->status == reason && reason != Errc::peer_closed)
        halted_ = halts_at_lost_message_;
      if (request->injected && !request->status.ok()) ++peer_state.requests.lost_injects;
      leave(peer_state, *request);
      if (request->loans == 0) complete(*request);
    }
  }
  peer_state.requests.queued_bytes = peer_state.requests.rma_bytes = 0;
  return pings_before - pings_;
}

bool Requests::is_pinging(PeerIndex peer) const {
  bool found = false;
  if (pings_ != 0)
    all().for_each([&](const Request& request) { found |= request.ping == Ping::for_restart && request.peer == peer; });
  return found;
}

void Requests::abandon() {
  slab_.for_each([this](Request& request) { complete(request); });
}

inline void Requests::leave(PeerState& peer_state, Request& request) {
  peer_state.requests[request.stage].remove(request);
  if (request.stage != Stage::fenced) --peer_state.requests.started;
  request.stage = Stage::orphaned;
  const CopyQuota quota = copy_quota_of(request.operation, request.buffered);
  std::uint32_t& pending = peer_state.requests.pending[request.is_rma()];
  std::uint32_t& copied_bytes = peer_state.requests.copied_bytes[quota];
  SENNIT_ASSERT(pending != 0 && copy_cost(quota, request) <= copied_bytes);
  --pending;
  copied_bytes -= copy_cost(quota, request);
}

void Requests::complete(Request& request) {
  SENNIT_ASSERT(request.lent && request.answered && request.stage == Stage::orphaned);
  if (request.injected) injects_.ended(request.flush_epoch, request.poster, request.status);
  if (request.ping != Ping::no) [[unlikely]] {
    pings_ -= request.ping == Ping::for_restart ? 1 : 0;
    completions_.note_end({false, slot_of(request.id)}, {.operation = request.operation}, request.peer);
  } else if (!request.injected || request.counter || completions_.observed() ||
             (request.buffered && !request.status.ok())) {
    Completion completion{.context = request.context,
                          .tag = request.is_rma() ? 0 : request.tag,
                          .size = request.status.ok() ? request.size() : 0,
                          .message_size = request.status.ok() ? 0 : request.size(),
                          .label = request.label,
                          .status = request.status,
                          .operation = request.operation,
                          .untagged = request.untagged,
                          .buffered = request.buffered};
    completions_.note_end({false, slot_of(request.id)}, completion, request.peer);
    if (request.injected) {
      sink_.completed(completion, request.peer, request.counter, request.buffered && !request.status.ok());
    } else {
      completions_.report(completion, request.peer, request.counter, request.quiet);
    }
  }
  if (request.is_signaled()) --signaled_;
  adopted_ -= request.adopted;
  owed_ -= request.owed;
  const CopyQuota quota = copy_quota_of(request.operation, request.buffered);
  places_[request.is_rma()].give_back(1);
  copies_[quota].give_back(copy_cost(quota, request));
  buffers_.release(request.buffer);
  if (request.terms != nullptr) [[unlikely]] {
    buffers_.give_back(reinterpret_cast<std::byte*>(std::exchange(request.terms, nullptr)), sizeof(AccessTerms));
  }
  slab_.give_back(request);
}

}  // namespace sennit::messaging
