#pragma once

#include <cstdint>
#include <map>

namespace sennit::chaos {

/// From `begin` up to, and not including, `end`: of time, or of sequence numbers.
struct Span {
  std::int64_t begin = 0;
  std::int64_t end = 0;

  std::int64_t length() const { return end - begin; }
  Span within(Span other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
};

/// A union of spans.
class Spans {
 public:
  void add(Span span);
  void add(const Spans& other);

  bool empty() const { return ends_.empty(); }
  /// What both cover.
  Spans within(const Spans& other) const;
  /// How much of the span is covered.
  std::int64_t overlap(Span span) const;
  /// The longest part of the span that is not.
  Span longest_gap(Span span) const;
  /// Where one gets to from `from`, when only what is not covered counts as distance.
  std::int64_t advance(std::int64_t from, std::int64_t distance) const;

  /// Pairs of begin and end, in order.
  auto begin() const { return ends_.begin(); }
  auto end() const { return ends_.end(); }

 private:
  using Map = std::map<std::int64_t, std::int64_t>;
  Map::const_iterator first_reaching(std::int64_t point) const;

  Map ends_;
};

}  // namespace sennit::chaos
