#include "job/recovery/survival.hpp"

#include <fmt/core.h>

#include "base/interface.hpp"
#include "base/on_wait.hpp"
#include "base/random.hpp"
#include "base/replaced_incarnations.hpp"
#include "fabric/objects/queue_state.hpp"
#include "job/bootstrap/hosts.hpp"
#include "job/bootstrap/registration.hpp"
#include "job/recovery/exit_status.hpp"
#include "job/recovery/job_end.hpp"
#include "job/recovery/leaving.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {

using namespace bootstrap;

namespace {

using membership::Ending;
using membership::Membership;
using membership::View;
using membership::Wish;
using Root = ContactPoints::Root;
using Standing = Membership::Standing;

/// Ends a wait for the bootstrap server, when the job has been found without it.
struct FoundJob {};

/// While one exists, `sennit top` takes this rank to wait for all others.
class ShownWaiting {
 public:
  explicit ShownWaiting(JobState& job) : waiters_(fabric::Access::state(job.domain)->inspector.wider_job().waiters) {
    ++waiters_;
  }
  ShownWaiting(const ShownWaiting&) = delete;
  ShownWaiting& operator=(const ShownWaiting&) = delete;
  ~ShownWaiting() { --waiters_; }

 private:
  std::atomic<int>& waiters_;
};

View first_view(const std::vector<RankAddress>& rank_addresses, JobState& job) {
  std::vector<membership::Member> members;
  members.reserve(rank_addresses.size());
  for (const RankAddress& rank_address : rank_addresses) {
    if (rank_address.monitor_port == 0) {
      throw Error(Errc::invalid_argument,
                  fmt::format("rank {} joined without `survive`: set it on every rank or none", members.size()));
    }
    members.push_back(to_member(static_cast<Rank>(members.size()), rank_address));
  }
  return View::found(std::move(members), job.launch.shape, &job.tables);
}

std::vector<std::uint64_t> incarnations_lost(const View& view) {
  std::vector<std::uint64_t> lost;
  for (const membership::Member& member : view.former) lost.push_back(member.incarnation);
  return lost;
}

std::optional<ContactPoints::Options> contact_options(JobState& job) {
  if (job.size == 1) return std::nullopt;
  return ContactPoints::Options{job.root, job.size, job.name, job.launch.shape, job.record, job.launch.named_root};
}

RankAddress with_wide_port(RankAddress rank_address, Teams* teams) {
  if (teams != nullptr) rank_address.wide_port = teams->endpoint().address().port;
  return rank_address;
}

std::string what_recovery_awaits(const std::vector<membership::Slot>& vacant, const membership::SlotSet& suspected) {
  const auto ranks = [](membership::Slot first, std::size_t count) {
    return count == 1 ? fmt::format("rank {}", first) : fmt::format("rank {} and {} more", first, count - 1);
  };
  if (!suspected.empty()) {
    return fmt::format(
        "agreement on the loss of {}, which needs a majority of the job or proof of the exits; where "
        "nothing of the job is left on a machine, start its ranks there again",
        ranks(suspected.bounds.front(), suspected.size()));
  }
  if (vacant.empty()) return "every rank to call `recover`";
  return fmt::format(
      "{} to be replaced, or for a survivor to call `recover`; to go on with fewer ranks, set `wait_for_replacements`",
      ranks(vacant.front(), vacant.size()));
}

}  // namespace

Survival::Survival(JobState& job)
    : job_(job),
      teams_(job.launch.shape.team_size != 0 ? std::make_unique<Teams>(job) : nullptr),
      monitor_(job.fabric, {.slot = job.rank,
                            .slots = job.size,
                            .job_name = job.launch.name,
                            .tables = &job.tables,
                            .ledger = job.ledger.get(),
                            .rank_address = with_wide_port(job.rank_address(), teams_.get()),
                            .contact_points = contact_options(job),
                            .on_revoked =
                                [this](std::uint32_t epoch) {
                                  try {
                                    prepare(epoch + 1);
                                  } catch (const std::exception&) {
                                    return;  // `recover` will try again, and can throw.
                                  }
                                },
                            .on_views = [this](Status status) { follow_views(status); },
                            .program_waits = [this](std::uint32_t question) { return program_waits(question); }}) {
  job.set_recoverable();
}

// The others refuse a process that has not finished with them, so there is nothing to linger for.
Survival::~Survival() {
  if (joined_) disk_.check_at_end();
  all_entered_.detach();
  if (teams_ && !has_finished()) teams_->close(Errc::closed);
}

void Survival::follow_views(Status status) noexcept {
  if (!teams_) return;
  const auto take = [this] { return monitor_.with_membership([](Membership& each) { return each.take_views(); }); };
  try {
    if (status.ok()) return teams_->follow(take);
  } catch (const std::exception&) {
    status = Errc::out_of_resources;
  }
  teams_->close(status);  // It could no longer shut the lost out.
}

void Survival::join(const JoinWait& wait) {
  find_job(wait);
  job_.end_waiting_epoch();
  job_.joining.reset();
  joined_ = true;
  throw_if_broken();
  const Time deadline = last_running_view() ? wait.deadline() : await_admission(wait);
  const std::shared_ptr<const View> view = last_running_view();
  // A spare stays ready while epochs pass, so it may not have known which one it would enter.
  if (view->is_elastic() && prepare(view->epoch_of(slot_))) discard_completions();
  enter_epoch(view);
  if (view->is_elastic()) job_.ledger->team.berth = view->roster.team_of(slot_)->berth;
  job_.ledger->team.may_be_successor = std::cmp_not_equal(team(), job_.ledger->team.berth);
  if (const std::uint32_t each = view->roster.team_size, first = job_.launch.founders(); each != 0)
    job_.ledger->team.count = (first + each - 1) / each + (job_.launch.size - first) / each;
  if (!await_the_others(deadline, [&] { wait.still_waiting("the other ranks to return to `recover`"); }))
    throw Error(Errc::timed_out, "cannot join the job: a rank has left `recover`, and has not called it again");
}

void Survival::find_job(const JoinWait& wait) {
  if (job_.size == 1) return monitor_.found(first_view({monitor_.rank_address()}, job_));
  // No job begins without its first rank.
  const bool has_spares = job_.launch.founders() < job_.launch.size;
  if (job_.rank >= job_.launch.founders() || (job_.rank == 0 && has_spares && !job_.launch.may_begin))
    return find_job_as_spare(wait);
  // The bootstrap server may be gone, while the job reaches us through a contact point, or a member that knows us. But
  // while all is well, a rank that the job starts with must await the table, and pass it on.
  const auto needs_no_table = [](const Membership& membership) {
    return membership.view() && (membership.news().revoked || membership.view()->number != 0);
  };
  const JoinWait watchful(wait.deadline(), job_.fabric.settings(), [&] {
    wait.interrupt();
    throw_if_broken();
    if (monitor_.wait_until(needs_no_table, now())) throw FoundJob();
    if (is_restart_ || !job_.launch.follows_other_jobs) throw_unless_needed();
    if (const auto refusal = is_restart_ || !job_.launch.follows_other_jobs ? monitor_.refusal() : std::nullopt)
      throw Error(refusal->code, "cannot join the job: " + refusal->text);
    if (job_.launch.hosts_root && job_.root.ip != Address{}.ip) job_.try_to_host_root();
  });
  try {
    // The root may have passed to another job. So a restart goes there only if its own job seems to be gone.
    // And the machines of an elastic job's founders may come back, all together, while the job runs on others.
    const bool may_be_back = has_spares && monitor_.had_predecessor_here();
    // A fresh machine has no such record, and a scheduler repeats the command that began the job.
    const bool may_be_called = has_spares && job_.rank == 0 && job_.launch.may_have_begun;
    if (is_restart_ || may_be_back) monitor_.inquire_at_root();
    const Duration longest = is_restart_ || may_be_back ? kPeerTimeout
                             : may_be_called            ? ContactPoints::kTimeToBeCalled
                                                        : Duration::zero();
    const Time patience = std::min(wait.deadline(), now() + longest);
    while (!monitor_.wait_until(needs_no_table, std::min(patience, now() + kOnWaitPeriod)) && now() < patience)
      watchful.still_waiting("a running rank to answer");
    watchful.interrupt();
    if (job_.root.ip != Address{}.ip) return register_rank(watchful);
    resolve_root(job_.launch.root, job_.address, watchful);
    throw StartOver();  // The root may call for another interface.
  } catch (const FoundJob&) {
    job_.joining->endpoint().abort();
  } catch (const Error& error) {
    // A member that has its view from another needs no server.
    if (!last_running_view() || !(is_peer_failure(error.code()) || error.code() == Errc::timed_out)) throw;
  }
}

void Survival::find_job_as_spare(const JoinWait& wait) {
  const auto has_view = [](const Membership& membership) { return membership.view() != nullptr; };
  monitor_.inquire_at_root();
  while (!monitor_.wait_until(has_view, std::min(wait.deadline(), now() + kOnWaitPeriod))) {
    throw_if_broken();
    throw_unless_needed();
    give_up_dead_job();
    if (job_.root.ip == Address{}.ip && !unresolved_root(job_.launch.root)) throw StartOver();
    const Root root = monitor_.root();
    const std::string what =
        job_.rank == 0
            ? fmt::format("the running job '{}' to answer at {}; to begin it, give `sennit run --begin` or {}=1",
                          job_.launch.name, job_.launch.root, kBeginVariable)
            : fmt::format("the job '{}' of at most {} ranks to start{} at {} (this is the spare rank {})",
                          job_.launch.name, job_.size, root == Root::answers ? "" : ", or to answer", job_.launch.root,
                          job_.rank);
    if (now() >= wait.deadline() && root == Root::lost) leave_untold();
    if (now() >= wait.deadline() && root == Root::given_up)
      throw Error(Errc::timed_out, "cannot join the job: its start has failed, and has not been tried again in time");
    if (now() >= wait.deadline()) throw Error(Errc::timed_out, "cannot join the job: waited in vain for " + what);
    wait.still_waiting(what);
  }
}

void Survival::throw_unless_needed() {
  auto [is_spare, ending] = monitor_.ask([this](const Membership& membership) {
    const View* view = membership.view().get();
    return std::pair(
        membership.standing() != Standing::member &&
            (view != nullptr ? view->is_elastic() : job_.launch.shape.first_size != 0),
        view != nullptr && view->phase == membership::Phase::finished ? std::optional(view->ending) : std::nullopt);
  });
  const std::optional<Refusal> refusal = monitor_.refusal();
  if (refusal && refusal->code == Errc::invalid_argument)
    throw Error(refusal->code, "cannot join the job: " + refusal->text);
  if (!ending && refusal) ending = refusal->ending;
  if (ending && is_restart_) job_.record.note_end();
  if (ending && is_spare) {
    disk_.check_at_end();
    if (const std::optional<Error> loss = note_job_end(job_.record, *ending)) throw Error(*loss);
    throw NotNeeded();
  }
  if (is_spare && notice() != Notice::none) leave_as_spare();
}

// A restart's status stands for that of its failed predecessor. So it is 0 only if the job has outlived that failure.
void Survival::leave_as_spare() {
  must_leave_by_ = std::min(must_leave_by_, deadline_after(now(), job_.fabric.settings().peer_timeout));
  const bool is_due = now() >= must_leave_by_;
  if ((!is_due && !monitor_.ask(&Membership::view)) || !disk_.hand_on({}, {}, kOnWaitPeriod)) return;
  const bool may_succeed = !is_restart_ || monitor_.ask(&Membership::is_awaited);
  if (!may_succeed && !is_due) return;
  disk_.check({});
  if (may_succeed) throw NotNeeded();
  throw Error(Errc::written_off, "cannot join the job: this restart has had notice, and no member answers");
}

void Survival::register_rank(const JoinWait& wait) {
  // On the root's machine we may be a replacement that the job has yet to call, so the port must stay open.
  Registration arrival(job_, {job_.rank, job_.size, monitor_.rank_address()},
                       {.replaces_server = is_this_machine(job_.root),
                        .on_running =
                            [this] {
                              give_up_dead_job();
                              monitor_.inquire_at_root();
                              const auto has_view = [](const Membership& membership) {
                                return membership.view() != nullptr;
                              };
                              monitor_.wait_until(has_view, now() + kOnWaitPeriod);
                            },
                        .on_unserved = [this] { give_up_dead_job(); }});
  const AddressTable table = arrival.run(wait);
  monitor_.found(first_view(table.rank_addresses, job_));
}

Time Survival::await_admission(const JoinWait& wait) {
  monitor_.inquire_at_root();
  Time deadline = wait.deadline(), looked = now();
  for (std::optional<std::uint32_t> seen;;) {
    const auto has_news = [&](const Membership& membership) {
      return membership.standing() != Standing::candidate || (membership.view() && membership.view()->epoch != seen);
    };
    monitor_.wait_until(has_news, std::min(deadline, now() + kOnWaitPeriod));
    const auto [standing, view] =
        monitor_.ask([](const Membership& membership) { return std::pair(membership.standing(), membership.view()); });
    const Duration waited = now() - looked;
    looked += waited;
    if (monitor_.wait_until(&Membership::is_awaited, now())) deadline = deadline_after(deadline, waited);
    if (standing == Standing::member) return deadline;
    throw_if_broken();
    throw_unless_needed();
    const bool finished = monitor_.refusal() || view->phase == membership::Phase::finished;
    if (finished && job_.launch.follows_other_jobs && !is_restart_) throw StartOver();
    if (finished || standing != Standing::candidate) {
      throw Error(Errc::written_off,
                  fmt::format("cannot join the job: it has finished, or has gone on without rank {}", job_.rank));
    }
    // Our link was down, and a neighbour has shown us the job. Other machines would take our address for their own.
    const bool is_astray = job_.fabric.settings().interface.empty() && is_loopback(job_.address) &&
                           monitor_.ask([](const Membership& membership) {
                             return membership.view() && !is_loopback(membership.view()->members.front().monitor);
                           });
    if (is_astray) throw StartOver();
    give_up_dead_job();
    if (view->roster.team_size != job_.launch.shape.team_size) {
      throw Error(Errc::invalid_argument, fmt::format("cannot join the job: its `team_size` is {}, and not {}",
                                                      view->roster.team_size, job_.launch.shape.team_size));
    }
    if (std::exchange(seen, view->epoch) != view->epoch) {
      if (!view->has_teams()) prepare(view->epoch + 1);
      discard_completions();
      monitor_.with_membership([&](Membership& membership) { membership.set_wish(Wish::replace_all, *seen); });
    }
    const std::string what = view->is_elastic() ? fmt::format("the job to need the spare rank {}", job_.rank)
                                                : fmt::format(
                                                      "the job to take this process as rank {}; it does once the last "
                                                      "one has failed and all the others are in "
                                                      "`recover`",
                                                      job_.rank);
    if (looked >= deadline) throw Error(Errc::timed_out, "cannot join the job: waited in vain for " + what);
    wait.still_waiting(what, view->is_elastic() ? LogLevel::info : LogLevel::warn);
  }
}

// If others were left, they would agree on a new view and refer us to that.
void Survival::give_up_dead_job() {
  if (!monitor_.ask(&Membership::introducers_have_exited)) return found_dead_.reset();
  if (!found_dead_) found_dead_ = now();
  if (now() - *found_dead_ < job_.fabric.settings().peer_timeout) return;
  const bool is_first_start = !is_restart_ && !job_.launch.says_restart && job_.rank < job_.launch.founders();
  if (job_.launch.follows_other_jobs && is_first_start) throw StartOver();
  const auto has_missed_end = [](const Membership& each) { return !each.view() || !each.has_seen_job_fail(); };
  if (job_.rank >= job_.launch.founders() && !is_restart_ && monitor_.ask(has_missed_end)) leave_untold();
  if (is_restart_) job_.record.note_end();  // A further restart would seek the same members.
  // The others can finish without a rank that has died inside `finish`.
  throw Error(
      Errc::written_off,
      "cannot join the job: its members have all exited, so it has finished or failed; their statuses show which");
}

// The members' own launchers tell how the job has ended.
void Survival::leave_untold() {
  Log(job_.fabric.settings()).write(LogLevel::warn, "the job has ended without a word to the spare rank {}", job_.rank);
  disk_.check_at_end();
  throw NotNeeded();
}

// The monitor calls this in every turn of a recovery, and the failed rank's number takes a pass through all seats.
bool Survival::prepare(std::uint32_t epoch) {
  return joined_ && !endpoints_.is_prepared(epoch) && endpoints_.prepare(epoch, revocation());
}

Status Survival::revocation() {
  const auto failed_rank = [this](const Membership& membership) -> std::optional<int> {
    const auto& view = membership.last_running_view();
    const membership::Slot slot = membership.failed_slot();
    if (!view || slot == membership::kNoSlot) return std::nullopt;
    return view->rank_of(slot, slot_);
  };
  return Status(Errc::revoked).caused_by(monitor_.ask(failed_rank));
}

membership::Slot Survival::last_failed_peer() {
  membership::Slot failed = membership::kNoSlot;
  // The monitors report exits. But they may find nothing wrong with a rank that an operation has given up.
  bool explains = !is_epoch_over();
  for (Endpoint* endpoint : {&job_.control->endpoint(), &job_.endpoint}) {
    while (const std::optional<PeerEvent> event = endpoint->next_event()) {
      // A live rank that has revoked the epoch closes, refuses or restarts its endpoints. So those events blame nobody.
      const Errc reason = event->reason;
      const bool blames = reason == Errc::peer_unreachable || reason == Errc::peer_exited;
      if (!blames && reason != Errc::session_reset && reason != Errc::path_drops_data) continue;
      const auto peer = std::ranges::find_if(ranks_, [&](const membership::Member& member) {
        return member.application() == event->address || member.collectives() == event->address;
      });
      if (peer == ranks_.end()) continue;
      if (blames) failed = peer->slot;
      if (reason == Errc::peer_exited || !std::exchange(explains, false)) continue;
      Log(job_.fabric.settings())
          .write(LogLevel::warn, "rank {} ends epoch {}, having lost touch with rank {} at {}: {}", job_.rank, epoch_,
                 peer - ranks_.begin(), event->address.to_string(), name(reason));
    }
  }
  return failed;
}

void Survival::discard_completions() {
  while (job_.queue.next(Duration::zero())) continue;
}

std::shared_ptr<const View> Survival::last_running_view() { return monitor_.ask(&Membership::last_running_view); }

void Survival::enter_epoch(std::shared_ptr<const View> view) {
  // The epoch's key shuts the lost out of the job's endpoints, but the program may have others.
  note_replaced(incarnations_lost(*view));
  // A job of one begins anew with each restart, and only the rank's record knows what was saved before.
  if (job_.launch.size > 1) job_.ledger->learn(view->checkpoints);
  if (job_.collectives) job_.collectives->close();
  follow_views();
  Table<membership::Member> ranks = view->ranks_with(slot_);
  const std::uint32_t epoch = view->epoch_of(slot_);
  if (epoch != 0) endpoints_.enter(epoch);
  job_.begin_epoch_of_regions(view_ && view->ranks_lost_since(*view_, slot_).empty());
  job_.program().forget_failure();
  job_.with_domain([&](fabric::DomainState& domain) {
    if (epoch != 0) domain.inspector.count_recovery();
    if (teams_) return;  // They follow the views themselves.
    domain.inspector.wider_job().for_each_rank = [entered = std::weak_ptr(view)](const auto& visit) {
      if (const auto kept = entered.lock())
        std::ranges::for_each(kept->members, std::cref(visit), &membership::Member::application);
    };
  });
  borrower_.enter_epoch();
  job_.record.note_needed_ranks(0);
  disk_.stay();
  // Nothing below may throw, since a repeated call reports who has been lost since `view_`.
  view_ = std::move(view);
  ranks_ = std::move(ranks);
  epoch_ = epoch;
  job_.rank = static_cast<Rank>(view_->rank_of(slot_, slot_).value_or(0));
  job_.size = static_cast<std::uint32_t>(ranks_.size());
  job_.leaving.clear();
  wanted_size_ = 0;
  is_leaving_ = takes_last_copies_ = false;
  entered_.reset();
}

void Survival::open_world() {
  if (job_.collectives) job_.collectives->close();  // If an earlier attempt left this one, the epoch ends with it.
  std::vector<Address> controls, monitors;
  controls.reserve(ranks_.size());
  monitors.reserve(view_->members.size());
  for (const membership::Member& member : ranks_) {
    job_.list_rank(member.application(), member.collectives(), member.incarnation);
    job_.ledger->note_machine(controls.size(), member.machine);
    controls.push_back(member.collectives());
  }
  for (const membership::Member& member : view_->members) monitors.push_back(member.monitor);
  monitor_.set_relays(std::move(monitors));
  job_.start_collectives(collectives::Detector::membership);
  layout_ = std::make_shared<const collectives::Layout>(std::move(controls), &job_.tables);
  job_.world = job_.collectives->make_group(collectives::derive_context({}, epoch_, team()), layout_, job_.rank);
  // Keys outlive a recovery, so a faster rank could write here before our peers have their new numbers.
  if (epoch_ != 0) all_entered_ = job_.world->async_barrier();
  entered_ = now();
}

// A rank whose `recover` has timed out still counts as ready, and enters the epoch only when it calls again.
bool Survival::await_the_others(Time deadline, const std::function<void()>& on_wait) {
  if (!entered_) open_world();
  Status status;
  const Duration slice = on_wait ? kOnWaitPeriod : kForever;
  while ((status = all_entered_.wait(std::clamp(deadline - now(), Duration::zero(), slice)).status) ==
         Errc::timed_out) {
    if (now() >= deadline) return false;
    InOnWait::call(on_wait);
    job_.owner.check();  // It may have forked.
  }
  if (!status.ok()) revoke();
  return true;
}

void Survival::revoke() {
  const std::uint32_t epoch = epoch_;
  const membership::Slot failed = last_failed_peer();
  monitor_.with_membership([&](Membership& membership) {
    if (membership.epoch() == epoch) membership.revoke(failed);
  });
  prepare(epoch + 1);
  if (job_.collectives) job_.collectives->revoke_calls(revocation());
}

std::vector<std::uint32_t> Survival::dropped_ranks() const {
  const membership::Team* team = view_->roster.team_of(slot_);
  return team != nullptr ? view_->roster.dropped_places(*team) : view_->empty_slots(job_.launch.size);
}

std::uint32_t Survival::wanted_size(std::optional<int> size) const {
  if (size && *size < 1) throw Error(Errc::invalid_argument, fmt::format("a job cannot be resized to {} ranks", *size));
  if (!view_->is_elastic()) return 0;
  const std::uint32_t usual = view_->has_teams() ? view_->roster.team_size : job_.launch.size;
  return size ? std::min(static_cast<std::uint32_t>(*size), job_.launch.size) : usual;
}

bool Survival::should_resize(std::optional<int> size, const OnWait& on_wait) {
  job_.ledger->has_begun_work = true;
  const bool has_room = job_.size < wanted_size(size);
  const auto has_spares = [](const Membership& membership) { return membership.spares() != 0; };
  std::array<std::uint8_t, 2> reasons{notice() != Notice::none, has_room && monitor_.wait_until(has_spares, now())};
  const auto world = job_.world->state();
  world->run({Collective::Kind::all_reduce, reasons, reasons, ReduceOp::max}, {}, on_wait);
  const auto [some_leave, may_grow] = reasons;
  if (some_leave == 0) return may_grow != 0;
  job_.leaving = ranks_with_notice(job_, ranks_, in_world(on_wait));
  if (job_.leaving.size() < job_.size || view_->has_teams() || !saves_only_in_memory(job_, in_world(on_wait)))
    return true;
  // Only spares can carry the job on. Some ranks make room for them, and the others leave once those have restored.
  std::array<std::uint64_t, 1> spares{monitor_.ask(&Membership::spares)};
  world->run({Collective::Kind::all_reduce, spares, spares, ReduceOp::max}, {}, on_wait);
  if (spares[0] != 0) job_.leaving.resize(std::min<std::size_t>(spares[0], job_.size - 1));
  return true;
}

std::function<void(const Collective&)> Survival::in_world(const OnWait& on_wait) const {
  return [this, &on_wait](const Collective& collective) { job_.world->state()->run(collective, {}, on_wait); };
}

std::vector<membership::Member> Survival::ranks_among(const membership::SlotSet& slots) const {
  std::vector<membership::Member> found;
  std::ranges::copy_if(ranks_, std::back_inserter(found), [&](const auto& each) { return slots.contains(each.slot); });
  return found;
}

bool Survival::secure_checkpoints(const membership::SlotSet& leavers, const OnWait& on_wait) {
  flush_checkpoints(job_, in_world(on_wait), on_wait);
  const std::vector<membership::Member> staying = ranks_among(view_->slots() - leavers);
  takes_last_copies_ = staying.empty() && saves_only_in_memory(job_, in_world(on_wait));
  if (!is_leaving_) return true;
  const auto is_over = [this](const Membership& each) { return each.revoked() || each.epoch() != epoch_; };
  bool is_passed_on = false;
  while (!(is_passed_on = disk_.hand_on(epoch_, leavers, kOnWaitPeriod)) && !monitor_.ask(is_over))
    InOnWait::call(on_wait);
  if (!is_passed_on || staying.empty()) return is_passed_on;
  for (int round = 0; !hand_copies_on(*job_.ledger, monitor_, staying, {epoch_, job_.leaving}); ++round) {
    wait([&](const Membership& each) { return is_over(each) || !monitor_.is_handing_over(); }, kNever, on_wait);
    // A further round means that a send has failed.
    if (monitor_.wait_until(is_over, now() + (round == 0 ? Duration::zero() : kOnWaitPeriod))) return false;
    InOnWait::call(on_wait);
  }
  return true;
}

// A rank that has passed the barrier knows that all have entered it, so its revocation fails no other call.
void Survival::resize(std::optional<int> size, const OnWait& on_wait) {
  wanted_size_ = wanted_size(size);
  // A lone rank with notice that `should_resize` has kept can make no room for a spare, so it needs one beside it.
  if (job_.size == 1 && wanted_size_ == 1 && job_.leaving.empty() && notice() != Notice::none) wanted_size_ = 2;
  std::vector<membership::Slot> slots;
  slots.reserve(job_.leaving.size());
  for (const int rank : job_.leaving) slots.push_back(ranks_[rank].slot);
  const auto leavers = membership::SlotSet::of_all(std::move(slots));
  is_leaving_ = leavers.contains(slot_);
  // A rank whose notice has come too late for this resize is no heir, so the leavers may be waiting for its files.
  const OnWait hand_on_if_noticed = [&] {
    if (!leavers.empty() && notice() != Notice::none) disk_.hand_on(epoch_, leavers, Duration::zero());
    if (on_wait) on_wait();
  };
  // After a true failure nobody is dismissed, since the checkpoint may need the leavers' copies.
  try {
    if (!leavers.empty() && !secure_checkpoints(leavers, on_wait)) return revoke();
    job_.world->state()->run({}, {}, hand_on_if_noticed);
  } catch (const PeerFailed&) {
    return revoke();
  } catch (...) {
    job_.world->abort();  // The others would wait in the barrier.
    throw;
  }
  monitor_.with_membership([&](Membership& membership) { membership.dismiss(leavers, epoch_, takes_last_copies_); });
  revoke();
}

Recovery Survival::recover(const RecoveryOptions& options) {
  const Time deadline = deadline_after(now(), options.timeout);
  if (has_left_) throw Error(Errc::closed, "this rank has left the job on notice: see `Recovery::has_left`");
  job_.ledger->has_begun_work = true;
  if (!called_) {
    called_ = now();
    notice_timer_.emplace(job_.fabric.settings().peer_timeout);
    reminder_.emplace();
  }
  if (!unreported_ && agree_on_next_epoch(options, deadline)) {
    if (has_left_) return conclude_leaving(), Recovery{.has_left = true};
    const std::shared_ptr<const View> next = last_running_view();
    Recovery recovery{.lost = next->ranks_lost_since(*view_, slot_), .replacements = next->ranks_admitted(slot_)};
    enter_epoch(next);
    unreported_ = std::move(recovery);
  }
  if (unreported_ && await_the_others(deadline, options.on_wait)) {
    log_recovery();
    called_.reset();
    reminder_.reset();
    return *std::exchange(unreported_, std::nullopt);
  }
  throw Error(Errc::timed_out,
              "the job has not recovered in time: a replacement is missing, a rank has not called `recover`, or this "
              "side of a partition is the smaller");
}

void Survival::conclude_leaving() {
  std::optional<Error> loss;
  if (has_finished()) {
    loss = note_end();
  } else if (!view_->has_teams() && job_.leaving.size() == job_.size) {  // It was written off while all were leaving.
    loss = note_job_end(job_.record, takes_last_copies_ ? Ending::unsaved : Ending::suspended);
  } else if (takes_last_copies_ && !job_.ledger->team.redo_lost_work) {
    deny_success_at_exit();
    loss.emplace(Errc::data_lost,
                 "this team has left on notice, and what it had saved is lost with it: give each checkpoint a folder, "
                 "or if the other teams do its work, join with `teams_redo_lost_work`");
  }
  if (loss) throw Error(*loss);
  disk_.check(epoch_);
}

std::optional<Error> Survival::note_end() {
  if (!has_left_) disk_.check_at_end();
  const std::shared_ptr<const View> view = monitor_.ask(&Membership::view);
  std::optional<Error> loss = note_job_end(job_.record, view->ending);
  // Before the end is noted, this count would say that the rank waits for replacements.
  job_.record.note_needed_ranks(has_left_ ? 0 : static_cast<std::uint32_t>(view->members.size()));
  return loss;
}

// One line for the job, and at `info` one for each rank.
void Survival::log_recovery() {
  const Monitor::Milestones milestones = monitor_.milestones();
  const auto after = [&](Time time) { return to_seconds(time - std::min(milestones.revoked, *called_)); };
  int first_survivor = 0;
  while (std::ranges::binary_search(unreported_->replacements, first_survivor)) ++first_survivor;
  Log(job_.fabric.settings())
      .write(static_cast<int>(job_.rank) == first_survivor ? LogLevel::warn : LogLevel::info,
             "rank {}{} is in epoch {}, with {} lost and {} new; seconds since it learned of the failure: called "
             "`recover` "
             "{:.2f}, agreed on the lost {:.2f}, all were ready {:.2f}, entered {:.2f}, all had entered {:.2f}",
             job_.rank, teams_ ? fmt::format(" of team {}", team()) : "", epoch_, unreported_->lost.size(),
             unreported_->replacements.size(), after(*called_), after(milestones.halted), after(milestones.resumed),
             after(*entered_), after(now()));
}

// As above, the lowest rank that is left speaks for all.
void Survival::remind() {
  const std::optional<long> seconds = reminder_ ? reminder_->take() : std::nullopt;
  if (!seconds) return;
  const auto [speaks, what] = monitor_.ask([this](const Membership& membership) {
    const membership::SlotSet suspected = membership.news().suspicions.suspected();
    const auto is_below = [&](const membership::Member& member) {
      return member.slot < slot_ && membership.view()->contains(member) && !suspected.contains(member.slot);
    };
    return std::pair(std::ranges::none_of(ranks_, is_below),
                     what_recovery_awaits(membership.view()->vacancies_with(slot_), suspected));
  });
  Log(job_.fabric.settings())
      .write(speaks ? LogLevel::warn : LogLevel::info, "recovering: waited {} s so far for {}", *seconds, what);
}

bool Survival::follow_notice() {
  using Step = membership::NoticeTimer::Step;
  const bool has_notice = notice() != Notice::none;
  if (has_notice) monitor_.with_membership([this](Membership& membership) { membership.announce_notice(epoch_); });
  const auto [step, heirs] = monitor_.ask(
      [this](const Membership& each) { return std::pair(notice_timer_->step(each, now()), each.heirs()); });
  if (!has_notice || !heirs) return step != Step::wait;
  const std::vector<membership::Member> staying = ranks_among(*heirs);
  // A rank that has not restored knows only the copies that it was handed. Without a folder, nothing is saved.
  const auto can_save_nothing = [&ledger = *job_.ledger] {
    return ledger.is_all_flushed() ||
           (!ledger.folders().empty() &&
            std::ranges::all_of(ledger.needed_copies({}), std::identity(), &checkpoint::ParcelLabel::is_flushed));
  };
  const bool is_needless =
      staying.empty() ? can_save_nothing() : hand_copies_on(*job_.ledger, monitor_, staying, {epoch_, {}});
  std::vector<membership::Slot> slots;
  for (const membership::Member& each : ranks_) slots.push_back(each.slot);
  const bool is_passed_on =
      disk_.hand_on(epoch_, membership::SlotSet::of_all(std::move(slots)) - *heirs, Duration::zero());
  if (step == Step::leave && is_needless && is_passed_on) {
    is_leaving_ = true;
    monitor_.with_membership([this](Membership& each) { each.dismiss(membership::SlotSet::of(slot_), epoch_); });
  }
  return step != Step::wait;
}

// Those that are suspected do not count, since their teams may go on without them.
std::uint32_t Survival::ranks_of_other_teams() {
  if (!view_->has_teams()) return 0;
  return monitor_.ask([this](const Membership& membership) {
    const membership::Roster& roster = membership.view()->roster;
    const membership::SlotSet suspected = membership.news().suspicions.suspected();
    const auto counts = [&, own = roster.team_of(slot_)](const membership::Seat& seat) {
      return own != nullptr && seat.team != own->number && seat.is_vacant == 0 && !suspected.contains(seat.slot);
    };
    return static_cast<std::uint32_t>(std::ranges::count_if(roster.seats, counts));
  });
}

bool Survival::agree_on_next_epoch(const RecoveryOptions& options, Time deadline) {
  const auto wish_for = [this](Wish wish) {
    const membership::SavedNames saved = job_.ledger->saved();
    monitor_.with_membership([&](Membership& membership) { membership.set_wish(wish, epoch_, saved, wanted_size_); });
  };
  const auto over = [this](const Membership& membership) {
    return membership.standing() != Standing::member || membership.finished() || membership.epoch() > epoch_;
  };
  if (has_finished() && !is_leaving_) throw Error(Errc::closed, "the job has finished");
  revoke();
  // Once we have said that we are ready, a completion may be the news that the next epoch is over too.
  if (std::exchange(emptied_in_, epoch_) != epoch_) discard_completions();

  wish_for(options.wait_for_replacements <= Duration::zero() ? Wish::shrink : Wish::replace_all);
  Time shrinks_at = options.wait_for_replacements > Duration::zero()
                        ? deadline_after(*called_, options.wait_for_replacements)
                        : kNever;
  const bool needs_all = options.wait_for_replacements == kForever && deadline == kNever && !is_leaving_;
  // Notice comes by a signal, which wakes nobody.
  while (!wait(over, std::min({deadline, shrinks_at, now() + kOnWaitPeriod}), {})) {
    job_.record.note_needed_ranks(needs_all ? job_.size + ranks_of_other_teams() : 0);
    const bool is_hurried = follow_notice();
    if (shrinks_at != kNever && (is_hurried || now() >= shrinks_at)) {
      wish_for(Wish::replace_some);
      shrinks_at = kNever;
    }
    if (now() >= deadline) return false;
    InOnWait::call(options.on_wait);
    job_.owner.check();  // It may have forked.
  }
  const auto is_out = [](const Membership& membership) { return membership.finished() || membership.is_out(); };
  // Those that stay may be too few to decide without us, so they must know that it is decided.
  if (is_leaving_ && monitor_.wait_until(is_out, now()))
    return has_left_ =
               wait([this](const Membership&) { return monitor_.neighbours_know(); }, deadline, options.on_wait);
  throw_unless_member();
  if (has_finished()) throw Error(Errc::closed, "the job has finished");
  return true;
}

void Survival::wish_to_finish() {
  monitor_.with_membership([this](Membership& membership) {
    if (teams_ && !job_.ledger->team.redo_lost_work) membership.require_berths(job_.ledger->team.stored);
    membership.set_wish(Wish::finish, epoch_);
  });
}

void Survival::finish(const std::function<void()>& on_wait) {
  if (has_left_) return;
  // The process may exit on return, and a rank that has not waited for its requests may still need our last messages.
  if (job_.collectives && job_.collectives->idle()) job_.collectives->flush(on_wait);
  wish_to_finish();
  bool finished = false;
  const auto decided = [&](const Membership& membership) {
    finished = membership.finished();
    return is_end_decided(membership);
  };
  wait(decided, kNever, on_wait);
  if (finished) {
    // A neighbour that is away for a few seconds has nobody else to ask, once we have exited.
    wait([this](const Membership&) { return monitor_.neighbours_know(); }, kNever, on_wait);
    if (const std::optional<Error> loss = note_end()) throw Error(*loss);
    return;
  }
  throw_unless_member();
  prepare(epoch_ + 1);
  const Status reason = revocation();
  throw PeerFailed(Errc::revoked, "the job cannot finish: " + reason.describe(), reason.failed_rank());
}

bool Survival::is_end_decided(const Membership& membership) const {
  return membership.finished() || membership.standing() != Standing::member || membership.is_halted() ||
         membership.epoch() != epoch_;
}

bool Survival::is_epoch_over() {
  return monitor_.ask([this](const Membership& each) { return each.revoked() || is_end_decided(each); });
}

bool Survival::program_waits(std::uint32_t question) {
  return job_.with_domain([&](fabric::DomainState& domain) {
    if (std::exchange(heard_question_, question) != question) domain.program.watch_for_waits();
    return domain.program.has_waited();
  });
}

// Closing tells the ranks whose operations name this one. A receive from any peer names nobody, and nor does a counter.
bool Survival::leave() noexcept try {
  if (is_epoch_over()) return true;
  const Time asks_at = deadline_after(now(), job_.fabric.settings().peer_timeout / 2);
  job_.endpoint.close();
  job_.collectives->close();
  wish_to_finish();
  const auto is_decided = [this](const Membership& membership) { return is_end_decided(membership); };
  if (monitor_.wait_until(is_decided, asks_at)) return true;
  const std::uint32_t question = monitor_.with_membership([](Membership& each) { return each.ask_who_waits(); });
  monitor_.wait_until([&](const Membership& each) { return is_decided(each) || each.news().answered >= question; },
                      kNever);
  if (monitor_.ask(is_decided)) return true;
  if (teams_) teams_->close(Errc::closed);
  return false;
} catch (const std::exception&) {
  return true;  // The others will take our leaving as a failure.
}

// A revocation would overtake the last messages of a call, or the news of its failure, and those pass through other
// ranks. So it waits until all have abandoned the job too, or one has met this rank's absence and has revoked.
void Survival::abandon() noexcept try {
  if (is_epoch_over() || !job_.collectives->idle()) return;
  const Time deadline = deadline_after(now(), job_.fabric.settings().peer_timeout / 2);
  job_.endpoint.disown_buffers();
  job_.collectives->give_up_all(Errc::peer_closed, collectives::Failure::Cause::peer);
  Group all = job_.collectives->make_group(collectives::derive_context({}, epoch_, ~team()), layout_, job_.rank);
  sennit::Request all_have_left = all.async_barrier();
  job_.endpoint.close(std::max(deadline - now(), Duration::zero()));
  // A rank that leaves by `leave` fails the barrier, while others may still be in their last call.
  if (!all_have_left.wait(std::max(deadline - now(), Duration::zero())).status.ok())
    monitor_.wait_until(&Membership::revoked, deadline);
  all_have_left.detach();
} catch (const std::exception&) {
  return;  // The others are told all the same.
}

bool Survival::wait(const Monitor::Condition& condition, Time deadline, const std::function<void()>& on_wait) {
  const ShownWaiting shown(job_);
  const auto next_look = [&] {
    return std::min({deadline, on_wait ? now() + kOnWaitPeriod : kNever, reminder_ ? reminder_->due() : kNever});
  };
  while (!monitor_.wait_until(condition, next_look())) {
    remind();
    if (now() >= deadline) return false;
    InOnWait::call(on_wait);
    job_.owner.check();  // It may have forked.
  }
  return true;
}

void Survival::throw_if_broken() {
  if (monitor_.ask(&Membership::standing) != Standing::broken) return;
  throw Error(Errc::out_of_resources, fmt::format("rank {} ran out of memory while it watched the job, or could not "
                                                  "change its record in /dev/shm, and has left it",
                                                  job_.rank));
}

void Survival::throw_unless_member() {
  throw_if_broken();
  const Standing standing = monitor_.ask(&Membership::standing);
  if (standing == Standing::member) return;
  throw Error(
      Errc::written_off,
      standing == Standing::stranded
          ? fmt::format("rank {} cannot go on: most of the job has exited, and had gone on without it first", job_.rank)
          : fmt::format("rank {} was written off: {}", job_.rank, explain(Errc::written_off)));
}

}  // namespace sennit::recovery
