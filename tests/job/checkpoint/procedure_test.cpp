// Saves and restores whose collectives are plain copies.
#include <gtest/gtest.h>

#include <deque>
#include <ranges>

#include "job/checkpoint/lock_step.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"

namespace sennit::checkpoint {
namespace {

using test::LockStep;
using test::newcomer;

constexpr Rank kProcedureRanks = 3;

std::shared_ptr<Ledger> founder() { return newcomer(SavedNames::none()); }

struct SmallJob {
  /// Returns the code of the first error or refusal. Calls that do not fit together count as a protocol error.
  template <class Kind>
  Errc call(const LockStep::Liar& liar = [](Rank, Bytes) {}) try {
    const std::vector addresses{Address::ipv4(1, 1), Address::ipv4(2, 1), Address::ipv4(3, 1)};
    LockStep collectives(kProcedureRanks);
    std::deque<Seat> seats;
    std::vector<std::unique_ptr<Procedure>> procedures;
    for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
      const Seat& seat = seats.emplace_back(*epoch, rank, Placement(addresses, 1), kProcedureRanks);
      procedures.push_back(
          std::make_unique<Kind>(stores[rank], seat, collectives.starter(rank), NamedBuffers{{"step", steps[rank]}}));
    }
    if (!collectives.run(procedures, liar)) return Errc::protocol_error;
    const std::optional<Error>& refusal = procedures[0]->refusal();
    return refusal ? refusal->code() : Errc::ok;
  } catch (const Error& error) {
    return error.code();
  }

  std::shared_ptr<std::uint32_t> epoch = std::make_shared<std::uint32_t>(0);
  std::array<Store, kProcedureRanks> stores{Store(founder()), Store(founder()), Store(founder())};
  std::array<int, kProcedureRanks> steps{1, 2, 3};
  std::string name{};
};

/// Overwrites the word of that number, among all that rank 0 is sent.
LockStep::Liar overwrite_word(std::ptrdiff_t& words_to_skip, std::uint64_t value) {
  return [&words_to_skip, value](Rank rank, Bytes result) {
    for (std::size_t at = 0; rank == 0 && at < result.size(); at += sizeof value) {
      if (words_to_skip-- == 0) std::memcpy(&result[at], &value, std::min(sizeof value, result.size() - at));
    }
  };
}

TEST(Procedure, NoAbsurdWordFromAPeerDoesMoreThanFailASaveOrARestore) {
  for (const std::uint64_t absurd : {UINT64_MAX, UINT64_MAX / 9 * 8 + 64, std::uint64_t{1} << 56, std::uint64_t{0}}) {
    for (std::ptrdiff_t word = 0, left = -1; left < 0; ++word) {
      SmallJob job;
      left = word;
      const LockStep::Liar liar = overwrite_word(left, absurd);
      Errc code = job.call<Save>(liar);
      *job.epoch = 1;
      job.stores[0] = Store(newcomer());
      if (code == Errc::ok) code = job.call<Restore>(liar);
      EXPECT_TRUE(code == Errc::ok || code == Errc::protocol_error || code == Errc::data_lost) << word;
    }
  }
}

// Each rank has a first buffer of another size, so the alike ones lie at other offsets.
TEST(Procedure, WhatAllRanksHoldAlikeIsNotSentAndYetOutlivesItsRank) {
  constexpr std::size_t kLarge = 100'000;
  const auto state_of = [](Rank rank) {
    std::string nearly(kLarge, 'n');
    nearly[kLarge / 2] = rank == 2 ? '!' : 'n';
    return std::vector{std::string(100 * rank, 'o'), std::string(kLarge, 'a'), std::string(7, 'b'), nearly,
                       std::string(kLarge, 'c')};
  };
  std::array stores{Store(founder()), Store(founder()), Store(founder())};
  std::array states{state_of(0), state_of(1), state_of(2)};
  const auto bytes_moved_by = [&](bool saves) {
    const std::vector addresses{Address::ipv4(1, 1), Address::ipv4(2, 1), Address::ipv4(3, 1)};
    LockStep collectives(kProcedureRanks);
    std::deque<Seat> seats;
    std::vector<std::unique_ptr<Procedure>> procedures;
    for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
      const Seat& seat = seats.emplace_back(0, rank, Placement(addresses, 1), kProcedureRanks);
      NamedBuffers buffers;
      for (std::string& each : states[rank]) buffers.emplace_back(std::to_string(buffers.size()), each);
      auto save = std::make_unique<Save>(stores[rank], seat, collectives.starter(rank), buffers);
      if (rank == 1) save->skip_alike();
      procedures.push_back(std::move(save));
      if (!saves) procedures.back() = std::make_unique<Restore>(stores[rank], seat, collectives.starter(rank), buffers);
    }
    std::size_t bytes = 0;
    EXPECT_TRUE(collectives.run(procedures, [&](Rank, Bytes result) { bytes += result.size(); }));
    EXPECT_FALSE(procedures[0]->refusal());
    return bytes;
  };
  EXPECT_EQ(bytes_moved_by(true) / kLarge, kProcedureRanks);
  for (Rank lost = 0; lost < kProcedureRanks; ++lost) {
    bytes_moved_by(true);
    stores[lost] = Store(newcomer());
    states[lost].assign(states[lost].size(), "");
    bytes_moved_by(false);
    EXPECT_TRUE(states[lost] == state_of(lost)) << lost;
  }
}

TEST(Procedure, AVoteForAVersionThatCannotExistCostsNoCopy) {
  SmallJob job;
  ASSERT_EQ(job.call<Save>(), Errc::ok);
  std::ptrdiff_t left = 0;
  EXPECT_EQ(job.call<Restore>(overwrite_word(left, std::uint64_t{9} << 24 | kProcedureRanks)), Errc::protocol_error);
  EXPECT_EQ(job.stores[0].committed().number, 1U);
  EXPECT_EQ(job.call<Restore>(), Errc::ok);
}

TEST(Procedure, FoundersKnowThatACheckpointWhichTheyMadeLateWasNeverSaved) {
  SmallJob job{.stores = {Store(founder()), Store(newcomer()), Store(newcomer())}};
  *job.epoch = 2;
  EXPECT_EQ(job.call<Restore>(), Errc::ok);
}

// The rank that knew may fail as soon as it has returned.
TEST(Procedure, ARestoreOfNothingReturnsOnlyOnceAllRanksHaveHeardTheVote) {
  Store store(founder());
  const Seat seat(1, 0, Placement(std::vector{Address::ipv4(1, 1), Address::ipv4(2, 1)}, 1), 2);
  std::vector<Collective::Kind> started;
  Restore restore(store, seat, [&](const Collective& collective) { started.push_back(collective.kind); }, {});
  while (!restore.done()) restore.advance();
  EXPECT_FALSE(restore.refusal());
  EXPECT_EQ(started, (std::vector{Collective::Kind::all_reduce, Collective::Kind::barrier}));
}

struct Processes {
  SmallJob make_checkpoint(const std::string& name) const {
    return {.epoch = epoch,
            .stores = {Store(ledgers[0], name), Store(ledgers[1], name), Store(ledgers[2], name)},
            .name = name};
  }
  SmallJob make_checkpoint() { return make_checkpoint(std::to_string(++names_made)); }
  /// As a recovery does, with the checkpoint that the replacement makes at its start, if any.
  void replace(Rank rank, SmallJob* checkpoint = nullptr) {
    SavedNames agreed = ledgers[(rank + 1) % kProcedureRanks]->saved();
    agreed.intersect(ledgers[(rank + 2) % kProcedureRanks]->saved());
    ledgers[rank] = newcomer(agreed);
    ++*epoch;
    if (checkpoint != nullptr) checkpoint->stores[rank] = Store(ledgers[rank], checkpoint->name);
  }

  std::shared_ptr<std::uint32_t> epoch = std::make_shared<std::uint32_t>(0);
  std::array<std::shared_ptr<Ledger>, kProcedureRanks> ledgers{founder(), founder(), founder()};
  int names_made = 0;
};

TEST(Procedure, ReplacementsTellANewCheckpointFromOneThatTheyHaveRestored) {
  Processes processes;
  SmallJob old = processes.make_checkpoint();
  ASSERT_EQ(old.call<Save>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
    processes.replace(rank, &old);
    ASSERT_EQ(old.call<Restore>(), Errc::ok);
  }
  EXPECT_EQ(processes.make_checkpoint().call<Restore>(), Errc::ok);
}

TEST(Procedure, ACheckpointThatNoReplacementHasMetIsLostThoughTheyHaveMetAllOthers) {
  for (const std::size_t count : {1, 2, 64, 70}) {
    Processes processes;
    std::deque<SmallJob> checkpoints;
    while (checkpoints.size() < count)
      ASSERT_EQ(checkpoints.emplace_back(processes.make_checkpoint()).call<Save>(), Errc::ok);
    for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
      processes.replace(rank);
      for (SmallJob& each : std::views::take(checkpoints, count - 1)) {
        each.stores[rank] = Store(processes.ledgers[rank], each.name);
        ASSERT_EQ(each.call<Restore>(), Errc::ok);
      }
    }
    EXPECT_EQ(processes.make_checkpoint().call<Restore>(), Errc::ok) << count;
    EXPECT_EQ(processes.make_checkpoint(checkpoints.back().name).call<Restore>(), Errc::data_lost) << count;
  }
}

TEST(Procedure, ReplacementsThatHaveMetManyCheckpointsMissNone) {
  Processes processes;
  std::deque<SmallJob> checkpoints;
  while (checkpoints.size() < 70)
    ASSERT_EQ(checkpoints.emplace_back(processes.make_checkpoint()).call<Save>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
    processes.replace(rank);
    for (SmallJob& each : checkpoints) {
      each.stores[rank] = Store(processes.ledgers[rank], each.name);
      ASSERT_EQ(each.call<Restore>(), Errc::ok);
    }
  }
  EXPECT_EQ(processes.make_checkpoint().call<Restore>(), Errc::ok);
}

TEST(Procedure, AnyCallTellsReplacementsThatOneOfManyCheckpointsWasDestroyed) {
  Processes processes;
  std::deque<SmallJob> checkpoints;
  while (checkpoints.size() < 65)
    ASSERT_EQ(checkpoints.emplace_back(processes.make_checkpoint()).call<Save>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
    if (rank == kProcedureRanks - 1) checkpoints.pop_back();
    ASSERT_EQ(checkpoints.front().call<Save>(), Errc::ok);
    processes.replace(rank);
    for (SmallJob& each : std::views::take(checkpoints, 64)) {
      each.stores[rank] = Store(processes.ledgers[rank], each.name);
      ASSERT_EQ(each.call<Restore>(), Errc::ok);
    }
  }
  EXPECT_EQ(processes.make_checkpoint("65").call<Restore>(), Errc::ok);
}

// The second save runs from start to end while the first has only voted.
TEST(Procedure, MeetingACheckpointSaysNothingOfAnotherThatWasFirstSavedBesideIt) {
  Processes processes;
  std::deque<SmallJob> others;
  while (others.size() < 62) ASSERT_EQ(others.emplace_back(processes.make_checkpoint()).call<Save>(), Errc::ok);
  SmallJob met = processes.make_checkpoint(), lost = processes.make_checkpoint();
  ASSERT_EQ(met.call<Restore>(), Errc::ok);
  ASSERT_EQ(lost.call<Restore>(), Errc::ok);
  bool has_voted = false;
  const auto save_the_other = [&](Rank, Bytes) {
    if (!std::exchange(has_voted, true)) lost.call<Save>();
  };
  ASSERT_EQ(met.call<Save>(save_the_other), Errc::ok);
  ASSERT_EQ(lost.stores[0].committed().number, 1U);
  others.clear();
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
    processes.replace(rank, &met);
    ASSERT_EQ(met.call<Restore>(), Errc::ok);
  }
  EXPECT_EQ(processes.make_checkpoint(lost.name).call<Restore>(), Errc::data_lost);
}

TEST(Procedure, AFirstSaveThatWasDroppedIsNotMissed) {
  Processes processes;
  SmallJob first = processes.make_checkpoint();
  ASSERT_EQ(first.call<Restore>(), Errc::ok);
  for (Store& store : first.stores) store.new_candidate(kProcedureRanks);
  for (const Rank rank : {0, 1}) processes.replace(rank, &first);
  ASSERT_EQ(first.call<Restore>(), Errc::ok);
  processes.replace(2, &first);
  EXPECT_EQ(first.call<Restore>(), Errc::ok);
  EXPECT_EQ(processes.make_checkpoint().call<Restore>(), Errc::ok);
}

// The one rank that missed none fails right after this restore.
TEST(Procedure, AFirstSaveThatWasDroppedIsNotMissedAmongManyCheckpoints) {
  Processes processes;
  std::deque<SmallJob> checkpoints;
  while (checkpoints.size() < 64)
    ASSERT_EQ(checkpoints.emplace_back(processes.make_checkpoint()).call<Save>(), Errc::ok);
  ASSERT_EQ(checkpoints.emplace_back(processes.make_checkpoint()).call<Restore>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
    for (Store& store : checkpoints.back().stores) store.new_candidate(kProcedureRanks);
    processes.replace(rank);
    for (SmallJob& each : checkpoints) {
      each.stores[rank] = Store(processes.ledgers[rank], each.name);
      ASSERT_EQ(each.call<Restore>(), Errc::ok);
    }
  }
  EXPECT_EQ(processes.make_checkpoint().call<Restore>(), Errc::ok);
}

TEST(Procedure, AJobGoesOnWithANewCheckpointAfterOneWasLost) {
  Processes processes;
  SmallJob lost = processes.make_checkpoint();
  ASSERT_EQ(lost.call<Save>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) processes.replace(rank, &lost);
  ASSERT_EQ(lost.call<Restore>(), Errc::data_lost);
  SmallJob fresh = processes.make_checkpoint();
  ASSERT_EQ(fresh.call<Save>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) {
    processes.replace(rank, &fresh);
    fresh.steps = {};
    ASSERT_EQ(fresh.call<Restore>(), Errc::ok);
    EXPECT_EQ(fresh.steps, (std::array{1, 2, 3}));
  }
}

TEST(Procedure, CheckpointsThatHaveBeenDestroyedAreNotMissed) {
  Processes processes;
  for (int i = 0; i < 100; ++i) ASSERT_EQ(processes.make_checkpoint("").call<Save>(), Errc::ok);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) processes.replace(rank);
  EXPECT_EQ(processes.make_checkpoint("").call<Restore>(), Errc::ok);
}

TEST(Procedure, ANameThatIsInUseIsRefusedAndStaysSaved) {
  Processes processes;
  SmallJob first = processes.make_checkpoint("");
  ASSERT_EQ(first.call<Save>(), Errc::ok);
  EXPECT_EQ(processes.make_checkpoint("").call<Save>(), Errc::invalid_argument);
  EXPECT_EQ(processes.make_checkpoint("").call<Restore>(), Errc::invalid_argument);
  for (Rank rank = 0; rank < kProcedureRanks; ++rank) processes.replace(rank, &first);
  EXPECT_EQ(first.call<Restore>(), Errc::data_lost);
}

TEST(Procedure, NoMoreNamesAreSavedThanAReplacementCanBeTold) {
  Processes processes;
  std::deque<SmallJob> checkpoints;
  while (checkpoints.size() < SavedNames::kMost)
    ASSERT_EQ(checkpoints.emplace_back(processes.make_checkpoint()).call<Save>(), Errc::ok);
  SmallJob another = processes.make_checkpoint();
  EXPECT_EQ(another.call<Save>(), Errc::out_of_resources);
  checkpoints.pop_back();
  EXPECT_EQ(another.call<Save>(), Errc::ok);
}

}  // namespace
}  // namespace sennit::checkpoint
