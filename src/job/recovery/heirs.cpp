#include "job/recovery/heirs.hpp"

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {

using bootstrap::Message;
using membership::Member;
using membership::Membership;
using membership::View;

bool Heirs::is_neighbour(const Member& process) const {
  return machine_of(process.monitor, process.machine) == machine_of(leaver_.self.monitor, leaver_.self.machine);
}

int Heirs::most_copies() const {
  int most = -1;
  for (const auto& [path, copies] : monitor_.with_disk_loans([](DiskLoans& loans) { return loans.folders().all(); }))
    most = std::max(most, copies);
  return most;
}

void Heirs::call() {
  const Time due = now() + monitor_.ask(&Membership::patience);
  for (bool has_listed = false;;) {
    const auto view = monitor_.ask(&Membership::view);
    calls_.remove_if([&](Call& call) { return take_answer(call, *view); });
    if (is_relieved_) return;
    if (!greet_neighbour(*view)) {
      list_spares(*view, !std::exchange(has_listed, true));
      if (!greet_neighbour(*view)) greet_others(*view);
    }
    const Time fresh = now() - monitor_.ask(&Membership::patience);
    const auto is_fresh = [&](const Call& call) { return call.made > fresh; };
    const bool has_enough = std::cmp_greater(staying().size(), most_copies());
    const auto is_awaited = [&](const Call& call) {
      return is_fresh(call) && (!has_enough || call.is_member || is_neighbour(call.process));
    };
    if (now() >= due || (std::ranges::none_of(calls_, is_awaited) && !(listing_ && is_fresh(*listing_)))) return;
    const auto has_answer = [](const Call& call) { return is_ready(call.answer); };
    monitor_.wait_until(
        [&](const Membership&) {
          return std::ranges::any_of(calls_, has_answer) || (listing_ && has_answer(*listing_));
        },
        std::min(due, now() + kOnWaitPeriod));
  }
}

void Heirs::list_spares(const View& view, bool asks_again) {
  if (!may_have_spares(view, leaver_.slots)) return listing_.reset(), void(lacks_spares_ = false);
  const Member& first = view.members.front();
  if (listing_ && listing_->process == first) {
    if (!is_ready(listing_->answer)) return void(lacks_spares_ = now() - listing_->made < leaver_.peer_timeout);
    const bootstrap::TransferResult result = std::exchange(listing_, {})->answer.get();
    for (const Member& each : members_and_spares(view, result.status.ok() ? *result.message : Message()))
      spares_.insert(each);
    std::set<membership::Slot> known;
    for (const Member& each : spares_) known.insert(each.slot);
    for (const Member& each : view.former) known.insert(each.slot);
    const Time changed = monitor_.with_disk_loans([](DiskLoans& loans) { return loans.first_member_changed(); });
    const Time doubted_since = result.status.ok()  ? changed
                               : changed == kNever ? leaver_.since
                                                   : std::max(changed, leaver_.since);
    lacks_spares_ =
        known.size() < leaver_.slots && doubted_since != kNever && now() - doubted_since < leaver_.peer_timeout;
  } else if (asks_again || listing_) {
    listing_ = {
        .process = first, .is_member = true, .made = now(), .answer = monitor_.with_disk_loans([&](DiskLoans& loans) {
          return loans.ask(first.monitor, DiskLoans::Topic::spares, {}, leaver_.slots * sizeof(Member));
        })};
  }
}

void Heirs::for_each_process(const View& view, const std::function<void(const Member&, bool is_member)>& use) const {
  for (const Member& each : view.members) {
    if (each.slot != leaver_.self.slot) use(each, true);
  }
  for (const Member& each : spares_) {
    if (each.slot != leaver_.self.slot && view.find(each.slot) == nullptr && std::ranges::count(view.former, each) == 0)
      use(each, false);
  }
}

// They are asked in turn, and before any other machine, since all but one of a machine's processes are soon relieved.
bool Heirs::greet_neighbour(const View& view) {
  const Time fresh = now() - monitor_.ask(&Membership::patience);
  bool is_asking =
      std::ranges::any_of(calls_, [&](const Call& call) { return is_neighbour(call.process) && call.made > fresh; });
  for_each_process(view, [&](const Member& each, bool is_member) {
    if (is_asking || !is_neighbour(each) || !greeted_.insert(each).second) return;
    greet(calls_.emplace_back(Call{each, is_member}));
    is_asking = true;
  });
  return is_asking;
}

// One member speaks for its machine. Nothing tells of a spare that is gone, so all are greeted where no member stays.
void Heirs::greet_others(const View& view) {
  std::set<Address> taken = leaving_machines_;
  for (const auto& [machine, heir] : by_machine_) {
    if (!heir->is_gone) taken.insert(machine);
  }
  for (const Call& call : calls_) {
    if (call.is_member) taken.insert(machine_of(call.process.monitor, call.process.machine));
  }
  for_each_process(view, [&](const Member& each, bool is_member) {
    const Address machine = machine_of(each.monitor, each.machine);
    if (is_neighbour(each)) return;
    if (leaver_.leavers.contains(each.slot)) return void(has_met_leaver_ = true);
    if (taken.contains(machine) || !greeted_.insert(each).second) return;
    greet(calls_.emplace_back(Call{each, is_member}));
    if (is_member) taken.insert(machine);
  });
}

void Heirs::greet_member_again() {
  const auto view = monitor_.ask(&Membership::view);
  if (!view->members.empty()) greet(calls_.emplace_back(Call{view->members.front(), true}));
}

void Heirs::greet(Call& call) {
  call.made = now();
  call.answer =
      monitor_.with_disk_loans([&](DiskLoans& loans) { return loans.greet(call.process.monitor, call.most_bytes); });
}

bool Heirs::take_answer(Call& call, const View& view) {
  const Member& process = call.process;
  if (!is_ready(call.answer))
    return (call.is_member && !view.contains(process)) || now() - call.made >= leaver_.peer_timeout;
  const bootstrap::TransferResult result = call.answer.get();
  if (result.status == Errc::truncated) return call.most_bytes *= 4, greet(call), false;
  if (!result.status.ok() || result.message->size() < sizeof(DiskLoans::Greeting)) return true;
  const auto answer = load<DiskLoans::Greeting>(result.message->data());
  has_heard_member_ |= call.is_member;
  const Address machine = machine_of(process.monitor, process.machine);
  if (is_neighbour(process)) {
    is_relieved_ |= answer.has_all_folders != 0 &&
                    std::pair(answer.leaving_since, process.slot) > std::pair(leaver_.since, leaver_.self.slot);
  } else if (answer.notice != static_cast<std::uint64_t>(Notice::none)) {
    has_met_leaver_ = true;
    if (answer.notice == static_cast<std::uint64_t>(Notice::for_launcher)) leaving_machines_.insert(machine);
  } else if (!by_machine_.contains(machine) || by_machine_[machine]->is_gone) {
    by_machine_[machine] = &heirs_.emplace_back(process, call.is_member,
                                                JobFolders::parse(ConstBytes(*result.message).subspan(sizeof answer)));
  }
  return true;
}

std::vector<Heir*> Heirs::staying() {
  std::vector<Heir*> found;
  for (const auto& [machine, heir] : by_machine_) {
    if (!heir->is_gone) found.push_back(heir);
  }
  // Machines that leave together should not all fill the same disks.
  std::ranges::sort(found, {}, [this](const Heir* heir) {
    return std::pair(!heir->is_member, mix(mix(leaver_.self.slot) + heir->process.slot));
  });
  return found;
}

bool Heirs::others_leave() const {
  return has_met_leaver_ || std::ranges::any_of(heirs_, [](const Heir& heir) { return heir.is_gone.load(); });
}

bool Heirs::awaits_neighbour() const {
  return std::ranges::any_of(calls_, [this](const Call& call) { return is_neighbour(call.process); });
}

Visit::Visit(Monitor& monitor, Heir& heir, const checkpoint::Path& named, const checkpoint::Path& folder,
             Duration longest)
    : monitor_(monitor),
      heir_(heir),
      named_(named),
      named_there_(
          monitor.with_disk_loans([&](DiskLoans& loans) { return loans.folders().path_at(heir.folders, named); })),
      longest_(longest),
      folder_(named_there_, checkpoint::moved(folder, named, named_there_),
              [this](auto questions, std::size_t most_bytes) {
                return ask_all(DiskLoans::Topic::bequest, questions, most_bytes);
              }) {}

checkpoint::BorrowedDisk Visit::disk() {
  checkpoint::BorrowedDisk disk(*this, {.monitor = heir_.process.monitor}, named_, never_called_);
  if (named_there_ != named_) disk.look_under(named_there_);
  return disk;
}

std::optional<Message> Visit::ask(checkpoint::Lender& /*lender*/, ConstBytes question, std::size_t most_bytes,
                                  const OnWait& /*on_wait*/) {
  bool is_lost = false;
  Message answer = checkpoint::answer_with([&] {
    try {
      return ask_all(disk_topic_, std::array{Message(question.begin(), question.end())}, most_bytes);
    } catch (const std::system_error& error) {
      is_lost = error.code().value() == DiskLoans::kGoing || error.code().value() == ETIMEDOUT;
      throw;
    }
  });
  return is_lost ? std::nullopt : std::optional(std::move(answer));
}

Message Visit::ask_all(DiskLoans::Topic topic, std::span<const Message> questions, std::size_t most_bytes) {
  std::vector<std::future<bootstrap::TransferResult>> results;
  monitor_.with_disk_loans([&](DiskLoans& loans) {
    for (const Message& question : questions)
      results.push_back(loans.ask(heir_.process.monitor, topic, question, most_bytes + sizeof(int)));
  });
  Message answer;
  for (auto& result : results) {
    asked_ = now();
    const int failure = await(result, answer);
    asked_ = kNever;
    if (failure == DiskLoans::kGoing) heir_.is_gone = true;
    if (failure != ECANCELED) heir_.has_stalled = failure == ETIMEDOUT;
    if (failure != 0) throw std::system_error(failure, std::generic_category());
  }
  return answer;
}

int Visit::await(std::future<bootstrap::TransferResult>& result, Message& answer) {
  while (!is_given_up_ && result.wait_for(kOnWaitPeriod) != std::future_status::ready) {
    if (heir_.is_member && !monitor_.ask(&Membership::view)->contains(heir_.process)) return DiskLoans::kGoing;
    if (is_unanswered_for(longest_)) return ETIMEDOUT;
  }
  if (is_given_up_) return ECANCELED;
  const bootstrap::TransferResult ended = result.get();
  return ended.status.ok() ? checkpoint::take_failure(answer = std::move(*ended.message)) : DiskLoans::kGoing;
}

}  // namespace sennit::recovery
