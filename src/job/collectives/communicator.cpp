#include "job/collectives/communicator.hpp"

#include "base/assert.hpp"
#include "job/collectives/engine.hpp"

namespace sennit::collectives {

Communicator::Communicator(Engine& engine, Context context, std::shared_ptr<const Layout> layout, Rank rank)
    : engine_(engine),
      context_(context),
      layout_(std::move(layout)),
      rank_(rank),
      one_machine_(engine.posts_.channel()),
      exchange_role_(layout_->by_machine(), rank),
      watchdog_(*this, engine) {}

Communicator::~Communicator() {
  for (const std::shared_ptr<Call>& call : calls_) call->abandon();
}

PostQueue& Communicator::posts() { return engine_.posts_; }
ScratchPool& Communicator::scratch() { return engine_.scratch_; }

bool Communicator::has_begun(Sequence sequence) const {
  return has_made(sequence) && (sequence < oldest_sequence() || calls_[sequence - oldest_sequence()]->begun());
}

std::shared_ptr<Call> Communicator::start(const Collective& collective, CallOptions options) {
  Arguments arguments;
  std::exception_ptr fault;
  try {
    arguments = Arguments(collective, rank_, layout_->size());
  } catch (...) {
    fault = std::current_exception();
  }
  auto call =
      calls_.emplace_back(std::make_shared<Call>(*this, next_sequence_, std::move(arguments), std::move(options)));
  ++next_sequence_;
  ++engine_.calls_;
  if (fault) call->fail_with(fault);
  if (failure_ && failure_->sequence <= call->sequence()) call->abort(*failure_);
  if (call->stopped()) record(Failure(*call->failure()));
  if (failure_) abort(*call);
  settle();
  return call;
}

void Communicator::fail(const Failure& failure) {
  record(failure);
  settle();
}

// The receiver may post its receive only after a new session has opened, and would then wait for ever.
void Communicator::send_was_lost(const Completion& completion) {
  if (!may_come_back(completion.status.code())) return;
  fail({.sequence = sequence_of(completion.tag, std::min(next_sequence_, oldest_sequence() + kCallWindow)),
        .culprit = Call::peer_of(completion),
        .reporter = rank_,
        .code = completion.status.code(),
        .cause = Failure::Cause::peer});
}

void Communicator::forget_transfers() {
  for (const std::shared_ptr<Call>& call : calls_) call->forget_transfers();
  watchdog_.forget_transfers();
  fail({.sequence = oldest_sequence(),
        .culprit = rank_,
        .code = Errc::out_of_resources,
        .cause = Failure::Cause::local});
}

// Calls beyond the window have not begun, so they have ended when the failure was new.
void Communicator::record(const Failure& failure) {
  if (failure_ && failure_->sequence <= failure.sequence) return abort_calls(kCallWindow);
  engine_.loose_sends_.may_be_stranded = true;
  failure_ = failure.as_recoverable_by(rank_);
  if (failure.cause == Failure::Cause::gave_up && engine_.is_alarm(context_)) engine_.alarm_();
  try {
    engine_.notices_.spread(*this, failure);
  } catch (const std::bad_alloc&) {
    abort_calls(calls_.size());  // No completion may be left to come for them.
    throw;
  }
  abort_calls(calls_.size());
}

void Communicator::abort(Call& call) {
  if (call.sequence() < failure_->sequence) return;
  if (call.sequence() == failure_->sequence && call.exception()) exception_ = call.exception();
  call.abort(*failure_);
  call.finish_if_idle();
}

void Communicator::abort_calls(std::size_t most) {
  for (std::size_t i = 0; i < std::min(calls_.size(), most); ++i) abort(*calls_[i]);
}

void Communicator::settle() {
  bool all_agreed = true;  // About the calls before the one at hand.
  for (std::size_t i = 0; i < std::min(calls_.size(), kCallWindow);) {
    Call& call = *calls_[i];
    SENNIT_ASSERT(call.sequence() < oldest_sequence() + kCallWindow);
    if (!call.begun() && !call.held() && (i == 0 || !call.confirmed())) call.begin();
    if (call.stopped() && !call.done()) record(Failure(*call.failure()));
    if (all_agreed) call.allow_success();
    all_agreed = all_agreed && call.agreed();
    call.finish_if_idle();
    if (i == 0 && call.done()) {
      calls_.pop_front();
      --engine_.calls_;
    } else {
      ++i;
    }
  }
  watchdog_.stop_watching_if_done();
  engine_.wants_looks_ = engine_.wants_looks_ || watchdog_.wants_looks();
  if (idle()) engine_.note_idle(context_);
  if (!failure_) return;
  if (oldest_sequence() >= failure_->sequence) return engine_.notices_.refuse_messages(context_);
  // Nobody has begun a call that lies further ahead, and its tags may be those of an earlier one.
  if (!idle() && failure_->sequence < oldest_sequence() + 2 * kCallWindow)
    engine_.notices_.refuse_call(context_, failure_->sequence);
}

}  // namespace sennit::collectives
