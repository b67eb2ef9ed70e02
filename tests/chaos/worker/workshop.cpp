#include "chaos/worker/workshop.hpp"

#include "chaos/record/stamp.hpp"

namespace sennit::chaos {

void Workshop::end(Entry& entry, Status status) {
  entry.code = status.code();
  entry.outcome = status.outcome();
  last_end_ = std::max(wall_clock(), last_end_ + 1);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  entry.ended = last_end_;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void Workshop::report(Flaw flaw) {
  Entry entry{.posted = wall_clock(), .rank = rank_of(incarnation()), .kind = Kind::landing, .flaw = flaw};
  end(entry, Errc::ok);
  record.add(entry);
}

std::uint32_t Workshop::draw_size(std::size_t largest) {
  const std::uint64_t draw = prng.below(1000);
  const std::size_t limit = draw < 650 ? 64 : draw < 920 ? 1600 : draw < 985 ? 8192 : draw < 996 ? 65536 : largest;
  return prng.between(kSmallestPayload, std::min(limit, largest));
}

std::uint32_t Workshop::draw_any_size(std::uint64_t odds) {
  return largest_payload_ > kLargePayload && prng.one_in(odds) ? prng.between(kLargePayload, largest_payload_)
                                                               : draw_size(kLargePayload);
}

SendOptions Workshop::draw_options(Entry& entry) {
  entry.fenced = prng.one_in(250) && uses_fences(incarnation()) && entry.kind != Kind::inject && features.fences;
  return {.context = &entry, .fence = entry.fenced, .more = prng.one_in(2)};
}

}  // namespace sennit::chaos
