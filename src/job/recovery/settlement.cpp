#include "job/recovery/settlement.hpp"

#include "job/checkpoint/disk/roll.hpp"

namespace sennit::recovery {

using namespace checkpoint;

namespace {

[[noreturn]] void throw_going() { throw std::system_error(DiskLoans::kGoing, std::generic_category()); }

void leave_at(BorrowedDisk& disk, const Path& file) {
  disk.leave(file);
  if (disk.is_lost()) throw_going();
}

}  // namespace

Settlement::~Settlement() try { files_.remove(probe_in(folder_, probe_token_)); } catch (const std::exception&) {
  return;  // Every reader ignores it.
}

bool Settlement::succeeds(const std::function<void()>& work) try {
  return work(), true;
} catch (const std::system_error& error) {
  const int code = error.code().value();
  if (code != DiskLoans::kGoing && std::exchange(failure_, code) != code)
    setting_.log.write(LogLevel::warn, "cannot copy {} to a machine that stays: {}", folder_.string(), cause_of(code));
  return false;
}

std::optional<ReasonToKeep> Settlement::run() {
  const Listing own(files_, folder_);
  if (own.later_format != 0) return ReasonToKeep{true, "a later release of Sennit has written there"};
  if (own.entries.empty() && own.rolls.empty()) return std::nullopt;
  try {
    files_.make_file(probe_in(folder_, probe_token_));
  } catch (const std::system_error&) {
    setting_.log.write(LogLevel::info, "cannot write to {}, so it counts as this machine's own", folder_.string());
  }
  std::uint64_t inherited = 0;
  for (Time due = kNever;; std::this_thread::sleep_for(kOnWaitPeriod), setting_.heirs.call()) {
    const std::optional<std::string> cause = attempt();
    if (!cause) return std::nullopt;
    const std::vector<Heir*> staying = setting_.heirs.staying();
    bool is_unsure = setting_.heirs.may_grow();
    const std::uint64_t before = std::exchange(inherited, 0);
    for (Heir* heir : staying) {
      inherited += accounts_[heir].stock.look.inherited_bytes;
      is_unsure |= accounts_[heir].stocktaking.has_value();
    }
    if (due == kNever || inherited != before) due = deadline_after(now(), setting_.peer_timeout);
    const bool awaits_others = !staying.empty() && (setting_.heirs.others_leave() || has_moved_on_) && now() < due;
    if (setting_.is_stopped || has_lost_tokens_ || !(is_unsure || awaits_others))
      return ReasonToKeep{!staying.empty(), *cause};
  }
}

std::optional<std::string> Settlement::attempt() {
  take_stock({});
  if (is_shared()) return std::nullopt;
  const std::unique_ptr<Borrowed> borrowed = borrow();
  const Rehearsal survey = rehearse_survey(files_, borrowed->loans, folder_);
  if (survey.refusal) return survey.refusal->what();
  if (survey.latest > latest_) {
    has_moved_on_ = static_cast<bool>(latest_);
    latest_ = survey.latest;
    for (auto& [heir, account] : accounts_) account.refused_with.reset();
  }

  const Listing own(files_, folder_);
  std::set<WriteId> versions;
  for (const Entry& entry : own.entries) {
    if (is_version_folder(entry) && entry.id >= latest_) versions.insert(entry.id);
  }
  // A team that commits one version after another does so on disks that answer for those themselves.
  const bool needs_whole =
      latest_ && std::ranges::any_of(own.entries, is_version_folder) && !(versions.empty() && has_moved_on_);
  if (needs_whole) versions.insert(latest_);
  take_stock(versions);
  pass_on(scarce_files(versions));
  if (std::ranges::none_of(setting_.heirs.staying(), [this](Heir* heir) { return accounts_[heir].has_taken; }))
    return failure_ != 0 ? "no machine that stays could take its files: " + cause_of(failure_)
                         : "no machine that stays has taken its files";
  if (needs_whole) {
    take_stock(versions);
    if (std::optional<std::string> cause = rehearse()) return cause;
  }
  return give_tokens();
}

std::optional<std::string> Settlement::rehearse() {
  const std::unique_ptr<Borrowed> borrowed = borrow();
  const Rehearsal found = rehearse_restore(borrowed->loans, folder_, [&](std::size_t lender, const WriteId& id) {
    std::vector<Part> parts;
    for (const VersionFile& file : accounts_[&borrowed->visits[lender].heir()].stock.intact) {
      if (file.id == id && file.number != 0) parts.push_back(file.number - 1);
    }
    return parts;
  });
  if (found.latest > latest_) has_moved_on_ = true;
  if (found.refusal) return fmt::format("without it, a restore would fail: {}", found.refusal->what());
  if (found.latest < latest_) return fmt::format("without it, a restore would not find version {}", latest_.version);
  return std::nullopt;
}

void Settlement::take_stock(const std::set<WriteId>& versions) {
  const std::vector<Heir*> staying = setting_.heirs.staying();
  const auto collect = [this](Account& account) {
    if (!account.stocktaking || !is_ready(account.stocktaking->result)) return;
    account.is_readable = succeeds([&] { account.stock = account.stocktaking->result.get(); });
    account.stocktaking.reset();
  };
  for (Heir* heir : staying) {
    Account& account = accounts_[heir];
    collect(account);
    if (account.stocktaking) continue;
    account.stocktaking.emplace(*this, *heir, [this, versions, stock = account.stock](Visit& visit) mutable {
      stock.look = visit.folder().look(probe_token_);
      for (const WriteId& id : versions)
        stock.intact.merge(
            visit.folder().intact_files(id, [&](const VersionFile& file) { return !stock.intact.contains(file); }));
      return stock;
    });
  }
  const Duration patience = setting_.monitor.ask(&membership::Membership::patience);
  for (Heir* heir : staying) {
    Account& account = accounts_[heir];
    const Errand<Stock>& errand = account.stocktaking.value();
    while (!setting_.is_stopped && !heir->has_stalled && !is_shared() && !errand.visit.is_unanswered_for(patience) &&
           errand.result.wait_for(kOnWaitPeriod) != std::future_status::ready)
      continue;
    collect(account);
  }
}

bool Settlement::is_shared() const {
  return std::ranges::any_of(accounts_, [](const auto& each) { return each.second.stock.look.sees_probe != 0; });
}

std::unique_ptr<Settlement::Borrowed> Settlement::borrow() {
  auto borrowed = std::make_unique<Borrowed>();
  for (Heir* heir : setting_.heirs.staying()) {
    if (!accounts_[heir].is_readable || accounts_[heir].stocktaking) continue;
    Visit& visit = borrowed->visits.emplace_back(setting_.monitor, *heir, named_, folder_, setting_.peer_timeout);
    borrowed->loans.disks.push_back(visit.disk());
  }
  return borrowed;
}

std::map<VersionFile, Path> Settlement::scarce_files(const std::set<WriteId>& versions) {
  std::map<VersionFile, int> holders;
  for (Heir* heir : setting_.heirs.staying()) {
    for (const VersionFile& file : accounts_[heir].stock.intact) ++holders[file];
  }
  std::map<VersionFile, Path> scarce;
  for (const WriteId& id : versions) scarce.merge(files_of(files_, folder_, id));
  std::erase_if(scarce, [&](const auto& each) { return holders[each.first] > copies_; });
  return scarce;
}

// It asks the next heir beside one that is slow. One that stalls counts as one of the `copies` that may fail, once
// another has the files.
void Settlement::pass_on(const std::map<VersionFile, Path>& scarce) {
  const Duration patience = setting_.monitor.ask(&membership::Membership::patience);
  std::deque<Heir*> next, last_resorts;  // The latter are cramped or have stalled, and get only what nobody else takes.
  int taken = 0, copies = copies_;
  for (Heir* heir : setting_.heirs.staying()) {
    const Account& account = accounts_[heir];
    if (account.has_taken) {
      ++taken;
    } else if (account.refused_with != account.stock.intact.size()) {
      (heir->has_stalled ? last_resorts : next).push_back(heir);
    }
  }
  std::list<Errand<bool>> gifts;
  const auto start_next = [&] {
    const bool may_cramp = next.empty();
    std::deque<Heir*>& heirs = may_cramp ? last_resorts : next;
    if (heirs.empty() || (may_cramp && taken != 0)) return;
    gifts.emplace_back(*this, *heirs.front(), [&, may_cramp](Visit& visit) {
      KernelFileSystem own(named_);
      return visit.folder().give(own, scarce, latest_, may_cramp) && (give_marks(visit), true);
    });
    heirs.pop_front();
  };
  const auto is_over = [&](Errand<bool>& gift) {
    Heir& heir = gift.visit.heir();
    if (taken != 0 && gift.visit.is_unanswered_for(setting_.peer_timeout)) {
      setting_.log.write(LogLevel::warn, "cannot copy {} to {}: its disk has stalled", folder_.string(),
                         heir.process.monitor.to_string());
      --copies;
      return heir.has_stalled = true;
    }
    if (!is_ready(gift.result)) return false;
    Account& account = accounts_[&heir];
    if (!succeeds([&] { account.has_taken = gift.result.get(); })) {
      account.refused_with = account.stock.intact.size();
    } else if (account.has_taken) {
      ++taken;
    } else {
      last_resorts.push_back(&heir);
    }
    return true;
  };
  const auto is_slow = [&](const Errand<bool>& gift) { return gift.visit.is_unanswered_for(patience); };
  while (!setting_.is_stopped && taken <= copies) {
    const std::size_t most = taken == 0 ? std::max(copies, 1) : copies - taken;
    if (gifts.size() <= most && std::ranges::all_of(gifts, is_slow)) start_next();
    if (gifts.empty()) return;
    gifts.back().result.wait_for(kOnWaitPeriod);
    gifts.remove_if(is_over);
  }
}

// An older mark may be all that shows a history, should the latest commit turn out not to have been durable.
void Settlement::give_marks(Visit& visit) const {
  KernelFileSystem own(named_);
  BorrowedDisk disk = visit.disk();
  const Listing theirs(disk, folder_);
  std::set<WriteId> marks;
  for (const Entry& entry : Listing(own, folder_).entries) {
    if (entry.commits()) marks.insert(entry.id);
  }
  const bool has_marks = !marks.empty();
  for (const Entry& entry : theirs.entries) {
    if (entry.commits()) marks.erase(entry.id);
  }
  for (const WriteId& id : marks) leave_at(disk, folder_ / Entry{id, Entry::Kind::mark}.name());
  if (has_marks) give_signs(own, disk);
  if (disk.is_lost()) throw_going();
}

// A team's sign without any of its folders would say that those are lost.
void Settlement::give_signs(FileSystem& own, BorrowedDisk& disk) const try {
  const std::uint64_t team = team_of_folder(folder_.lexically_relative(named_).begin()->native()).value_or(0);
  const std::vector<std::string> theirs = disk.list(named_);
  for (const std::string& name : own.list(named_)) {
    if ((number_of_sign(name) != 0 || name == sign_of_team(team)) && std::ranges::count(theirs, name) == 0)
      leave_at(disk, named_ / name);
  }
} catch (const std::system_error& error) {
  // As in `leave_sign`, the user may be allowed to change only the folders beside it.
  if (error.code() != std::errc::permission_denied && error.code() != std::errc::read_only_file_system) throw;
}

std::optional<std::string> Settlement::give_tokens() {
  const auto count_tokens = [this] {
    return std::ranges::count(Listing(files_, folder_).rolls, RollFile::Kind::token, &RollFile::kind);
  };
  const auto tokens = count_tokens();
  for (Heir* heir : setting_.heirs.staying()) {
    if (setting_.is_stopped || has_lost_tokens_ || !accounts_[heir].has_taken) continue;
    Visit visit(setting_.monitor, *heir, named_, folder_, setting_.peer_timeout);
    Visit delivery(setting_.monitor, *heir, named_, folder_, setting_.peer_timeout);
    delivery.ignore_notice();
    BorrowedDisk disk = visit.disk(), for_tokens = delivery.disk();
    const auto leave = [&](const Path& file) { leave_at(disk, file); };
    const auto deliver = [&](const Path& token) {
      leave_at(for_tokens, token);
      disk.list(folder_);  // An heir that has notice by now may have listed its own tokens already.
    };
    const auto hand_over = [&] {
      hand_over_tokens(files_, folder_, disk, leave, deliver);
      if (disk.is_lost()) throw_going();
    };
    if (succeeds(hand_over)) return std::nullopt;
    has_lost_tokens_ = count_tokens() < tokens;
  }
  return has_lost_tokens_ ? "the machine that was to count in its place has failed or had notice just then"
                          : "no machine that stays could take its place";
}

}  // namespace sennit::recovery
