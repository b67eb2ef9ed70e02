#include "job/membership/report.hpp"

#include <gtest/gtest.h>

namespace sennit::membership {
namespace {

Report fullest_report(Slot slots, Slot per_machine = 1) {
  Report report{.sender = {.slot = 1}, .receiver = {.slot = 2}, .is_member = true, .to_parent = true, .failed = 3};
  report.news = {.job = 7, .view_number = 9, .revoked = true};
  Tally& tally = report.tally = {.promised = {3, 1}, .proposed = {2, 0}, .wants_replacements = true};
  report.view.emplace().former.resize(most_replaced(slots));
  tally.checkpoints = tally.proposal.checkpoints = report.view->checkpoints = {true, {5, 7}};
  for (Slot slot = 0; slot < slots; ++slot) {
    const Member member{.slot = slot, .monitor = Address::ipv4(slot / per_machine, 1), .incarnation = 5};
    report.news.suspicions.by_counter[slot + 1] = SlotSet::of(slot);
    report.candidates.push_back(member);
    report.view->members.push_back(member);
    report.view->former.push_back(member);
    report.view->vacant.push_back(slot);
    report.view->admitted.push_back(slot);
    for (Change* change : {&tally.proposal, &report.last_change}) {
      change->lost.push_back(slot);
      change->admitted.push_back(member);
    }
    for (SlotSet* set : {&tally.promisers, &tally.acceptors, &tally.waiting, &tally.may_shrink, &report.finders,
                         &report.news.stranded}) {
      if (slot % 2 == 0) set->append(slot);
    }
  }
  return report;
}

TEST(Report, TheFullestOneFitsItsBufferAndSurvivesEncoding) {
  for (const auto& [slots, per_machine] : {std::pair{1, 1}, {8000, 1}, {8000, 8}}) {
    const Report report = fullest_report(slots, per_machine);
    EXPECT_LE(encode(report).size(), max_report_bytes(slots));
    EXPECT_EQ(decode_report(encode(report), slots + 2), report);
  }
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
  report.last_change.lost.back() = 3;
  EXPECT_FALSE(decode_report(encode(report), 3));
  report = fullest_report(3);
  report.candidates.back().slot = 3;
  EXPECT_FALSE(decode_report(encode(report), 3));
}

TEST(Report, OneWithMoreFormerMembersThanAViewKeepsIsRefused) {
  Report report = fullest_report(3);
  report.view->former.emplace_back();
  EXPECT_FALSE(decode_report(encode(report), 3));
}

TEST(Report, OneWhoseListsAreOutOfOrderIsRefused) {
  Report report = fullest_report(3);
  std::swap(report.view->members[0], report.view->members[2]);
  EXPECT_FALSE(decode_report(encode(report), 3));
  report = fullest_report(3);
  report.tally.promisers.bounds = {2, 1};
  EXPECT_FALSE(decode_report(encode(report), 3));
}

}  // namespace
}  // namespace sennit::membership
