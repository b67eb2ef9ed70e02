#include "job/recovery/borrower.hpp"

#include <ranges>

#include "base/byte_order.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {
namespace {

using checkpoint::Lender;
using membership::Member;
using membership::Membership;
using Topic = DiskLoans::Topic;

Address machine_with(const auto& process) { return machine_of(process.monitor, process.machine); }

}  // namespace

Borrower::Borrower(Monitor& monitor, std::shared_ptr<checkpoint::Ledger> ledger, std::uint32_t slots,
                   Duration peer_timeout)
    : monitor_(monitor), ledger_(std::move(ledger)), slots_(slots), peer_timeout_(peer_timeout) {
  ledger_->team.lenders = this;
}

Borrower::~Borrower() {
  const std::scoped_lock lock(ledger_->team.lending);
  ledger_->team.lenders = nullptr;
}

void Borrower::enter_epoch() { spares_due_ = now() + peer_timeout_ / 4; }

bool Borrower::is_member(const Address& monitor) {
  return std::ranges::count(monitor_.ask(&Membership::view)->members, monitor, &Member::monitor) != 0;
}

bootstrap::TransferResult Borrower::ask_once(const Address& monitor, Topic topic, ConstBytes question,
                                             std::size_t most_bytes, const OnWait& on_wait) {
  auto result =
      monitor_.with_disk_loans([&](DiskLoans& loans) { return loans.ask(monitor, topic, question, most_bytes); });
  const bool was_member = is_member(monitor);
  while (!monitor_.wait_until([&](const Membership&) { return is_ready(result); }, now() + kOnWaitPeriod)) {
    keep_waiting(on_wait);
    if (was_member && !is_member(monitor)) return {.status = Errc::peer_unreachable};
  }
  return result.get();
}

void Borrower::pause(const OnWait& on_wait) {
  const auto state_of = [](const Membership& each) { return std::pair(each.view()->number, each.spares()); };
  const auto before = monitor_.ask(state_of);
  monitor_.wait_until([&](const Membership& each) { return state_of(each) != before; }, now() + kOnWaitPeriod);
  keep_waiting(on_wait);
}

// `on_wait` watches the team's group, but a group of one never fails.
void Borrower::keep_waiting(const OnWait& on_wait) {
  on_wait();
  check_epoch();
}

void Borrower::check_epoch() {
  const auto is_over = [](const Membership& each) {
    return each.revoked() || each.standing() != Membership::Standing::member;
  };
  if (monitor_.ask(is_over)) throw_error(Errc::revoked, "cannot use the checkpoint, since the epoch has ended", {});
}

std::vector<Member> Borrower::processes(const OnWait& on_wait) {
  for (;; pause(on_wait)) {
    const auto view = monitor_.ask(&Membership::view);
    if (!may_have_spares(*view, slots_)) return members_and_spares(*view, {});
    const auto result = ask_once(view->members.front().monitor, Topic::spares, {}, slots_ * sizeof(Member), on_wait);
    // A spare that is admitted at once may never enlist.
    if (result.status.ok() && monitor_.ask(&Membership::view) == view)
      return members_and_spares(*view, *result.message);
  }
}

Borrower::Found Borrower::lenders_among(std::span<const Member> all) {
  const auto [view, ranks] = monitor_.ask([](const Membership& each) {
    return std::pair(each.view(), each.last_running_view()->ranks_with(each.self().slot));
  });
  std::set<Address> machines;
  for (const Member& rank : ranks) machines.insert(machine_with(rank));
  std::set<membership::Slot> known;
  Found found;
  for (const Member& each : all) {
    known.insert(each.slot);
    if (machines.insert(machine_with(each)).second)
      found.lenders.push_back({.monitor = each.monitor, .is_member = view->contains(each), .machine = each.machine});
  }
  for (const Member& lost : view->former | std::views::reverse)
    found.absent += known.insert(lost.slot).second && machines.insert(machine_with(lost)).second ? 1 : 0;
  found.absent += slots_ - std::min<std::size_t>(known.size(), slots_);
  return found;
}

bool Borrower::has_notice(const Lender& lender, const OnWait& on_wait) {
  const auto result = ask_once(lender.monitor, Topic::greeting, {}, DiskLoans::kUsualGreetingBytes, on_wait);
  return result.status.ok() && result.message->size() >= sizeof(DiskLoans::Greeting) &&
         load<DiskLoans::Greeting>(result.message->data()).notice != static_cast<std::uint64_t>(Notice::none);
}

Borrower::Found Borrower::find(bool needs_absent, const OnWait& on_wait) {
  for (const Time due = needs_absent ? deadline_after(now(), peer_timeout_) : spares_due_.load();; pause(on_wait)) {
    const bool is_due = now() >= due || !monitor_.ask(&Membership::view)->is_elastic();
    Found found = lenders_among(processes(on_wait));
    const auto leaves = [&](const Lender& lender) { return has_notice(lender, on_wait); };
    if (is_due || (found.absent == 0 && !(needs_absent && std::ranges::any_of(found.lenders, leaves)))) return found;
  }
}

void Borrower::tell(ConstBytes question, Told& told) {
  const Duration patience = monitor_.ask(&Membership::patience);
  const auto ask = [&](const Address& monitor, Topic topic, ConstBytes bytes, std::size_t most_bytes) {
    return monitor_.with_disk_loans([&](DiskLoans& loans) { return loans.ask(monitor, topic, bytes, most_bytes); });
  };
  const auto comes_by = [&](const auto& answer, Time due) {
    return monitor_.wait_until([&](const Membership&) { return is_ready(answer); }, due);
  };
  const auto view = monitor_.ask(&Membership::view);
  if (!view->is_elastic()) return;
  bootstrap::Message enlisted;
  const auto is_suspected = [&](const Membership& each) {
    return each.news().suspicions.suspected().contains(view->members.front().slot);
  };
  if (may_have_spares(*view, slots_) && !monitor_.ask(is_suspected)) {
    auto answer = ask(view->members.front().monitor, Topic::spares, {}, slots_ * sizeof(Member));
    if (comes_by(answer, now() + patience)) {
      if (const auto result = answer.get(); result.status.ok()) enlisted = *result.message;
    }
  }
  std::vector<Told::mapped_type> answers;
  for (const Lender& lender : lenders_among(members_and_spares(*view, enlisted)).lenders) {
    auto& answer = told[lender.monitor];
    const bool is_new = !answer.valid();
    if (is_new || (is_ready(answer) && !answer.get().status.ok()))
      answer = ask(lender.monitor, Topic::disk, question, sizeof(int));
    if (is_new) answers.push_back(answer);
  }
  const Time due = now() + patience;
  for (const auto& answer : answers) comes_by(answer, due);
}

std::optional<bootstrap::Message> Borrower::ask(Lender& lender, ConstBytes question, std::size_t most_bytes,
                                                const OnWait& on_wait) {
  for (std::set<Address> exited;;) {
    // A member that has left since it was found would only be silent.
    Status status;
    if (lender.is_member == 0 || is_member(lender.monitor)) {
      const auto result = ask_once(lender.monitor, Topic::disk, question, most_bytes, on_wait);
      if ((status = result.status).ok()) return std::move(*result.message);
      pause(on_wait);
    }
    if (status == Errc::peer_exited || status == Errc::peer_closed || status == Errc::peer_refused)
      exited.insert(lender.monitor);
    const auto is_there = [&](const Member& each) { return machine_with(each) == machine_with(lender); };
    const bool has_member = std::ranges::any_of(monitor_.ask(&Membership::view)->members, is_there);
    if (status == Errc::peer_unreachable && !has_member) return std::nullopt;
    std::vector<Member> left = processes(on_wait);
    std::erase_if(left, [&](const Member& each) { return !is_there(each) || exited.contains(each.monitor); });
    if (left.empty() && !has_member) return std::nullopt;
    if (!left.empty()) lender.monitor = left.front().monitor;
    lender.is_member = is_member(lender.monitor);
  }
}

}  // namespace sennit::recovery
