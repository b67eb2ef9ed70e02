#include "job/recovery/survival.hpp"

#include <fmt/core.h>

#include "base/interface.hpp"
#include "base/on_wait.hpp"
#include "base/replaced_incarnations.hpp"
#include "job/bootstrap/hosts.hpp"
#include "job/bootstrap/registration.hpp"

namespace sennit::recovery {

using namespace bootstrap;

namespace {

using membership::Membership;
using membership::View;
using membership::Wish;
using Standing = Membership::Standing;

/// Ends a wait for the bootstrap server, when the job has been found without it.
struct FoundJob {};

View first_view(const std::vector<RankAddress>& rank_addresses, TableStore& tables) {
  std::vector<membership::Member> members;
  members.reserve(rank_addresses.size());
  for (const RankAddress& rank_address : rank_addresses) {
    if (rank_address.monitor_port == 0) {
      throw Error(Errc::invalid_argument,
                  fmt::format("rank {} joined without `survive`: set it on every rank or none", members.size()));
    }
    members.push_back(to_member(static_cast<Rank>(members.size()), rank_address));
  }
  return View::found(Table(std::move(members)).kept_in(&tables));
}

std::vector<std::uint64_t> incarnations_lost(const View& view) {
  std::vector<std::uint64_t> lost;
  for (const membership::Member& member : view.former) lost.push_back(member.incarnation);
  return lost;
}

std::optional<ContactPoints::Options> contact_options(JobState& job) {
  if (job.size == 1) return std::nullopt;
  return ContactPoints::Options{job.root, job.size, job.name, job.record};
}

std::string what_recovery_awaits(const View& view, const membership::SlotSet& suspected) {
  const auto ranks = [](membership::Slot first, std::size_t count) {
    return count == 1 ? fmt::format("rank {}", first) : fmt::format("rank {} and {} more", first, count - 1);
  };
  if (!suspected.empty()) {
    return fmt::format(
        "agreement on the loss of {}, which needs a majority of the job or proof of the exits; where "
        "nothing of the job is left on a machine, start its ranks there again",
        ranks(suspected.bounds.front(), suspected.size()));
  }
  if (view.vacant.empty()) return "every rank to call `recover`";
  return fmt::format(
      "{} to be replaced, or for a survivor to call `recover`; to go on with fewer ranks, set `wait_for_replacements`",
      ranks(view.vacant.front(), view.vacant.size()));
}

}  // namespace

Survival::Survival(JobState& job)
    : job_(job),
      monitor_(job.fabric, {.slot = job.rank,
                            .slots = job.size,
                            .job_name = job.launch.name,
                            .tables = &job.tables,
                            .rank_address = job.rank_address(),
                            .contact_points = contact_options(job),
                            .on_revoked = [this](std::uint32_t epoch) {
                              try {
                                prepare(epoch + 1);
                              } catch (const std::exception&) {
                                return;  // `recover` will try again, and can throw.
                              }
                            }}) {}

void Survival::join(const JoinWait& wait) {
  find_job(wait);
  job_.end_waiting_epoch();
  job_.joining.reset();
  joined_ = true;
  throw_if_broken();
  const Time deadline = last_running_view() ? wait.deadline() : await_admission(wait);
  enter_epoch(last_running_view());
  if (!await_the_others(deadline, [&] { wait.still_waiting("the other ranks to return to `recover`"); }))
    throw Error(Errc::timed_out, "cannot join the job: a rank has left `recover`, and has not called it again");
}

void Survival::find_job(const JoinWait& wait) {
  if (job_.size == 1) {
    View view = first_view({monitor_.rank_address()}, job_.tables);
    return monitor_.with_membership([&](Membership& membership) { membership.found(std::move(view)); });
  }
  // The bootstrap server may be gone, while the job reaches us through a contact point, or a member that knows us. But
  // while all is well, a rank that the job starts with must await the table, and pass it on.
  const auto needs_no_table = [](const Membership& membership) { return membership.view() && membership.revoked(); };
  const JoinWait watchful(wait.deadline(), job_.fabric.settings(), [&] {
    wait.interrupt();
    throw_if_broken();
    if (monitor_.wait_until(needs_no_table, now())) throw FoundJob();
    if (const auto refusal = is_restart_ || !job_.launch.follows_other_jobs ? monitor_.refusal() : std::nullopt)
      throw Error(refusal->code, "cannot join the job: " + refusal->text);
    if (job_.launch.hosts_root && job_.root.ip != Address{}.ip) job_.try_to_host_root();
  });
  try {
    // The root may have passed to another job. So a restart goes there only if its own job seems to be gone.
    if (is_restart_) monitor_.inquire_at_root();
    const Time patience = is_restart_ ? std::min(wait.deadline(), now() + kPeerTimeout) : now();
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
  View view = first_view(table.rank_addresses, job_.tables);
  monitor_.with_membership([&](Membership& membership) { membership.found(std::move(view)); });
}

Time Survival::await_admission(const JoinWait& wait) {
  monitor_.inquire_at_root();
  Time deadline = wait.deadline(), looked = now();
  for (std::optional<std::uint32_t> seen;;) {
    const auto has_news = [&](const Membership& membership) {
      return membership.standing() != Standing::candidate || (membership.view() && membership.view()->epoch != seen);
    };
    monitor_.wait_until(has_news, std::min(deadline, now() + kOnWaitPeriod));
    const auto [standing, epoch] = monitor_.with_membership([](Membership& membership) {
      return std::pair(membership.standing(),
                       membership.view() ? std::optional(membership.view()->epoch) : std::nullopt);
    });
    const Duration waited = now() - looked;
    looked += waited;
    if (monitor_.wait_until(&Membership::is_awaited, now())) deadline = deadline_after(deadline, waited);
    if (standing == Standing::member) return deadline;
    throw_if_broken();
    const bool finished = monitor_.refusal() || monitor_.with_membership([](Membership& membership) {
      return membership.view()->phase == membership::Phase::finished;
    });
    if (finished && job_.launch.follows_other_jobs && !is_restart_) throw StartOver();
    if (finished || standing != Standing::candidate) {
      throw Error(Errc::written_off,
                  fmt::format("cannot join the job: it has finished, or has gone on without rank {}", job_.rank));
    }
    // Our link was down, and a neighbour has shown us the job. Other machines would take our address for their own.
    const bool is_astray = job_.fabric.settings().interface.empty() && is_loopback(job_.address) &&
                           monitor_.with_membership([](Membership& membership) {
                             return membership.view() && !is_loopback(membership.view()->members.front().monitor);
                           });
    if (is_astray) throw StartOver();
    give_up_dead_job();
    if (std::exchange(seen, epoch) != epoch) {
      prepare(*epoch + 1);
      discard_completions();
      monitor_.with_membership([&](Membership& membership) { membership.set_wish(Wish::replace_all, *seen); });
    }
    const std::string what = fmt::format(
        "the job to take this process as rank {}; it does once the last one has failed and all the others are in "
        "`recover`",
        job_.rank);
    if (looked >= deadline) throw Error(Errc::timed_out, "cannot join the job: waited in vain for " + what);
    wait.still_waiting(what);
  }
}

// If others were left, they would agree on a new view and refer us to that.
void Survival::give_up_dead_job() {
  if (!monitor_.wait_until(&Membership::introducers_have_exited, now())) return found_dead_.reset();
  if (!found_dead_) found_dead_ = now();
  if (now() - *found_dead_ < job_.fabric.settings().peer_timeout) return;
  if (job_.launch.follows_other_jobs && !is_restart_ && !job_.launch.says_restart) throw StartOver();
  throw Error(Errc::written_off, "cannot join the job: its members have all exited, so it must be started anew");
}

void Survival::prepare(std::uint32_t epoch) {
  if (joined_) endpoints_.prepare(epoch, revocation());
}

Status Survival::revocation() {
  std::optional<int> rank;
  const auto look = [&](const Membership& membership) {
    const auto& view = membership.last_running_view();
    const membership::Slot slot = membership.failed_slot();
    if (view && view->find(slot) != nullptr) rank = static_cast<int>(view->position_of(slot));
    return true;
  };
  monitor_.wait_until(look, now());
  return Status(Errc::revoked).caused_by(rank);
}

membership::Slot Survival::last_failed_peer() {
  membership::Slot failed = membership::kNoSlot;
  for (Endpoint* endpoint : {&job_.control->endpoint(), &job_.endpoint}) {
    while (const std::optional<PeerEvent> event = endpoint->next_event()) {
      // A live rank that has revoked the epoch closes, refuses or restarts its endpoints. So those events blame nobody.
      if (event->reason != Errc::peer_unreachable && event->reason != Errc::peer_exited) continue;
      for (const membership::Member& member : view_->members) {
        if (member.application() == event->address || member.collectives() == event->address) failed = member.slot;
      }
    }
  }
  return failed;
}

void Survival::discard_completions() {
  while (job_.queue.next(Duration::zero())) continue;
}

std::shared_ptr<const View> Survival::last_running_view() {
  return monitor_.with_membership([](Membership& membership) { return membership.last_running_view(); });
}

void Survival::enter_epoch(std::shared_ptr<const View> view) {
  // The epoch's key shuts the lost out of the job's endpoints, but the program may have others.
  note_replaced(incarnations_lost(*view));
  // A job of one begins anew with each restart, and only the rank's record knows what was saved before.
  if (job_.launch.size > 1) job_.ledger->learn(view->checkpoints);
  if (job_.collectives) job_.collectives->close();
  if (view->epoch != 0) endpoints_.enter(view->epoch);
  job_.begin_epoch_of_regions(messaging::RegionTable::Revoking::all);
  view_ = std::move(view);
  job_.rank = static_cast<Rank>(view_->position_of(slot_));
  job_.size = static_cast<std::uint32_t>(view_->members.size());
  entered_.reset();
}

void Survival::open_world() {
  if (job_.collectives) job_.collectives->close();  // If an earlier attempt left this one, the epoch ends with it.
  std::vector<Address> controls, monitors;
  controls.reserve(view_->members.size());
  monitors.reserve(view_->members.size());
  for (const membership::Member& member : view_->members) {
    job_.list_rank(member.application(), member.collectives(), member.incarnation);
    controls.push_back(member.collectives());
    monitors.push_back(member.monitor);
  }
  monitor_.set_relays(std::move(monitors));
  job_.start_collectives();
  job_.world = job_.collectives->make_group(
      collectives::derive_context({}, view_->epoch),
      std::make_shared<const collectives::Layout>(std::move(controls), &job_.tables), job_.rank);
  // Keys outlive a recovery, so a faster rank could write here before our peers have their new numbers.
  if (view_->epoch != 0) all_entered_ = job_.world->async_barrier();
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
  const std::uint32_t epoch = view_->epoch;
  const membership::Slot failed = last_failed_peer();
  monitor_.with_membership([&](Membership& membership) {
    if (membership.view()->epoch == epoch) membership.revoke(failed);
  });
  prepare(epoch + 1);
  if (job_.collectives) job_.collectives->revoke_calls(revocation());
}

Recovery Survival::recover(const RecoveryOptions& options) {
  const Time deadline = deadline_after(now(), options.timeout);
  if (!called_) {
    called_ = now();
    reminder_.emplace();
  }
  if (!unreported_ && agree_on_next_epoch(options, deadline)) {
    const std::shared_ptr<const View> next = last_running_view();
    Recovery recovery{.lost = next->ranks_lost_since(*view_), .replacements = next->ranks_admitted()};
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

// One line for the job, and at `info` one for each rank.
void Survival::log_recovery() {
  const Monitor::Milestones milestones = monitor_.milestones();
  const auto after = [&](Time time) { return to_seconds(time - std::min(milestones.revoked, *called_)); };
  int first_survivor = 0;
  while (std::ranges::binary_search(unreported_->replacements, first_survivor)) ++first_survivor;
  Log(job_.fabric.settings())
      .write(
          static_cast<int>(job_.rank) == first_survivor ? LogLevel::warn : LogLevel::info,
          "rank {} is in epoch {}, with {} lost and {} new; seconds since it learned of the failure: called `recover` "
          "{:.2f}, agreed on the lost {:.2f}, all were ready {:.2f}, entered {:.2f}, all had entered {:.2f}",
          job_.rank, view_->epoch, unreported_->lost.size(), unreported_->replacements.size(), after(*called_),
          after(milestones.halted), after(milestones.resumed), after(*entered_), after(now()));
}

// As above, the lowest rank that is left speaks for all.
void Survival::remind() {
  const std::optional<long> seconds = reminder_ ? reminder_->take() : std::nullopt;
  if (!seconds) return;
  const auto [speaks, what] = monitor_.with_membership([](Membership& membership) {
    const membership::SlotSet suspected = membership.news().suspicions.suspected();
    const auto is_below = [&](const membership::Member& member) {
      return member.slot < membership.self().slot && !suspected.contains(member.slot);
    };
    return std::pair(std::ranges::none_of(membership.view()->members, is_below),
                     what_recovery_awaits(*membership.view(), suspected));
  });
  Log(job_.fabric.settings())
      .write(speaks ? LogLevel::warn : LogLevel::info, "recovering: waited {} s so far for {}", *seconds, what);
}

bool Survival::agree_on_next_epoch(const RecoveryOptions& options, Time deadline) {
  const auto wish_for = [this](Wish wish) {
    const membership::SavedNames saved = job_.ledger->saved();
    monitor_.with_membership([&](Membership& membership) { membership.set_wish(wish, view_->epoch, saved); });
  };
  const auto over = [this](const Membership& membership) {
    return membership.standing() != Standing::member || membership.finished() ||
           membership.last_running_view()->epoch > view_->epoch;
  };
  if (has_finished()) throw Error(Errc::closed, "the job has finished");
  revoke();
  // Once we have said that we are ready, a completion may be the news that the next epoch is over too.
  if (std::exchange(emptied_in_, view_->epoch) != view_->epoch) discard_completions();

  const Time waiting_ends = deadline_after(*called_, options.wait_for_replacements);
  wish_for(options.wait_for_replacements <= Duration::zero() ? Wish::shrink : Wish::replace_all);
  if (options.wait_for_replacements > Duration::zero() && waiting_ends < deadline &&
      !wait(over, waiting_ends, options.on_wait))
    wish_for(Wish::replace_some);
  if (!wait(over, deadline, options.on_wait)) return false;
  throw_unless_member();
  if (has_finished()) throw Error(Errc::closed, "the job has finished");
  return true;
}

void Survival::finish(const std::function<void()>& on_wait) {
  // The process may exit on return, and a rank that has not waited for its requests may still need our last messages.
  if (job_.collectives && job_.collectives->idle()) job_.collectives->flush(on_wait);
  monitor_.with_membership([this](Membership& membership) { membership.set_wish(Wish::finish, view_->epoch); });
  bool finished = false;
  const auto decided = [&](const Membership& membership) {
    finished = membership.finished();
    return membership.standing() != Standing::member || membership.view()->number != view_->number;
  };
  wait(decided, kNever, on_wait);
  if (finished) {
    // A neighbour that is away for a few seconds has nobody else to ask, once we have exited.
    wait([this](const Membership&) { return monitor_.neighbours_know(); }, kNever, on_wait);
    return;
  }
  throw_unless_member();
  prepare(view_->epoch + 1);
  const Status reason = revocation();
  throw PeerFailed(Errc::revoked, "the job cannot finish: " + reason.describe(), reason.failed_rank());
}

// Closing first tells any rank that still waits for this one.
void Survival::leave() noexcept try {
  if (monitor_.wait_until([](const Membership& membership) { return membership.revoked() || membership.finished(); },
                          now()))
    return;
  job_.endpoint.close();
  job_.collectives->close();
  finish({});
} catch (const std::exception&) {
  return;  // The others will take our leaving as a failure.
}

bool Survival::wait(const Monitor::Condition& condition, Time deadline, const std::function<void()>& on_wait) {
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
  if (monitor_.with_membership([](Membership& membership) { return membership.standing(); }) != Standing::broken)
    return;
  throw Error(Errc::out_of_resources, fmt::format("rank {} ran out of memory while it watched the job, or could not "
                                                  "change its record in /var/tmp, and has left it",
                                                  job_.rank));
}

void Survival::throw_unless_member() {
  throw_if_broken();
  const Standing standing = monitor_.with_membership([](Membership& membership) { return membership.standing(); });
  if (standing == Standing::member) return;
  throw Error(
      Errc::written_off,
      standing == Standing::stranded
          ? fmt::format("rank {} cannot go on: most of the job has exited, and had gone on without it first", job_.rank)
          : fmt::format("rank {} was written off: {}", job_.rank, explain(Errc::written_off)));
}

}  // namespace sennit::recovery
