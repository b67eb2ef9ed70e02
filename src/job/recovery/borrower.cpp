#include "job/recovery/borrower.hpp"

#include "base/byte_order.hpp"

namespace sennit::recovery {
namespace {

using checkpoint::Lender;
using membership::Member;
using membership::Membership;
using Topic = DiskLoans::Topic;

Address machine_with(const auto& process) { return machine_of(process.monitor, process.machine); }

}  // namespace

void Borrower::enter_epoch(Table<Member> ranks) {
  ranks_ = std::move(ranks);
  spares_due_ = now() + peer_timeout_ / 4;
}

bootstrap::TransferResult Borrower::ask_once(const Address& monitor, Topic topic, ConstBytes question,
                                             std::size_t most_bytes, const OnWait& on_wait) {
  auto result =
      monitor_.with_disk_loans([&](DiskLoans& loans) { return loans.ask(monitor, topic, question, most_bytes); });
  while (!monitor_.wait_until([&](const Membership&) { return is_ready(result); }, now() + kOnWaitPeriod))
    keep_waiting(on_wait);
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
  const auto is_over = [](const Membership& each) {
    return each.revoked() || each.standing() != Membership::Standing::member;
  };
  if (monitor_.ask(is_over))
    throw_error(Errc::revoked, "the epoch has ended during a look at other machines' disks", {});
}

std::vector<Member> Borrower::processes(const OnWait& on_wait) {
  for (;; pause(on_wait)) {
    const auto view = monitor_.ask(&Membership::view);
    std::vector<Member> all(view->members.begin(), view->members.end());
    if (all.size() == slots_) return all;
    const auto result = ask_once(all.front().monitor, Topic::spares, {}, slots_ * sizeof(Member), on_wait);
    // A spare that is admitted at once may never enlist.
    if (!result.status.ok() || monitor_.ask(&Membership::view) != view) continue;
    const std::set<Member> lost(view->former.begin(), view->former.end());
    for (ConstBytes rest = *result.message; rest.size() >= sizeof(Member); rest = rest.subspan(sizeof(Member))) {
      const auto spare = load<Member>(rest.data());
      if (view->find(spare.slot) == nullptr && !lost.contains(spare)) all.push_back(spare);
    }
    return all;
  }
}

std::vector<Lender> Borrower::find(const OnWait& on_wait) {
  std::vector<Member> all;
  for (;; pause(on_wait)) {
    const bool is_due = now() >= spares_due_;
    all = processes(on_wait);
    if (is_due || all.size() >= slots_) break;
  }
  std::set<Address> machines;
  for (const Member& rank : ranks_) machines.insert(machine_with(rank));
  std::vector<Lender> lenders;
  for (const Member& each : all) {
    if (machines.insert(machine_with(each)).second)
      lenders.push_back({.monitor = each.monitor, .machine = each.machine});
  }
  return lenders;
}

std::optional<bootstrap::Message> Borrower::ask(Lender& lender, ConstBytes question, std::size_t most_bytes,
                                                const OnWait& on_wait) {
  for (std::set<Address> exited;;) {
    const auto result = ask_once(lender.monitor, Topic::disk, question, most_bytes, on_wait);
    if (result.status.ok()) return std::move(*result.message);
    pause(on_wait);
    if (result.status == Errc::peer_exited || result.status == Errc::peer_closed || result.status == Errc::peer_refused)
      exited.insert(lender.monitor);
    const auto is_there = [&](const Member& each) { return machine_with(each) == machine_with(lender); };
    const bool has_member = std::ranges::any_of(monitor_.ask(&Membership::view)->members, is_there);
    if (result.status == Errc::peer_unreachable && !has_member) return std::nullopt;
    std::vector<Member> left = processes(on_wait);
    std::erase_if(left, [&](const Member& each) { return !is_there(each) || exited.contains(each.monitor); });
    if (left.empty() && !has_member) return std::nullopt;
    if (!left.empty()) lender.monitor = left.front().monitor;
  }
}

}  // namespace sennit::recovery
