#include "job/recovery/monitor.hpp"

#include <poll.h>

#include <array>

#include "base/job_key.hpp"
#include "base/library_thread.hpp"
#include "base/on_wait.hpp"
#include "base/secret.hpp"

namespace sennit::recovery {

using namespace bootstrap;

namespace {

using membership::Membership;

// How long the contact point may take to hear that the job has finished. It only spares a late replacement a wait.
constexpr Duration kFarewellTimeout = std::chrono::seconds(1);
constexpr Duration kLinger = std::chrono::milliseconds(200);

membership::Member complete(Monitor::Options& options, const Address& monitor) {
  options.rank_address.monitor_port = monitor.port;
  return to_member(options.slot, options.rank_address);
}

}  // namespace

Monitor::Monitor(Fabric& fabric, Options options)
    : options_(std::move(options)),
      log_(fabric.settings()),
      domain_(fabric),
      mailbox_(domain_, Address{options_.rank_address.address.ip}),
      membership_(complete(options_, mailbox_.address()), fabric.settings().peer_timeout, membership::Overlay::kRadix,
                  options_.tables),
      records_(std::make_shared<ViewRecords>(job_key(fabric.settings()), options_.job_name)),
      contacts_(channel_, membership_, options_.slots, [this](std::uint64_t words) { keep_on_disk(words); }) {
  records_->publish_ended();
  if (options_.contact_points) {
    contact_points_.emplace(fabric, mailbox_, membership_, *options_.contact_points);
    hand_over_.emplace(mailbox_, membership_, *options_.ledger);
    disk_loans_.emplace(mailbox_, membership_, options_.slots, *options_.ledger, [this] { wake_.add(1); });
  }
  mailbox_.queue().descriptor();  // Opening these can fail, which the thread could not report.
  wake_.descriptor();
  thread_ = start_library_thread("sennit-monitor", [this] { run(); });
}

Monitor::~Monitor() {
  const auto told = [this](const Membership& membership) {
    return !membership.finished() || !(contact_points_ && contact_points_->sending());
  };
  wait_until([this](const Membership& membership) { return !membership.finished() || neighbours_know(); }, kNever);
  wait_until(told, now() + kFarewellTimeout);
  with_membership([this](Membership&) { stopping_ = true; });
  thread_.join();
  if (membership_.finished() && membership_.view()->former.empty() && !contacts_.missed_one())
    recorder_.post([records = records_] { records->withdraw(); }).wait_for(kPeerTimeout);
  mailbox_.endpoint().close(kLinger);
  while (mailbox_.queue().next(Duration::zero())) continue;
}

bool Monitor::wait_until(const Condition& condition, Time deadline) {
  std::unique_lock lock(mutex_);
  const auto holds = [&] { return condition(membership_); };
  if (deadline != kNever) return changed_.wait_for(lock, deadline - now(), holds);
  changed_.wait(lock, holds);
  return true;
}

bool Monitor::had_predecessor_here() {
  const std::scoped_lock lock(mutex_);
  return !records_->final_records(options_.slot).empty();
}

Monitor::Milestones Monitor::milestones() {
  const std::scoped_lock lock(mutex_);
  return milestones_;
}

void Monitor::found(membership::View view) {
  with_membership([&](Membership& membership) {
    membership.found(std::move(view));
    if (contact_points_ && membership.standing() == Membership::Standing::member) contact_points_->record_view();
  });
}

void Monitor::inquire_at_root() {
  with_membership([this](Membership&) { contact_points_->inquire_at_root(); });
}

ContactPoints::Root Monitor::root() {
  const std::scoped_lock lock(mutex_);
  return contact_points_->root();
}

std::optional<Refusal> Monitor::refusal() {
  const std::scoped_lock lock(mutex_);
  return contact_points_ ? contact_points_->refusal() : std::nullopt;
}

void Monitor::run() try {
  std::array<Completion, 64> completions;
  for (std::size_t count = 0;;) {
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    Time next = take_turn(std::span(completions).first(count));
    keep_record();
    const bool revoked = membership_.last_running_view() && membership_.revoked();
    const std::uint32_t epoch = revoked ? membership_.last_running_view()->epoch_of(options_.slot) : 0;
    const bool has_views = membership_.has_views();
    const std::uint32_t question = membership_.open_question();
    lock.unlock();
    if (question != 0 && options_.program_waits(question))
      with_membership([question](Membership& membership) { membership.answer(question); });
    if (question != 0) next = std::min(next, now() + kOnWaitPeriod);
    if (revoked) options_.on_revoked(epoch);
    if (has_views) options_.on_views({});
    changed_.notify_all();
    // A poll takes the endpoint from the progress thread, which must then be woken to take it back.
    count = sleep_until(next) ? mailbox_.queue().poll(completions) : 0;
  }
} catch (const std::exception&) {
  break_down();
}

void Monitor::break_down() noexcept {
  std::unique_lock lock(mutex_);
  membership_.break_down();
  const std::shared_ptr<const membership::View> view = membership_.last_running_view();
  lock.unlock();
  mailbox_.endpoint().abort(Errc::out_of_resources);
  if (view) options_.on_revoked(view->epoch_of(options_.slot));
  options_.on_views(Errc::out_of_resources);
  changed_.notify_all();
}

void Monitor::keep_on_disk(std::uint64_t last_words) {
  if (options_.slots == 1) return;
  const ViewRecords::Record record{incarnation_, last_words, options_.slot, membership_.self().monitor};
  // The job has agreed that this slot's earlier processes are gone, so their words decide nothing more.
  const bool tidies =
      membership_.standing() == Membership::Standing::member && std::exchange(has_earlier_records_, false);
  records_->expect(last_words);
  const auto keep = [records = records_, record, tidies] {
    records->keep(record);
    if (tidies) records->remove_ended(record.slot);
  };
  // With a slower disk, this process is without a record until that has caught up.
  recorder_.post(keep).wait_for(kOnWaitPeriod);
  records_->void_stale();
}

void Monitor::keep_record() {
  for (const auto& [member, reason, whole_machine, first] : membership_.take_accusations()) {
    // A candidate only finds its predecessor gone, and one that has left those who have left with it.
    if (membership_.standing() != Membership::Standing::member) continue;
    log_.write(first ? LogLevel::warn : LogLevel::info, "rank {} suspects rank {} at {}{}: {}", options_.slot,
               member.slot, member.monitor.to_string(), whole_machine ? ", and its whole machine" : "", name(reason));
  }
  const auto& view = membership_.view();
  if (!view) return;
  // The views of a job with teams mostly concern others.
  const std::uint32_t step = view->has_teams() ? 2 * membership_.epoch() + membership_.is_halted() : view->number;
  const bool is_new = std::exchange(recorded_step_, step) != step;
  if ((is_new || membership_.revoked()) && under_way_.revoked == Time{}) under_way_.revoked = under_way_.halted = now();
  if (is_new) (membership_.is_halted() ? under_way_.halted : under_way_.resumed) = now();
  if (is_new && !membership_.is_halted()) milestones_ = std::exchange(under_way_, {});
}

// Waiting on the queue would spin first, on a core that the application needs.
bool Monitor::sleep_until(Time deadline) {
  std::array<pollfd, 2> watched{{{mailbox_.queue().descriptor(), POLLIN, 0}, {wake_.descriptor(), POLLIN, 0}}};
  const timespec timeout = to_timespec(std::max(deadline - now(), Duration::zero()));
  if (!mailbox_.queue().prepare_to_sleep()) return true;
  ::ppoll(watched.data(), watched.size(), &timeout, nullptr);
  if (watched[1].revents != 0) wake_.value();  // Makes its descriptor unreadable again.
  return watched[0].revents != 0;
}

Time Monitor::take_turn(std::span<const Completion> completions) {
  for (const Completion& completion : completions) {
    completion.context != nullptr ? contacts_.completed(completion, now()) : mailbox_.complete(completion);
  }
  // No witness can speak for it if its port has a new owner.
  if (membership_.unheard_predecessor() != nullptr) {
    for (const ViewRecords::Record& record : records_->final_records(options_.slot))
      membership_.take_last_words({record.slot, record.last_words});
  }
  if (!contact_points_) return contacts_.run(now());
  while (const auto transfer = mailbox_.next_ended()) {
    contact_points_->take(*transfer);
    hand_over_->take(*transfer);
    disk_loans_->take(*transfer);
  }
  const Time next = contacts_.run(now());
  return std::min({next, contact_points_->run(now()), contact_points_->keep_pulse(now()), disk_loans_->run(now())});
}

}  // namespace sennit::recovery
