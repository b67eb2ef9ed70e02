// Jobs whose ranks are replaced or dropped every few steps, in the middle of saves and restores of several checkpoints.
// The model knows which processes were given each copy, and so excuses a loss only when all of those have failed.
#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <random>
#include <set>

#include "job/checkpoint/loose_step.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"

namespace sennit::checkpoint {
namespace {

using Id = std::uint64_t;  ///< Of a process or a call. Later ones have higher numbers.
constexpr std::uint64_t kMostRanks = 6;

struct Process {
  Id id = 0;
  Address address{};
  std::shared_ptr<Ledger> ledger{};
  std::shared_ptr<SavedNames> record = std::make_shared<SavedNames>();
  Slot slot = 0;
};

struct ChurnCall {
  Id id;
  bool saves, is_first_in_epoch;
  test::LooseStep collectives;
  std::array<std::uint64_t, kMostRanks> values{};
  std::array<int, kMostRanks> steps{};
  std::deque<Seat> seats{};
  std::vector<std::unique_ptr<Procedure>> procedures{};
  std::optional<Id> answer{};  ///< The save that the first rank to return has got, or 0 for none.
  std::set<int> parts_given{};
};

struct Saved {
  std::vector<Slot> owners;
  std::vector<std::set<Id>> holders;  ///< For each part.
};

/// One checkpoint on all ranks, and the truth about it.
struct ChurnSubject {
  std::string name;
  std::map<Id, Store> stores{};
  std::unique_ptr<ChurnCall> call{};
  std::optional<std::uint32_t> called_in{};
  std::map<Id, Saved> saves{};  ///< Those that a restore may give: the promised one, and any that were begun later.
  Id promised = 0;
  Id known_since = 0;         ///< Every process that is older has met it.
  std::set<Id> destroyers{};  ///< The present processes that have destroyed it.
  bool was_destroyed = false;
};

class Churn {
 public:
  Churn(unsigned seed, bool gives_notice) : random_(seed), gives_notice_(gives_notice) {
    for (auto ranks = 2 + random_() % (kMostRanks - 1); ranks > 0; --ranks)
      processes_.push_back(new_process(SavedNames::none(), size()));
    first_size_ = size();
  }

  void run() {
    while (epoch_ < 30) {
      for (auto actions = random_() % most_actions_; actions > 0; --actions) act();
      fail();
      for (ChurnSubject& subject : subjects_) {
        if (random_() % 4 < diligence_) complete(subject, false);
      }
    }
    subjects_.push_back({std::to_string(++last_id_)});
    for (ChurnSubject& subject : subjects_) complete(subject, false);
  }

 private:
  bool one_in(unsigned count) { return random_() % count == 0; }
  unsigned one_of(std::initializer_list<unsigned> values) { return values.begin()[random_() % values.size()]; }
  std::uint32_t size() const { return static_cast<std::uint32_t>(processes_.size()); }
  Id oldest() const { return std::ranges::min_element(processes_, {}, &Process::id)->id; }
  bool is_alive(Id id) const { return std::ranges::count(processes_, id, &Process::id) != 0; }
  Store& store_of(ChurnSubject& subject, Rank rank) {
    return subject.stores.try_emplace(processes_[rank].id, processes_[rank].ledger, subject.name).first->second;
  }

  Process new_process(const SavedNames& told, Slot slot) {
    Process process{++last_id_, Address::ipv4(1 + random_() % machines_, 1), test::newcomer(told)};
    process.slot = slot;
    process.ledger->keep_with([record = process.record](const SavedNames& saved) { *record = saved; });
    return process;
  }

  std::vector<Slot> dropped() const {
    std::vector<Slot> slots;
    for (Slot slot = 0; slot < first_size_; ++slot) {
      if (std::ranges::count(processes_, slot, &Process::slot) == 0) slots.push_back(slot);
    }
    return slots;
  }

  Placement placement() const {
    std::vector<Address> addresses;
    for (const Process& process : processes_) addresses.push_back(process.address);
    return {addresses, copies_};
  }

  void act() {
    if (subjects_.size() < population_) subjects_.push_back({std::to_string(++last_id_)});
    ChurnSubject& subject = *std::next(subjects_.begin(), std::ptrdiff_t(random_() % subjects_.size()));
    if (subject.call) {
      for (auto steps = 1 + random_() % size(); steps > 0 && subject.call; --steps) step(subject, random_() % size());
    } else if (!subject.destroyers.empty() || one_in(calls_per_life_)) {
      destroy(subject);
    } else {
      begin(subject, one_in(2));
    }
  }

  void destroy(ChurnSubject& subject) {
    const Id id = processes_[random_() % size()].id;
    subject.stores.erase(id);
    subject.destroyers.insert(id);
    for (auto& [save, saved] : subject.saves) {
      for (std::set<Id>& holders : saved.holders) holders.erase(id);
    }
    subject.was_destroyed = true;
    if (subject.destroyers.size() < size()) return;
    subjects_.remove_if([&](const ChurnSubject& each) { return &each == &subject; });
  }

  /// Whether some rank has not yet got as far as `begin_save` returns.
  bool is_opening(const ChurnCall& call) const {
    for (Rank rank = 0; rank < size(); ++rank) {
      if (call.steps[rank] < 3 && !call.procedures[rank]->done()) return true;
    }
    return false;
  }

  void begin(ChurnSubject& subject, bool saves) {
    const bool is_first = std::exchange(subject.called_in, epoch_) != epoch_;
    // First calls split the job's group, so the one before has been begun everywhere. Its copies may still travel.
    for (ChurnSubject& each : subjects_) {
      while (is_first && each.call && each.call->is_first_in_epoch && is_opening(*each.call))
        step(each, random_() % size());
    }
    subject.call = std::make_unique<ChurnCall>(++last_id_, saves, is_first, test::LooseStep(size()));
    ChurnCall& call = *subject.call;
    for (Rank rank = 0; rank < size(); ++rank) {
      call.values[rank] = saves ? call.id * kMostRanks + rank : 0;
      const Seat& seat = call.seats.emplace_back(epoch_, rank, placement(), first_size_, dropped());
      const NamedBuffers buffers{{"value", call.values[rank]}};
      const StartCollective start = call.collectives.starter(rank);
      store_of(subject, rank).allow({.grow = 1, .shrink = 1});
      if (saves) call.procedures.push_back(std::make_unique<Save>(store_of(subject, rank), seat, start, buffers));
      if (!saves) call.procedures.push_back(std::make_unique<Restore>(store_of(subject, rank), seat, start, buffers));
    }
    if (!saves) return;
    if (subject.saves.empty()) subject.known_since = call.id;
    Saved& saved = subject.saves[call.id];
    const Holders holders = placement().holders();
    for (Part part = 0; part < holders.size(); ++part) {
      saved.owners.push_back(processes_[holders[part][0]].slot);
      saved.holders.emplace_back();
      for (const Rank rank : holders[part]) saved.holders.back().insert(processes_[rank].id);
    }
  }

  void complete(ChurnSubject& subject, bool saves) {
    if (!subject.destroyers.empty()) return;
    begin(subject, saves);
    while (subject.call) step(subject, random_() % size());
  }

  void step(ChurnSubject& subject, Rank rank) {
    ChurnCall& call = *subject.call;
    Procedure& procedure = *call.procedures[rank];
    if (procedure.done() || !call.collectives.try_to_end(rank)) return;
    ++call.steps[rank];
    procedure.advance();
    if (!procedure.done()) return;
    procedure.refusal() ? judge_loss(subject, rank) : judge_return(subject, rank);
    if (!std::ranges::all_of(call.procedures, &Procedure::done)) return;
    for (const auto& each : call.procedures) EXPECT_EQ(!each->refusal(), !procedure.refusal());
    if (!call.saves && call.answer.value_or(0) != 0) {
      EXPECT_EQ(call.parts_given.size(), subject.saves[*call.answer].owners.size()) << "a part went to nobody";
    }
    subject.call.reset();
  }

  void judge_loss(ChurnSubject& subject, Rank rank) {
    const Error& refusal = *subject.call->procedures[rank]->refusal();
    const auto is_lost = [&](const std::set<Id>& holders) {
      return std::ranges::none_of(holders, [&](Id id) { return is_alive(id); });
    };
    const auto lacks_a_part = [&](const auto& entry) { return std::ranges::any_of(entry.second.holders, is_lost); };
    const bool has_version = store_of(subject, rank).committed().number != 0;
    EXPECT_EQ(refusal.code(), Errc::data_lost);
    EXPECT_TRUE(has_version ? std::ranges::any_of(subject.saves, lacks_a_part)
                            : !subject.saves.empty() && oldest() > subject.known_since)
        << "needless: " << refusal.what();
  }

  void judge_return(ChurnSubject& subject, Rank rank) {
    ChurnCall& call = *subject.call;
    const Id save = call.values[rank] / kMostRanks;
    if (!call.answer) {
      ASSERT_TRUE(save != 0 || subject.promised == 0 || subject.was_destroyed) << "a saved one was taken for new";
      ASSERT_TRUE(save == 0 || subject.saves.contains(save)) << "an older version, or another checkpoint's";
      std::erase_if(subject.saves, [&](const auto& entry) { return entry.first != save; });
      call.answer = subject.promised = save;
      subject.known_since = call.id;
      subject.was_destroyed = false;
      if (save != 0) note_holders(subject, subject.saves[save]);
    }
    ASSERT_EQ(save, call.answer) << "parts of two versions";
    if (call.saves || save == 0) return;
    const Restored& restored = static_cast<Restore&>(*call.procedures[rank]).restored();
    EXPECT_EQ(call.values[rank] % kMostRanks, restored.part);
    EXPECT_EQ(subject.saves[save].owners[restored.part], processes_[rank].slot);
    EXPECT_TRUE(call.parts_given.insert(restored.part).second);
    for (const int part : restored.inherited) {
      EXPECT_TRUE(call.parts_given.insert(part).second);
      const auto buffers = buffers_in(store_of(subject, rank).committed().copies.at(part).bytes()).value();
      const std::uint64_t expected = save * kMostRanks + part;
      EXPECT_TRUE(std::ranges::equal(BufferIndex(buffers).find("value").value(), bytes_of(expected)));
    }
  }

  /// Once a call has returned anywhere, every part is protected in full.
  void note_holders(ChurnSubject& subject, Saved& saved) {
    const Protection protection = placement().protection();
    for (Part part = 0; part < saved.holders.size(); ++part) {
      std::set<Address> machines;
      saved.holders[part].clear();
      for (Rank rank = 0; rank < size(); ++rank) {
        if (!store_of(subject, rank).committed().copies.contains(part)) continue;
        saved.holders[part].insert(processes_[rank].id);
        machines.insert(processes_[rank].address);
      }
      EXPECT_GT(std::ssize(machines), protection.machines);
      EXPECT_GT(std::ssize(saved.holders[part]), protection.ranks);
    }
  }

  /// Has one process that is not `gone` give all its copies to another, and returns the first.
  Id hand_over(const std::set<Id>& gone) {
    std::vector<Process> left = processes_;
    std::erase_if(left, [&](const Process& each) { return gone.contains(each.id); });
    std::ranges::shuffle(left, random_);
    const Process &leaver = left[0], &heir = left[1];
    for (const ParcelLabel& label : leaver.ledger->needed_copies({}))
      heir.ledger->keep_parcel(leaver.ledger->pack(label));
    for (ChurnSubject& subject : subjects_) {
      for (auto& [id, saved] : subject.saves) {
        for (std::set<Id>& holders : saved.holders) {
          if (holders.contains(leaver.id) && !subject.was_destroyed) holders.insert(heir.id);
        }
      }
    }
    return leaver.id;
  }

  void fail() {
    ++epoch_;
    for (ChurnSubject& subject : subjects_) subject.call.reset();
    // The oldest process knows the most.
    std::set<Id> failed{one_in(2) ? oldest() : processes_[random_() % size()].id};
    while (one_in(5)) failed.insert(processes_[random_() % size()].id);
    if (survives_ && failed.size() == size()) failed.erase(failed.begin());
    while (survives_ && gives_notice_ && failed.size() + 1 < size() && !one_in(3)) failed.insert(hand_over(failed));
    SavedNames agreed;
    for (const Process& process : processes_) {
      if (survives_ && !failed.contains(process.id)) agreed.intersect(process.ledger->saved());
    }
    for (ChurnSubject& subject : subjects_) {
      for (const Id id : failed) {
        subject.destroyers.erase(id);
        subject.stores.erase(id);
      }
    }
    std::erase_if(processes_, [&](const Process& each) { return survives_ && failed.contains(each.id) && one_in(12); });
    for (Process& process : processes_) {
      if (failed.contains(process.id)) process = new_process(survives_ ? agreed : *process.record, process.slot);
      process.ledger->learn(agreed);
    }
  }

  std::mt19937 random_;
  const bool gives_notice_;
  const bool survives_ = !one_in(3);
  const int copies_ = static_cast<int>(one_of({0, 1, 1, 2}));
  const unsigned machines_ = one_of({1, 2, 3, 100}), population_ = one_of({1, 2, 3, 6});
  const unsigned calls_per_life_ = one_of({2, 6, 50});
  const unsigned most_actions_ = one_of({5, 30, 150});
  const unsigned diligence_ = one_of({0, 2, 3, 4});  ///< In how many of four recoveries a checkpoint is restored.
  std::vector<Process> processes_;
  std::list<ChurnSubject> subjects_;
  std::uint32_t epoch_ = 0, first_size_ = 0;
  Id last_id_ = 0;
};

TEST(CheckpointChurn, NoRestoreLosesASaveOrReportsALossWhileACopyIsLeft) {
  for (unsigned seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn(seed, false).run();
  }
}

TEST(CheckpointChurn, RanksThatLeaveDuringARecoveryTakeNothingWithThem) {
  for (unsigned seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn(seed, true).run();
  }
}

}  // namespace
}  // namespace sennit::checkpoint
