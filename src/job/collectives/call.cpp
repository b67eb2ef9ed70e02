#include "job/collectives/call.hpp"

#include "base/assert.hpp"
#include "job/collectives/algorithms/select.hpp"
#include "job/collectives/communicator.hpp"
#include "sennit/limits.hpp"

namespace sennit::collectives {
namespace {

// A transfer's label holds its batch above its peer.
constexpr std::uint32_t kLabelsPerBatch = Layout::kMostRanks;
// The batch of a send that only the call waits for, and no coroutine.
constexpr std::uint32_t kNoBatch = ~std::uint32_t{0} / kLabelsPerBatch;

// What one call may copy. Beyond this the copies fall out of the cache, and cost more than they save.
constexpr std::size_t kMostBufferedBytes = 512 << 10;

Errc code_of(const std::exception_ptr& exception) try {
  std::rethrow_exception(exception);
} catch (const OperationThrew& threw) {
  return code_of(*threw.exception);
} catch (const Error& error) {
  return is_failure(error.code()) ? error.code() : Errc::canceled;
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
} catch (...) {
  return Errc::canceled;
}

}  // namespace

Call::Call(Communicator& communicator, Sequence sequence, Arguments arguments, CallOptions options)
    : communicator_(communicator),
      sequence_(sequence),
      arguments_(std::move(arguments)),
      options_(std::move(options)),
      number_for_slots_(communicator.one_machine().count(arguments_, communicator.layout())) {}

const Layout& Call::layout() const { return communicator_.layout(); }
Rank Call::rank() const { return communicator_.rank(); }
const ExchangeRole& Call::exchange_role() const { return communicator_.exchange_role(); }
OneMachine& Call::one_machine() const { return communicator_.one_machine(); }
const Channel& Call::channel() const { return communicator_.posts().channel(); }

bool Call::may_spin() const {
  return !options_.background && !options_.confirmed && sequence_ == communicator_.oldest_sequence();
}

void Call::begin() try {
  begun_ = true;
  if (!stopped()) task_ = run_collective(*this);
} catch (...) {
  fail_with(std::current_exception());
}

void Call::fail(Failure failure) {
  failure.sequence = sequence_;
  if (!failure_) failure_ = failure;
}

void Call::fail_with(std::exception_ptr exception) {
  if (stopped()) return;
  fail({.culprit = rank(), .code = code_of(exception), .cause = Failure::Cause::local});
  exception_ = std::move(exception);
}

void Call::abort(const Failure& failure) {
  const bool has_result = task_.done() && !stopped() && (may_succeed_ || failure.sequence == sequence_);
  if (done_ || has_result || std::exchange(aborted_, true)) return;
  failure_ = failure;
  if (pending_ != 0) communicator_.posts().cancel(*this);
}

void Call::forget_transfers() {
  pending_ = computations_;
  transfers_.clear();
  if (!done_) fail({.culprit = rank(), .code = Errc::out_of_resources, .cause = Failure::Cause::local});
}

void Call::finish_if_idle() {
  if (done_ || pending_ != 0 || !(aborted_ || (task_.done() && !stopped() && may_succeed_))) return;
  SENNIT_ASSERT(
      std::ranges::all_of(batches_, [this](const BatchState& batch) { return stopped() || batch.pending == 0; }));
  task_ = {};
  abandoned_.clear();
  done_ = true;
  if (options_.on_done) std::exchange(options_.on_done, nullptr)(*this);
}

// To wait until a message is known to be delivered costs a round trip, and a packet that carries nothing else. The tree
// exchange need never hear of its sends, since a peer that lacks one has a receive posted, which fails. Other messages
// to other machines are copied while that is cheaper than the packet, and the engine hears if one fails after all.
// But it hears too late to hold back the lane's next segment, which would take the lost one's place in a new session.
Transfer::Kind Call::kind_of_send(Lane lane, Rank peer, std::size_t size_bytes) {
  if (options_.confirmed) return Transfer::Kind::send;
  if (lane < kFirstDataLane) return Transfer::Kind::inject;
  const bool remote = layout().address_of(peer).ip != layout().address_of(rank()).ip;
  if (!remote || continuing_lanes_[lane] ||
      size_bytes > std::min(Limits::buffered_bytes, kMostBufferedBytes - buffered_bytes_))
    return Transfer::Kind::send;
  buffered_bytes_ += size_bytes;
  return Transfer::Kind::buffered;
}

void Call::post(Transfer::Kind kind, std::uint32_t batch, Lane lane, Rank peer, Bytes bytes) {
  SENNIT_ASSERT(peer != rank() && batch < kNoBatch);
  if (stopped() || (bytes.empty() && lane >= kFirstDataLane)) return;
  // A peer that has finished may exit with its acknowledgement, and the ranks below must not wait for that.
  if (kind == Transfer::Kind::send && lane < kFirstDataLane) {
    batch = kNoBatch;
    bytes = sent_copies_.emplace_back(bytes.begin(), bytes.end());
  }
  transfers_.add({bytes.size(), peer, lane, kind == Transfer::Kind::receive});
  const bool completes = communicator_.posts().post({.kind = kind,
                                                     .peer = &layout().address_of(peer),
                                                     .tag = tag_of(communicator_.context(), sequence_, lane),
                                                     .bytes = bytes,
                                                     .data = arguments_.signature.bits(),
                                                     .listener = this,
                                                     .label = batch * kLabelsPerBatch + peer,
                                                     .background = options_.background});
  if (!completes) return transfers_.remove_newest();
  ++pending_;
  if (batch != kNoBatch) ++batches_[batch].pending;
}

Rank Call::peer_of(const Completion& completion) { return completion.label % kLabelsPerBatch; }

void Call::completed(const Completion& completion) {
  const Rank peer = peer_of(completion);
  const bool is_receive = completion.operation != Operation::send;
  const bool expected_size = transfers_.remove({completion.size, peer, lane_of(completion.tag), is_receive});
  std::optional<Failure> failure;
  if (!stopped()) failure = is_receive ? check_receive(completion, peer, expected_size) : check_send(completion, peer);
  if (failure && means_departure(failure->code) && lane_of(completion.tag) >= kFirstDataLane) {
    --pending_;  // The batch stays unfinished, so the call waits until the group has failed.
    return communicator_.watchdog().accuse(*failure);
  }
  if (failure) fail(*failure);
  one_ended(completion.label / kLabelsPerBatch);
}

void Call::computed(std::uint32_t batch, std::exception_ptr exception) {
  --computations_;
  if (exception) fail_with(std::move(exception));
  one_ended(batch);
}

void Call::one_ended(std::uint32_t batch) {
  const bool had_agreed = agreed_;
  SENNIT_ASSERT(pending_ != 0);
  --pending_;
  if (!stopped() && batch != kNoBatch) {
    BatchState& state = batches_[batch];
    if (--state.pending == 0 && state.waiter) std::exchange(state.waiter, {}).resume();
  }
  if (stopped() || task_.done() || agreed_ != had_agreed) communicator_.settle();  // This may destroy the call.
}

// A receiver that truncates a message has failed the group, and says why. And a peer that lacks a message of the tree
// exchange has a receive posted for it, which fails too.
// A peer that has exited or closed waits for nothing. It may have finished the call, and taken its acknowledgement with
// it.
std::optional<Failure> Call::check_send(const Completion& completion, Rank peer) {
  const Errc code = completion.status.code();
  if (code == Errc::ok || code == Errc::truncated) return std::nullopt;
  Failure failure = failure_of_transfer(completion.status, peer);
  const bool needs_no_proof =
      lane_of(completion.tag) < kFirstDataLane || code == Errc::peer_exited || code == Errc::peer_closed;
  if (!needs_no_proof || completion.status.outcome() == Outcome::did_not_happen) return failure;
  ++failure.sequence;
  if (means_silence(code)) communicator_.watchdog().note_given_up(failure);
  return std::nullopt;
}

std::optional<Failure> Call::check_receive(const Completion& completion, Rank peer, bool expected_size) const {
  const Errc code = completion.status.code();
  if (code != Errc::ok && code != Errc::truncated) return failure_of_transfer(completion.status, peer);
  const bool same_call = completion.data == arguments_.signature.bits();
  if (same_call && code == Errc::ok && expected_size) return std::nullopt;
  if (same_call && !(arguments_.has_own_counts() && lane_of(completion.tag) >= kFirstDataLane))
    return failure_of_transfer(Errc::protocol_error, peer);
  return Failure{.culprit_call = Signature(completion.data),
                 .reporter_call = arguments_.signature,
                 .culprit = peer,
                 .reporter = rank(),
                 .code = Errc::invalid_argument,
                 .cause = same_call ? Failure::Cause::uneven_counts : Failure::Cause::disagreement};
}

Failure Call::failure_of_transfer(Status status, Rank peer) const {
  const Errc code = status.code();
  if (code == Errc::canceled || code == Errc::closed) return {.culprit = rank(), .code = Errc::closed};
  if (code == Errc::revoked) return {.culprit = rank(), .code = code, .revocation = status};
  if (code == Errc::out_of_resources) return {.culprit = rank(), .code = code, .cause = Failure::Cause::local};
  return {.sequence = sequence_, .culprit = peer, .reporter = rank(), .code = code, .cause = Failure::Cause::peer};
}

Batch::Batch(Call& call, Lane lane) : call_(call), lane_(lane), index_(call.first_free_batch_) {
  if (index_ == call.batches_.size()) {
    if (index_ == 0) call.batches_.reserve(8);
    call.batches_.push_back({.next_free = index_ + 1});
  }
  call.first_free_batch_ = state().next_free;
}

Batch::~Batch() { state().next_free = std::exchange(call_.first_free_batch_, index_); }

void Batch::send(Rank to, ConstBytes bytes, Lane lane) {
  call_.post(call_.kind_of_send(lane, to, bytes.size()), index_, lane, to, to_send(bytes));
}

void Batch::receive(Rank from, Bytes bytes, Lane lane) {
  call_.post(Transfer::Kind::receive, index_, lane, from, bytes);
}

Scratch::Scratch(Call& call, std::size_t size_bytes) : call_(call), size_bytes_(size_bytes) {
  if (size_bytes == 0) return;
  if (call.scratch_blocks_ == call.abandoned_.capacity()) call.abandoned_.reserve(2 * call.scratch_blocks_ + 4);
  block_ = call.communicator_.scratch().take(size_bytes);
  ++call.scratch_blocks_;
}

Scratch::~Scratch() {
  if (!block_.bytes) return;
  if (call_.pending_ != 0 && (call_.stopped() || std::uncaught_exceptions() != 0)) {
    call_.abandoned_.push_back(std::move(block_));
  } else {
    SENNIT_ASSERT(call_.scratch_blocks_ != 0);
    --call_.scratch_blocks_;
    call_.communicator_.scratch().give_back(std::move(block_));
  }
}

}  // namespace sennit::collectives
