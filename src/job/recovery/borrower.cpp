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
  while (!monitor_.wait_until([&](const Membership&) { return is_ready(result); }, now() + kOnWaitPeriod)) on_wait();
  return result.get();
}

void Borrower::pause(const OnWait& on_wait) {
  const auto state_of = [](const Membership& each) { return std::pair(each.view()->number, each.spares()); };
  const auto before = monitor_.ask(state_of);
  monitor_.wait_until([&](const Membership& each) { return state_of(each) != before; }, now() + kOnWaitPeriod);
  on_wait();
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
  for (std::set<Address> gone;;) {
    const auto result = ask_once(lender.monitor, Topic::disk, question, most_bytes, on_wait);
    if (result.status.ok()) return std::move(*result.message);
    pause(on_wait);
    const auto view = monitor_.ask(&Membership::view);
    const auto is_there = [&](const Member& each) {
      return machine_with(each) == machine_with(lender) && !gone.contains(each.monitor);
    };
    if (result.status == Errc::peer_unreachable && std::ranges::none_of(view->members, is_there)) return std::nullopt;
    if (result.status == Errc::peer_exited) gone.insert(lender.monitor);
    const std::vector<Member> all = processes(on_wait);
    const auto next = std::ranges::find_if(all, is_there);
    if (next == all.end()) return std::nullopt;
    lender.monitor = next->monitor;
  }
}

}  // namespace sennit::recovery
