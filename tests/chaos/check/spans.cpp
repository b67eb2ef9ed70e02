#include "chaos/check/spans.hpp"

namespace sennit::chaos {

Spans::Map::const_iterator Spans::first_reaching(std::int64_t point) const {
  auto at = ends_.upper_bound(point);
  return at != ends_.begin() && std::prev(at)->second >= point ? std::prev(at) : at;
}

void Spans::add(Span span) {
  if (span.length() <= 0) return;
  auto at = first_reaching(span.begin);
  while (at != ends_.end() && at->first <= span.end) {
    span = {std::min(span.begin, at->first), std::max(span.end, at->second)};
    at = ends_.erase(at);
  }
  ends_.emplace_hint(at, span.begin, span.end);
}

void Spans::add(const Spans& other) {
  for (const auto& [begin, end] : other) add({begin, end});
}

Spans Spans::within(const Spans& other) const {
  Spans both;
  for (const auto& [begin, end] : other) {
    for (auto at = first_reaching(begin); at != ends_.end() && at->first < end; ++at)
      both.add(Span{begin, end}.within({at->first, at->second}));
  }
  return both;
}

std::int64_t Spans::overlap(Span span) const {
  std::int64_t total = 0;
  for (auto at = first_reaching(span.begin); at != ends_.end() && at->first < span.end; ++at) {
    total += std::max<std::int64_t>(0, span.within({at->first, at->second}).length());
  }
  return total;
}

Span Spans::longest_gap(Span span) const {
  Span longest{span.begin, span.begin};
  std::int64_t from = span.begin;
  for (auto at = first_reaching(span.begin); at != ends_.end() && at->first < span.end; ++at) {
    if (at->first - from > longest.length()) longest = {from, at->first};
    from = at->second;
  }
  return span.end - from > longest.length() ? Span{from, span.end} : longest;
}

std::int64_t Spans::advance(std::int64_t from, std::int64_t distance) const {
  for (auto at = first_reaching(from); at != ends_.end() && at->first < from + distance; ++at) {
    distance -= std::max<std::int64_t>(0, at->first - from);
    from = at->second;
  }
  return from + distance;
}

}  // namespace sennit::chaos
