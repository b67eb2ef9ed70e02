#include "sim/world/calendar.hpp"

#include <algorithm>
#include <bit>

#include "base/prefetch.hpp"

namespace sennit::sim {
namespace {

constexpr std::size_t kLookAhead = 4;

}  // namespace

bool Calendar::book(const Appointment& appointment, Time now) {
  const std::uint64_t page = page_of(appointment.when);
  if (page <= page_of(now) || page >= page_of(now) + kPages - 1) return false;
  std::vector<Appointment>& entries = pages_[page % kPages];
  if (entries.empty()) {
    written_[page % kPages / 64] |= std::uint64_t{1} << page % 64;
    ++written_count_;
    next_page_ = std::min(next_page_, page);
  }
  entries.push_back(appointment);
  return true;
}

const Appointment* Calendar::first_by(Time limit) {
  if (today_.empty() && next_page_ <= page_of(limit)) turn_page();
  return today_.empty() ? nullptr : &today_.back();
}

void Calendar::pop() {
  today_.pop_back();
  if (today_.size() >= kLookAhead) prefetch(today_[today_.size() - kLookAhead].event);
}

Time Calendar::next_time() const {
  if (!today_.empty()) return today_.back().when;
  if (next_page_ == kNoPage) return kNever;
  return std::ranges::min(pages_[next_page_ % kPages], {}, &Appointment::when).when;
}

void Calendar::turn_page() {
  today_.swap(pages_[next_page_ % kPages]);
  std::ranges::sort(today_, [](const Appointment& a, const Appointment& b) { return b.before(a); });
  for (std::size_t ahead = 1; ahead <= std::min(kLookAhead, today_.size()); ++ahead) {
    prefetch(today_[today_.size() - ahead].event);
  }
  written_[next_page_ % kPages / 64] &= ~(std::uint64_t{1} << next_page_ % 64);
  if (--written_count_ == 0) {
    next_page_ = kNoPage;
    return;
  }
  const auto from_here = [this] { return written_[next_page_ % kPages / 64] >> next_page_ % 64; };
  while (from_here() == 0) next_page_ += 64 - next_page_ % 64;
  next_page_ += std::countr_zero(from_here());
}

}  // namespace sennit::sim
