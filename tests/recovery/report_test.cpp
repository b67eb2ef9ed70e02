#include "recovery/report.hpp"

#include <gtest/gtest.h>

namespace sennit::recovery {
namespace {

Report fullest_report(Slot slots) {
  Report report{.sender = {.slot = 1}, .job = 7, .sequence = 8, .view_number = 9, .is_member = true, .revoked = true};
  report.vote = {.wish = Wish::shrink, .promised = {3, 1}, .accepted = {2, 0}};
  report.view.emplace();
  for (Slot slot = 0; slot < slots; ++slot) {
    const Member member{.slot = slot, .monitor = Address::ipv4(slot, 1), .incarnation = 5};
    report.suspicions.push_back({slot, 1});
    report.view->members.push_back(member);
    report.view->vacant.push_back(slot);
    for (Change* change : {&report.vote.change, &report.last_change}) {
      change->lost.push_back(slot);
      change->admitted.push_back(member);
    }
  }
  return report;
}

TEST(Report, TheFullestOneFitsItsBufferAndSurvivesEncoding) {
  for (const Slot slots : {1, 8000}) {
    const Report report = fullest_report(slots);
    EXPECT_LE(encode(report).size(), max_report_bytes(slots));
    EXPECT_EQ(decode_report(encode(report)), report);
  }
}

TEST(Report, OneThatIsCutShortIsRefusedOrLacksOnlyItsView) {
  const std::vector<std::byte> bytes = encode(fullest_report(3));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    const std::optional<Report> report = decode_report(std::span(bytes).first(size));
    EXPECT_TRUE(!report || !report->view);
  }
}

}  // namespace
}  // namespace sennit::recovery
