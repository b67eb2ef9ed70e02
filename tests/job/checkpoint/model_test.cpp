// Jobs that make, save, restore and destroy many checkpoints at random, on several threads, while ranks are replaced.
#include <gtest/gtest.h>

#include <bitset>
#include <deque>
#include <list>
#include <random>

#include "job/checkpoint/lock_step.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"

namespace sennit::checkpoint {
namespace {

constexpr Rank kRanks = 3;
using Ranks = std::bitset<kRanks>;

struct Call {
  bool saves = false, is_first_in_epoch = false;
  std::uint64_t stamp = 0;  ///< Counts the job's calls.
  int steps = 0;
  std::array<std::uint64_t, kRanks> values{};
  std::deque<Seat> seats{};
  test::LockStep collectives{kRanks};
  std::vector<std::unique_ptr<Procedure>> procedures{};
};

/// One checkpoint on all ranks, and the truth about it.
struct Subject {
  std::string name;
  std::array<std::optional<Store>, kRanks> stores{};
  std::unique_ptr<Call> call{};
  std::optional<std::uint32_t> called_in{};
  std::vector<std::uint64_t> saves{};  ///< The stamps of the saves that have been begun.
  std::uint64_t promised = 0;          ///< The stamp of the latest save that has been returned from, or restored.
  Ranks replaced{};                    ///< Since a call of it last succeeded.
  Ranks destroyed{};                   ///< The present processes that have destroyed it.
  bool was_destroyed = false;          ///< Then it is promised nothing until it is saved or restored again.
  bool was_lost = false;
};

class Model {
 public:
  explicit Model(unsigned seed, bool overlaps_first_calls = false)
      : overlaps_first_calls_(overlaps_first_calls), random_(seed) {
    for (Rank rank = 0; rank < kRanks; ++rank) start_process(rank, SavedNames::none());
  }

  void run() {
    for (int round = 0; round < 12 && !testing::Test::HasFailure(); ++round) {
      for (int action = 0; action < 400; ++action) act();
      fail();
      // Replacements meet all the checkpoints, or all but one.
      const Subject* skipped = is_careful_ || subjects_.empty() ? nullptr : &any_subject();
      skipped_.push_back(skipped);
      for (Subject& subject : subjects_) {
        if (subject.destroyed.any() || (std::ranges::count(skipped_, &subject) != 0 && !is_careful_)) continue;
        overlaps_first_calls_ ? begin(subject, false) : complete(subject, false);
      }
      while (std::ranges::any_of(subjects_, [](const Subject& each) { return each.call != nullptr; })) step_some();
    }
    for (Subject& subject : subjects_) complete(subject, false);
  }

 private:
  bool one_in(unsigned count) { return random_() % count == 0; }
  Subject& any_subject() { return *std::next(subjects_.begin(), std::ptrdiff_t(random_() % subjects_.size())); }

  void start_process(Rank rank, const SavedNames& told) {
    ledgers_[rank] = test::newcomer(told);
    ledgers_[rank]->keep_with([this, rank](const SavedNames& saved) { records_[rank] = saved; });
  }

  void act() {
    if (subjects_.size() < population_) {
      // Programs restore, and save later. Some first saves therefore run beside each other.
      complete(subjects_.emplace_back(Subject{std::to_string(++stamps_)}), one_in(2));
    }
    Subject& subject = any_subject();
    const bool rests = std::ranges::count(skipped_, &subject) != 0 && !is_careful_;
    if (!subject.call && !rests) {
      if (subject.destroyed.any() || one_in(calls_per_life_)) {
        destroy(subject);
      } else {
        begin(subject, !one_in(4));
      }
    }
    step_some();
  }

  void step_some() {
    for (Subject& each : subjects_) {
      if (each.call && one_in(3)) step(each);
    }
  }

  void destroy(Subject& subject) {
    const Rank rank = random_() % kRanks;
    for (Rank each = 0; each < kRanks; ++each) {
      if (each != rank && lingers_) continue;
      subject.stores[each].reset();
      subject.destroyed.set(each);
    }
    subject.was_destroyed = true;
    if (!subject.destroyed.all()) return;
    std::erase(skipped_, &subject);
    subjects_.remove_if([&](const Subject& each) { return &each == &subject; });
  }

  void begin(Subject& subject, bool saves) {
    const bool is_first = std::exchange(subject.called_in, epoch_) != epoch_;
    // First calls split the job's group, and so overlap only if threads arrange that.
    for (Subject& each : subjects_) {
      while (is_first && !overlaps_first_calls_ && each.call && each.call->is_first_in_epoch) step(each);
    }
    subject.call = std::make_unique<Call>(saves, is_first, ++stamps_);
    Call& call = *subject.call;
    if (saves) subject.saves.push_back(call.stamp);
    const std::vector addresses{Address::ipv4(1, 1), Address::ipv4(2, 1), Address::ipv4(3, 1)};
    for (Rank rank = 0; rank < kRanks; ++rank) {
      if (!subject.stores[rank]) subject.stores[rank].emplace(ledgers_[rank], subject.name);
      call.values[rank] = saves ? call.stamp * kRanks + rank : 0;
      const Seat& seat = call.seats.emplace_back(epoch_, rank, Placement(addresses, 1), kRanks);
      const NamedBuffers buffers{{"value", call.values[rank]}};
      const StartCollective start = call.collectives.starter(rank);
      if (saves) call.procedures.push_back(std::make_unique<Save>(*subject.stores[rank], seat, start, buffers));
      if (!saves) call.procedures.push_back(std::make_unique<Restore>(*subject.stores[rank], seat, start, buffers));
    }
  }

  void complete(Subject& subject, bool saves) {
    if (subject.destroyed.any()) return;
    begin(subject, saves);
    while (subject.call) step(subject);
  }

  void step(Subject& subject) {
    Call& call = *subject.call;
    ++call.steps;
    if (!call.collectives.step(call.procedures, [](Rank, Bytes) {})) throw std::logic_error("the calls do not fit");
    if (!call.procedures[0]->done()) return;
    for (Rank rank = 0; rank < kRanks; ++rank) judge(subject, rank);
    subject.call.reset();
  }

  void judge(Subject& subject, Rank rank) {
    const Call& call = *subject.call;
    if (const std::optional<Error>& refusal = call.procedures[rank]->refusal()) {
      EXPECT_EQ(refusal->code(), Errc::data_lost);
      const bool has_version = subject.stores[rank]->committed().number != 0;
      EXPECT_TRUE(has_version ? subject.replaced.count() > 1 || subject.was_destroyed
                              : subject.replaced.all() && !subject.saves.empty())
          << "needless: " << refusal->what();
      return;
    }
    const std::uint64_t stamp = call.values[rank] / kRanks;
    if (stamp == 0) {
      EXPECT_TRUE(subject.promised == 0 || subject.was_destroyed) << "a saved checkpoint was taken for new";
    } else {
      EXPECT_EQ(call.values[rank] % kRanks, rank);
      EXPECT_EQ(std::ranges::count(subject.saves, stamp), 1) << "another checkpoint's bytes";
      EXPECT_GE(stamp, subject.promised) << "an older version";
      EXPECT_TRUE(call.values[0] == 0 || call.values[0] / kRanks == stamp) << "parts of two versions";
    }
    subject.promised = stamp;
    subject.replaced.reset();
    subject.was_destroyed = false;
  }

  /// Some ranks hear the result of the last collective, and the others do not.
  void interrupt(Subject& subject) {
    const Call& call = *subject.call;
    for (Rank rank = 0; rank < kRanks; ++rank) {
      if (one_in(2)) continue;
      Procedure& procedure = *call.procedures[rank];
      procedure.advance();
      if (call.saves && call.steps == 1 && one_in(2)) procedure.advance();  // An exchange does not wait for all.
      if (procedure.done()) judge(subject, rank);
    }
    subject.call.reset();
  }

  void fail() {
    for (Subject& subject : subjects_) {
      if (subject.call) interrupt(subject);
    }
    Ranks failed = Ranks().set(random_() % kRanks);
    if (!is_careful_ && one_in(4)) failed = random_();
    if (survives_ && failed.all()) failed.reset(0);
    ++epoch_;
    SavedNames agreed;
    for (Rank rank = 0; rank < kRanks; ++rank) {
      if (!failed[rank]) agreed.intersect(ledgers_[rank]->saved());
    }
    for (Rank rank = 0; rank < kRanks; ++rank) {
      if (failed[rank]) {
        for (Subject& subject : subjects_) subject.stores[rank].reset();
        start_process(rank, survives_ ? agreed : records_[rank]);
      } else {
        ledgers_[rank]->learn(survives_ ? agreed : SavedNames());
      }
    }
    for (Subject& subject : subjects_) {
      subject.destroyed &= ~failed;
      subject.replaced |= failed;
    }
  }

  const bool overlaps_first_calls_;
  std::mt19937 random_;
  const bool survives_ = one_in(2);
  const bool is_careful_ = one_in(2);  ///< Whether one rank fails at a time, and all checkpoints are restored then.
  const bool lingers_ = one_in(2);     ///< Whether the ranks destroy a checkpoint at different times.
  const unsigned calls_per_life_ = std::array{3, 10, 100}[random_() % 3];
  const std::size_t population_ = std::array{2, 5, 20, 61, 62, 63, 64, 70}[random_() % 8];
  std::array<SavedNames, kRanks> records_{};
  std::array<std::shared_ptr<Ledger>, kRanks> ledgers_;
  std::list<Subject> subjects_;
  std::vector<const Subject*> skipped_;
  std::uint32_t epoch_ = 0;
  std::uint64_t stamps_ = 0;
};

TEST(CheckpointModel, NoRestoreLosesASaveOrReportsALossWithoutCause) {
  for (unsigned seed = 0; seed < 120 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model(seed).run();
  }
}

TEST(CheckpointModel, NorDoesAnyIfTheFirstCallsOfAnEpochOverlap) {
  for (unsigned seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model(seed, true).run();
  }
}

}  // namespace
}  // namespace sennit::checkpoint
