#include "job/collectives/watchdog.hpp"

#include <set>

#include "job/collectives/engine.hpp"
#include "job/collectives/watched_members.hpp"

namespace sennit::collectives {
namespace {

// Times, in looks. A watch begins at the second look, so the default peer timeout of 8.5 s ends after 8.9 s at most.
// The next look asks, and `kLooksToAnswer` more bring that to 9.7 s.
constexpr unsigned kLooksBeforeWatching = 2, kLooksToAnswer = 3;
constexpr unsigned kLooksInSecond = std::chrono::seconds(1) / Engine::kLookPeriod;

}  // namespace

Watchdog::Watchdog(Communicator& group, Engine& engine) : group_(group), engine_(engine), notices_(engine.notices_) {}

void Watchdog::accuse(const Failure& failure) {
  if (group_.failure()) return group_.fail(failure);
  if (accusation_ && accusation_->failure.sequence <= failure.sequence) return;
  accusation_ = {failure};
  engine_.wants_looks_ = true;
  notices_.accuse(group_, failure);
}

void Watchdog::note_given_up(const Failure& failure) {
  given_up_ = {failure};
  engine_.wants_looks_ = true;
}

// One departure is enough: if the call waits for a late member, none of those that have left has finished it.
void Watchdog::note_departure(const Failure& failure) {
  if (departed_ || !is_in_exchange(failure.sequence)) return;
  departed_ = failure;
  report_departure();
}

void Watchdog::note_left_early(const Failure& failure) {
  if (is_in_exchange(failure.sequence)) accuse(failure);
}

void Watchdog::report_departure() {
  const Call& call = *call_in_exchange();
  Failure failure = *departed_;
  failure.sequence = call.sequence();
  if (!call.begun()) return accuse(failure);  // Nobody can have finished that call.
  std::set<Rank> members = call.transfers().peers(&PendingTransfers::Entry::awaits_exchange);
  // If nobody has missed the leaver, its neighbour is likely to be late, and the way there may have pauses on it.
  if (failure.reporter == group_.rank() && failure.culprit != group_.rank())
    members.insert(ExchangeRole(group_.layout().by_machine(), failure.culprit).neighbours().front());
  for (const Rank member : members) notices_.report_departure(group_, failure, member);
}

bool Watchdog::wants_looks() const {
  if (accusation_) return true;
  if (group_.idle()) return false;
  return engine_.detector_ == Detector::watchdog || given_up_ || group_.failure() || group_.calls().front()->agreed();
}

void Watchdog::look() {
  ++looks_;
  decide_accusation();
  recheck_given_up();
  take_buffers_back();
  if (group_.failure() && ++looks_since_failure_ % kLooksInSecond == 0) remind_receivers();
  if (engine_.detector_ == Detector::watchdog) watch_more_members();
  if (looks_ % kLooksInSecond == 0) ask_senders();
}

// If the verdict has come, the group has failed from this call or an earlier one, and this changes nothing.
void Watchdog::decide_accusation() {
  if (accusation_ && ++accusation_->looks > kLooksInSecond) group_.fail(std::exchange(accusation_, {})->failure);
}

void Watchdog::recheck_given_up() {
  if (!given_up_ || !group_.has_made(given_up_->failure.sequence)) return;
  const Failure failure = given_up_->failure;
  const bool still_matters = group_.oldest_sequence() <= failure.sequence;
  if (still_matters && given_up_->looks++ == 0) return notices_.ask(group_, failure.culprit);
  const std::optional<unsigned> unanswered = notices_.looks_unanswered(group_, failure.culprit);
  if (still_matters && unanswered && *unanswered < kLooksToAnswer) return;
  given_up_.reset();
  if (still_matters && unanswered) group_.fail(failure);
}

// A send cannot be withdrawn, nor a matched receive, except by ending the session.
void Watchdog::take_buffers_back() {
  const std::optional<Failure>& failure = group_.failure();
  if (!failure || failure->cause != Failure::Cause::peer || !means_silence(failure->code)) return;
  std::set<Rank> holders;
  for (const std::shared_ptr<Call>& call : group_.calls()) {
    if (call->stopped()) holders.merge(call->transfers().peers([](const auto&) { return true; }));
  }
  for (const Rank holder : holders) {
    notices_.tell(group_, holder);
    notices_.ask(group_, holder);
    if (notices_.looks_unanswered(group_, holder) >= kLooksToAnswer)
      group_.posts().give_up(group_.layout().address_of(holder));
  }
}

void Watchdog::remind_receivers() {
  std::set<Rank> receivers;
  for (const std::shared_ptr<Call>& call : group_.calls()) {
    if (call->stopped()) receivers.merge(call->transfers().peers(std::not_fn(&PendingTransfers::Entry::is_receive)));
  }
  for (const Rank receiver : receivers) notices_.remind(group_, receiver);
}

const Call* Watchdog::call_in_exchange() const {
  for (const std::shared_ptr<Call>& call : group_.calls()) {
    if (!call->stopped() && (!call->begun() || call->transfers().await_exchange())) return call.get();
  }
  return nullptr;
}

bool Watchdog::is_in_exchange(Sequence sequence) const {
  const Call* const call = call_in_exchange();
  return call != nullptr && call->sequence() == sequence;
}

// Once the exchange is over, members may finish and leave without a word, so their silence would prove nothing.
void Watchdog::watch_more_members() {
  stop_watching_if_done();
  const Call* const call = call_in_exchange();
  const std::optional<Sequence> sequence = call != nullptr ? std::optional(call->sequence()) : std::nullopt;
  looks_in_exchange_ = std::exchange(in_exchange_, sequence) == sequence ? looks_in_exchange_ + 1 : 1;
  if (!sequence || looks_in_exchange_ < kLooksBeforeWatching) return;
  if (departed_ && looks_in_exchange_ % kLooksInSecond == 0) return report_departure();
  watch_for(*sequence);
}

bool Watchdog::is_late() const { return awaited_ && !group_.has_made(*awaited_) && !group_.failure(); }

void Watchdog::note_awaited(Sequence sequence) {
  if (!group_.has_made(sequence) && !group_.failure()) watch_for(sequence);
}

Rank Watchdog::member_ahead(std::uint32_t distance) const {
  const Hierarchy& tree = group_.layout().by_machine();
  return tree.rank_at((tree.position_of(group_.rank()) + distance) % tree.size());
}

void Watchdog::watch(Rank member) {
  group_.posts().post({.kind = Transfer::Kind::watch,
                       .peer = &group_.layout().address_of(member),
                       .listener = this,
                       .label = member,
                       .background = true});
  ++watches_;
}

// Those that wait are mostly many, and tell few. Late members tell more, so that the news gets round any that is
// paused.
void Watchdog::watch_for(Sequence sequence) {
  const auto usual_members = [this] { return watched_members(group_.layout().by_machine(), group_.rank()); };
  if (!std::exchange(watching_, true)) {
    without_group_.clear();
    stands_in_for_ = 0;
    for (const Rank member : usual_members()) watch(member);
  }
  if (awaited_ >= sequence || group_.layout().size() - 1 <= kWatchers) return;
  awaited_ = sequence;
  const std::vector<Rank> ahead = is_late() ? usual_members() : std::vector{member_ahead(1)};
  std::set<Rank> told(ahead.begin(), ahead.end());
  for (const Rank neighbour : group_.exchange_role().neighbours()) told.insert(neighbour);
  for (const Rank member : told) notices_.say_awaited(group_, sequence, member);
}

// Each one in a row adds two, so the row doubles in a round trip.
void Watchdog::stand_in_for(Rank member) {
  if (!watching_ || !awaited_) return;
  const Hierarchy& tree = group_.layout().by_machine();
  without_group_.insert((tree.position_of(member) + tree.size() - tree.position_of(group_.rank())) % tree.size());
  while (without_group_.erase(stands_in_for_ + 1) != 0) {
    ++stands_in_for_;
    for (const std::uint32_t distance : {2 * stands_in_for_, 2 * stands_in_for_ + 1}) {
      if (distance >= tree.size()) return;
      watch(member_ahead(distance));
      notices_.say_awaited(group_, *awaited_, member_ahead(distance));
    }
  }
}

void Watchdog::stop_watching_if_done() {
  if ((!watching_ && !departed_) || call_in_exchange() != nullptr) return;
  departed_.reset();
  if (!is_late() && std::exchange(watching_, false) && watches_ != 0) group_.posts().cancel(*this);
}

void Watchdog::completed(const Completion& completion) {
  if (--watches_ == 0) engine_.note_idle(group_.context());
  const Call* const call = call_in_exchange();
  if ((call == nullptr && !is_late()) || !watching_) return;
  Failure failure{.sequence = call != nullptr ? call->sequence() : group_.next_sequence(),
                  .culprit = completion.label,
                  .reporter = group_.rank(),
                  .code = completion.status.code(),
                  .cause = Failure::Cause::peer};
  if (means_departure(failure.code)) note_departure(failure);
  if (means_silence(failure.code)) group_.fail(failure);
  failure.sequence = group_.next_sequence();  // Nobody can have finished that call.
  if (means_departure(failure.code) && is_late()) accuse(failure);
}

// One each time is enough. A sender that does not know either is waiting too, and asks in its turn.
void Watchdog::ask_senders() {
  if (group_.idle()) return;
  const Call& call = *group_.calls().front();
  if (call.stopped() || call.transfers().await_exchange()) return;
  const std::set<Rank> senders = call.transfers().peers(&PendingTransfers::Entry::is_receive);
  if (senders.empty()) return;
  const std::size_t turn = (looks_ / kLooksInSecond + group_.rank()) % senders.size();
  notices_.ask(group_, *std::next(senders.begin(), static_cast<std::ptrdiff_t>(turn)));
}

}  // namespace sennit::collectives
