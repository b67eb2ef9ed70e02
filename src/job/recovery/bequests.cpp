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

void Bequests::check() const {
  if (failure_) throw Error(*failure_);
}

int Bequests::attempt(const Path& folder, const std::function<void()>& work) const try {
  if (!is_stopped_) work();
  return 0;
} catch (const std::system_error& error) {
  const int code = error.code().value();
  if (code != DiskLoans::kGoing)
    log_.write(LogLevel::warn, "cannot copy {} to a machine that stays: {}", folder.string(), cause_of(code));
  return code;
}

void Bequests::add_heirs(std::vector<Member> processes) {
  if (processes.empty()) return;
  // Machines that leave together should not all fill the same disks.
  std::ranges::rotate(processes,
                      processes.begin() + static_cast<std::ptrdiff_t>(mix(will_.self.slot) % processes.size()));
  for (const Member& each : processes) {
    if (!will_.leavers.contains(each.slot) && machines_.insert(machine_of(each.monitor, each.machine)).second)
      heirs_.push_back({each.monitor, !has_spares_});
  }
}

void Bequests::call_spares() {
  const auto view = monitor_.ask(&Membership::view);
  if (!may_have_spares(*view, will_.slots)) return;
  const auto ask_for_spares = [&](const Member& whom, std::size_t most) {
    return monitor_.with_disk_loans(
        [&](DiskLoans& loans) { return loans.ask(whom.monitor, DiskLoans::Topic::spares, {}, most * sizeof(Member)); });
  };
  auto enlisted = ask_for_spares(view->members.front(), will_.slots);
  while (enlisted.wait_for(kOnWaitPeriod) != std::future_status::ready) {
    if (is_stopped_) return;
  }
  std::vector<Member> spares = members_and_spares(*view, *enlisted.get().message);
  std::erase_if(spares, [&](const Member& each) {
    return view->find(each.slot) != nullptr || machines_.contains(machine_of(each.monitor, each.machine));
  });
  for (const Member& spare : spares) calls_.push_back({spare, ask_for_spares(spare, 0)});
  called_ = now();
  const Time due = called_ + monitor_.ask(&Membership::patience);
  for (const Call& call : calls_) call.answer.wait_for(due - now());
}

std::vector<Member> Bequests::take_answers() {
  std::vector<Member> live;
  calls_.remove_if([&](Call& call) {
    if (!is_ready(call.answer)) return false;
    if (call.answer.get().status.ok()) live.push_back(call.spare);
    return true;
  });
  return live;
}

bool Bequests::is_member(const Address& monitor) {
  return std::ranges::count(monitor_.ask(&Membership::view)->members, monitor, &Member::monitor) != 0;
}

void Bequests::run() {
  add_heirs(members_and_spares(*monitor_.ask(&Membership::view), {}));
  for (const auto& entry : will_.folders) {
    const Path named = entry.first;
    KernelFileSystem files(named);
    std::map<std::uint64_t, Path> teams;
    attempt(named, [&] { teams = teams_in(files, named); });
    for (const auto& team : teams) {
      std::vector<Path> folders;
      if (!will_.left_out.contains(team.first))
        attempt(team.second, [&] { folders = checkpoints_in(files, team.second); });
      for (const Path& folder : folders) {
        // One that cannot be listed, such as another user's, holds nothing that this job could restore.
        if (attempt(folder, [&] { files.list(folder); }) == 0) pass_on(named, folder, entry.second);
      }
    }
  }
}

Bequests::Heir* Bequests::heir_at(std::size_t index) {
  if (index == heirs_.size()) {
    if (!std::exchange(has_spares_, true)) call_spares();
    add_heirs(take_answers());
  }
  return index < heirs_.size() ? &heirs_[index] : nullptr;
}

void Bequests::pass_on(const Path& named, const Path& folder, int copies) {
  const Duration patience = monitor_.ask(&Membership::patience);
  std::list<Transfer> transfers;
  std::deque<Heir*> last_resorts;  // They are cramped or have stalled, and get only a version that nobody else has.
  std::size_t next = 0;
  int taken = 0, failure = 0;
  const auto start_next = [&] {
    while (Heir* heir = heir_at(next)) {
      ++next;
      if (heir->is_gone) continue;
      if (!heir->has_stalled) return start(transfers.emplace_back(*heir), named, folder, false);
      last_resorts.push_back(heir);
    }
    if (taken != 0 || last_resorts.empty()) return;
    start(transfers.emplace_back(*last_resorts.front()), named, folder, true);
    last_resorts.pop_front();
  };
  const auto is_slow = [&](const Transfer& each) { return each.is_unanswered_for(patience); };
  while (!is_stopped_ && taken <= copies) {
    const std::size_t most = taken == 0 ? std::max(copies, 1) : copies - taken;
    if (transfers.size() <= most && std::ranges::all_of(transfers, is_slow)) start_next();
    if (transfers.empty()) {
      // A silent spare may only be paused, and the last machine that stays.
      if (taken != 0 || calls_.empty() || now() - called_ >= will_.peer_timeout) break;
      calls_.front().answer.wait_for(kOnWaitPeriod);
      continue;
    }
    transfers.back().result.wait_for(kOnWaitPeriod);
    bool is_needless = false;
    transfers.remove_if([&](Transfer& each) {
      if (taken != 0 && each.is_unanswered_for(will_.peer_timeout)) {
        log_.write(LogLevel::warn, "cannot copy {} to {}: its disk has stalled", folder.string(),
                   each.heir.monitor.to_string());
        --copies;
        return each.heir.has_stalled = true;
      }
      if (!is_ready(each.result)) return false;
      const int code = attempt(folder, [&] {
        const Bequest bequest = each.result.get();
        is_needless |= bequest == Bequest::needless;
        taken += bequest == Bequest::taken ? 1 : 0;
        if (bequest == Bequest::cramped) last_resorts.push_back(&each.heir);
      });
      each.heir.is_gone = code == DiskLoans::kGoing;
      if (code != 0 && !each.heir.is_gone) failure = code;
      return true;
    });
    if (is_needless) return;
  }
  if (taken != 0 || failure == 0) return;
  failure_.emplace(Errc::system, fmt::format("this process has left on notice, and no machine that stays could take "
                                             "its files of {}: {}; keep this machine's disk for the next job",
                                             folder.string(), cause_of(failure)));
}

void Bequests::start(Transfer& transfer, const Path& named, const Path& folder, bool may_cramp) {
  const auto task = std::make_shared<std::packaged_task<Bequest()>>([=, this, &transfer] {
    return bequeath(named, folder, may_cramp,
                    [&](auto questions, std::size_t answer_bytes) { return ask(transfer, questions, answer_bytes); });
  });
  transfer.result = task->get_future();
  transfer.thread = start_library_thread("sennit-bequest", [task] { (*task)(); });
}

bootstrap::Message Bequests::ask(Transfer& transfer, std::span<const bootstrap::Message> questions,
                                 std::size_t answer_bytes) {
  const Address& address = transfer.heir.monitor;
  std::vector<std::future<bootstrap::TransferResult>> results;
  monitor_.with_disk_loans([&](DiskLoans& loans) {
    for (const bootstrap::Message& question : questions)
      results.push_back(loans.ask(address, DiskLoans::Topic::bequest, question, answer_bytes + sizeof(int)));
  });
  bootstrap::Message answer;
  for (auto& future : results) {
    transfer.asked = now();
    while (future.wait_for(kOnWaitPeriod) != std::future_status::ready) {
      if (transfer.is_given_up || (transfer.heir.is_member && !is_member(address))) break;
    }
    transfer.asked = kNever;
    int failure = DiskLoans::kGoing;
    if (!transfer.is_given_up && is_ready(future)) {
      if (const auto result = future.get(); result.status.ok())
        failure = take_failure(answer = std::move(*result.message));
    }
    if (failure != 0) throw std::system_error(failure, std::generic_category());
  }
  return answer;
}

}  // namespace sennit::recovery
