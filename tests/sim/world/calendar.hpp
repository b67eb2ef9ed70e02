#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::sim {

class Event;

struct Appointment {
  Time when;
  std::uint64_t order;
  Event* event;

  bool before(const Appointment& other) const { return when != other.when ? when < other.when : order < other.order; }
};

/// The events of the next two milliseconds, which is nearly every packet. Each is appended to the page for its half
/// microsecond, and a page is sorted when its time comes. Unlike a heap, it touches no event before that.
class Calendar {
 public:
  /// Returns false if that is too soon or too far ahead.
  bool book(const Appointment& appointment, Time now);
  /// The earliest, provided that it is due by `limit`; otherwise it or null. Time must then advance to one of the two.
  const Appointment* first_by(Time limit);
  void pop();
  Time next_time() const;

 private:
  static constexpr std::uint64_t kPageNanoseconds = 512;
  static constexpr std::uint64_t kPages = 4096;
  static constexpr std::uint64_t kNoPage = ~std::uint64_t{0};

  static std::uint64_t page_of(Time time) { return time.time_since_epoch().count() / kPageNanoseconds; }
  void turn_page();

  std::vector<Appointment> today_;  ///< The open page, latest first.
  std::vector<std::vector<Appointment>> pages_{kPages};
  std::array<std::uint64_t, kPages / 64> written_{};  ///< A bit for each page that is not empty.
  std::uint64_t next_page_ = kNoPage;                 ///< The first of those.
  std::size_t written_count_ = 0;
};

}  // namespace sennit::sim
