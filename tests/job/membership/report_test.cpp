#include "job/membership/report.hpp"

#include <gtest/gtest.h>

#include "sim/survival/simulated_tables.hpp"

namespace sennit::membership {
namespace {

/// One slot in `stride` has a member, and the others are vacant.
Report fullest_report(Slot slots, Slot per_machine = 1, Slot stride = 2) {
  Report report{.sender = {.slot = 1}, .receiver = {.slot = 2}, .is_member = true, .to_parent = true, .failed = 3};
  report.news = {.job = 7, .view_number = 9, .revoked = true};
  Tally& tally = report.tally = {.promised = {3, 1}, .proposed = {2, 0}, .wants_replacements = true};
  report.view.emplace();
  std::vector<Member> former(most_replaced(slots)), members;
  std::vector<Slot> all, vacant;
  tally.checkpoints = tally.proposal.checkpoints = report.view->checkpoints = {true, {5, 7}};
  for (Slot slot = 0; slot < slots; ++slot) {
    const Member member{.slot = slot, .monitor = Address::ipv4(slot / per_machine, 1), .incarnation = 5};
    report.news.suspicions.by_counter[slot + 1] = SlotSet::of(slot);
    report.candidates.push_back(member);
    report.last_words.push_back({slot, 11});
    all.push_back(slot);
    (slot % stride == 0 ? members : former).push_back(member);
    if (slot % stride != 0) vacant.push_back(slot);
    for (SlotSet* set : {&tally.promisers, &tally.acceptors, &tally.waiting, &tally.may_shrink, &report.finders,
                         &report.news.stranded}) {
      if (slot % 2 == 0) set->append(slot);
    }
  }
  report.view->members = members;
  report.view->former = former;
  report.view->vacant = vacant;
  report.view->admitted = tally.proposal.lost = report.last_change.lost = all;
  tally.proposal.admitted = report.last_change.admitted = report.candidates;
  return report;
}

TEST(Report, TheFullestOneFitsItsBufferAndSurvivesEncoding) {
  for (const auto& [slots, per_machine] : {std::pair{1, 1}, {8000, 1}, {8000, 8}}) {
    for (const int stride : {1, 2, slots}) {
      const Report report = fullest_report(slots, per_machine, stride);
      EXPECT_LE(encode(report).size(), max_report_bytes(slots));
      EXPECT_EQ(decode_report(encode(report), slots + 2), report);
    }
  }
}

TEST(Report, NamesItsLargeTablesWhichAMachineFindsWhileOneOfItsProcessesHoldsThem) {
  sim::SimulatedTables machines;
  Report report;
  report.view = fullest_report(8000).view;
  const std::vector<std::byte> names = encode(report, &machines.of(0));
  EXPECT_LT(names.size(), 400U);
  EXPECT_EQ(decode_report(names, 8000, &machines.of(1))->lack, Lack::view);
  std::optional<Decoded> whole = decode_report(encode(report), 8000, &machines.of(1));
  EXPECT_EQ(decode_report(names, 8000, &machines.of(1))->report, report);
  EXPECT_EQ(decode_report(names, 8000, &machines.of(2))->lack, Lack::view);
  whole.reset();
  EXPECT_EQ(decode_report(names, 8000, &machines.of(1))->lack, Lack::view);
}

TEST(Report, ASpareFindsTheWholeFirstViewOnAFoundersMachine) {
  sim::SimulatedTables machines;
  const Report report{.view =
                          View::found(fullest_report(8000, 8, 1).view->members, {.first_size = 8000}, &machines.of(0))};
  const std::optional<Decoded> decoded = decode_report(encode(report, &machines.of(0)), 8500, &machines.of(0));
  EXPECT_EQ(decoded->lack, Lack::nothing);
  EXPECT_EQ(decoded->report, report);
}

TEST(Report, OneWhoseViewHasAMemberInAVacantSlotIsRefused) {
  Report report = fullest_report(3);
  report.view->vacant = {2};
  EXPECT_FALSE(decode_report(encode(report), 3));
}

TEST(Report, OneThatIsCutShortIsRefused) {
  const std::vector<std::byte> bytes = encode(fullest_report(3));
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_report(std::span(bytes).first(size), 3));
}

TEST(Report, OneThatNamesASlotBeyondTheJobIsRefused) {
  ASSERT_TRUE(decode_report(encode(fullest_report(3)), 3));
  Report report = fullest_report(3);
  report.tally.acceptors = SlotSet::of(3);
  EXPECT_FALSE(decode_report(encode(report), 3));
  report = fullest_report(3);
  report.last_change.lost = {0, 1, 3};
  EXPECT_FALSE(decode_report(encode(report), 3));
  report = fullest_report(3);
  report.candidates.back().slot = 3;
  EXPECT_FALSE(decode_report(encode(report), 3));
}

TEST(Report, OneWithMoreFormerMembersThanAViewKeepsIsRefused) {
  Report report = fullest_report(3);
  report.view->former = std::vector<Member>(report.view->former.size() + 1);
  EXPECT_FALSE(decode_report(encode(report), 3));
}

TEST(Report, OneWhoseListsAreOutOfOrderIsRefused) {
  Report report = fullest_report(3);
  report.view->members = {report.view->members.back(), report.view->members.front()};
  EXPECT_FALSE(decode_report(encode(report), 3));
  report = fullest_report(3);
  report.tally.promisers.bounds = {2, 1};
  EXPECT_FALSE(decode_report(encode(report), 3));
}

}  // namespace
}  // namespace sennit::membership
