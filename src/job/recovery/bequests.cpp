#include "job/recovery/bequests.hpp"

#include "base/library_thread.hpp"
#include "base/random.hpp"
#include "job/checkpoint/disk/borrowed_disk.hpp"

namespace sennit::recovery {

using namespace checkpoint;
using membership::Member;
using membership::Membership;

Bequests::Bequests(Monitor& monitor, Will will, const Log& log) : monitor_(monitor), will_(std::move(will)), log_(log) {
  thread_ = start_library_thread("sennit-bequests", [this] { task_(); });
}

bool Bequests::await(Duration longest) const {
  if (done_.wait_for(longest) != std::future_status::ready) return false;
  return done_.get(), true;
}

void Bequests::attempt(const Path& folder, const std::function<void()>& work) const try {
  if (!is_stopped_) work();
} catch (const std::system_error& error) {
  if (error.code().value() == DiskLoans::kGoing) return;
  log_.write(LogLevel::warn, "cannot copy {} to a machine that stays: {}", folder.string(),
             cause_of(error.code().value()));
}

void Bequests::add_heirs(std::vector<Member> processes) {
  if (processes.empty()) return;
  // Machines that leave together should not all fill the same disks.
  std::ranges::rotate(processes,
                      processes.begin() + static_cast<std::ptrdiff_t>(mix(will_.self.slot) % processes.size()));
  for (const Member& each : processes) {
    if (!will_.leavers.contains(each.slot) && machines_.insert(machine_of(each.monitor, each.machine)).second)
      heirs_.push_back(each.monitor);
  }
}

std::vector<Member> Bequests::live_spares() {
  const auto view = monitor_.ask(&Membership::view);
  if (!may_have_spares(*view, will_.slots)) return {};
  const auto ask_for_spares = [&](const Member& whom, std::size_t most) {
    return monitor_.with_disk_loans(
        [&](DiskLoans& loans) { return loans.ask(whom.monitor, DiskLoans::Topic::spares, {}, most * sizeof(Member)); });
  };
  auto enlisted = ask_for_spares(view->members.front(), will_.slots);
  while (enlisted.wait_for(kOnWaitPeriod) != std::future_status::ready) {
    if (is_stopped_) return {};
  }
  std::vector<Member> spares = members_and_spares(*view, *enlisted.get().message), live;
  std::erase_if(spares, [&](const Member& each) { return view->find(each.slot) != nullptr || each == will_.self; });
  std::vector<std::future<bootstrap::TransferResult>> answers;
  answers.reserve(spares.size());
  for (const Member& spare : spares) answers.push_back(ask_for_spares(spare, 0));
  const Time due = now() + monitor_.ask(&Membership::patience);
  for (std::size_t index = 0; index < spares.size(); ++index) {
    if (answers[index].wait_for(due - now()) == std::future_status::ready && answers[index].get().status.ok())
      live.push_back(spares[index]);
  }
  return live;
}

bool Bequests::is_member(const Address& monitor) {
  return std::ranges::count(monitor_.ask(&Membership::view)->members, monitor, &Member::monitor) != 0;
}

void Bequests::run() {
  add_heirs(members_and_spares(*monitor_.ask(&Membership::view), {}));
  member_heirs_ = heirs_.size();
  for (const auto& entry : will_.folders) {
    const Path named = entry.first;
    KernelFileSystem files(named);
    const auto visit = [&](std::uint64_t berth, const Path& team) {
      if (will_.left_out.contains(berth)) return;
      for (const std::string& name : files.list(team)) {
        if (is_checkpoints_folder(name)) pass_on(named, team / name, entry.second);
      }
    };
    attempt(named, [&] {
      visit(0, named);
      for (const std::string& name : files.list(named)) {
        if (const std::uint64_t berth = team_of_folder(name).value_or(0))
          attempt(named / name, [&] { visit(berth, named / name); });
      }
    });
  }
}

void Bequests::pass_on(const Path& named, const Path& folder, int copies) {
  for (std::size_t heir = 0; copies >= 0; ++heir) {
    if (heir == heirs_.size() && !std::exchange(has_spares_, true)) add_heirs(live_spares());
    if (heir == heirs_.size()) return;
    const auto ask_heir = [&](auto questions, std::size_t answer_bytes) { return ask(heir, questions, answer_bytes); };
    if (!gone_.contains(heirs_[heir]))
      attempt(folder, [&] { copies = bequeath(named, folder, ask_heir) ? copies - 1 : -1; });
  }
}

bootstrap::Message Bequests::ask(std::size_t heir, std::span<const bootstrap::Message> questions,
                                 std::size_t answer_bytes) {
  const Address& address = heirs_[heir];
  std::vector<std::future<bootstrap::TransferResult>> results;
  monitor_.with_disk_loans([&](DiskLoans& loans) {
    for (const bootstrap::Message& question : questions)
      results.push_back(loans.ask(address, DiskLoans::Topic::bequest, question, answer_bytes + sizeof(int)));
  });
  bootstrap::Message answer;
  for (auto& future : results) {
    while (future.wait_for(kOnWaitPeriod) != std::future_status::ready) {
      if (is_stopped_ || (heir < member_heirs_ && !is_member(address))) break;
    }
    int failure = DiskLoans::kGoing;
    if (!is_stopped_ && is_ready(future)) {
      if (const auto result = future.get(); result.status.ok())
        failure = take_failure(answer = std::move(*result.message));
    }
    if (failure == DiskLoans::kGoing) gone_.insert(address);
    if (failure != 0) throw std::system_error(failure, std::generic_category());
  }
  return answer;
}

}  // namespace sennit::recovery
