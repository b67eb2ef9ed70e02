// The operations that failed, were slow, outlasted a restart or never ended, and the times when traffic flowed.
#include "chaos/check/digest.hpp"

namespace sennit::chaos {
namespace {

constexpr Instant kSlow = 5 * kSecond;
constexpr Instant kTogether = 50 * kMillisecond;
constexpr Instant kTrafficTick = 500 * kMillisecond;

/// The code, or ok if it is the one that the workload asked for.
Errc unexpected_code(const Entry& entry, const IncarnationFacts& facts) {
  const Errc code = entry.code;
  const bool closing = facts.closing != 0 && entry.ended >= facts.closing;
  const bool asked_for = (code == Errc::truncated && entry.lane == kOversized) ||
                         (code == Errc::no_message && entry.kind == Kind::peek) ||
                         (code == Errc::canceled && (closing || is_receive(entry.kind))) ||
                         (code == Errc::bad_key && is_on_annex(entry.kind)) ||
                         ((code == Errc::bad_key || code == Errc::out_of_bounds) && entry.kind == Kind::trespass);
  return asked_for ? Errc::ok : code;
}

void widen(Span& span, Instant time) { span = {std::min(span.begin, time), std::max(span.end, time)}; }

}  // namespace

void digest_waits(const Record& record, Digest& digest) {
  const IncarnationFacts& facts = digest.totals.facts;
  std::map<std::tuple<Rank, Kind, Errc, IncarnationId, Instant, Instant>, Wait> waits;
  std::map<std::pair<Rank, Traffic::State>, Spans> traffic;
  std::map<Rank, Instant> multi_receive_posted, last_claim;
  std::map<Rank, Span> last_success;
  for (const Entry& entry : record.entries()) {
    if (entry.kind == Kind::multi_receive) multi_receive_posted[entry.rank] = entry.posted;
    if (entry.kind == Kind::peek && entry.succeeded()) last_claim[entry.rank] = entry.posted;
    if (entry.succeeded() && (entry.kind == Kind::send || is_access(entry.kind))) {
      last_success[entry.rank] = {entry.posted, entry.ended};
      const auto state = is_access(entry.kind) ? Traffic::State::accesses_flow : Traffic::State::messages_flow;
      Spans& flowing = traffic[{entry.rank, state}];
      const Instant tick = entry.ended - entry.ended % kTrafficTick;
      if (flowing.overlap({tick, tick + 1}) == 0) flowing.add({tick, tick + kTrafficTick});
    }
    const Instant ended = entry.ended != 0 ? entry.ended : facts.last_sign;
    const Errc code = entry.ended != 0 ? unexpected_code(entry, facts) : Errc::ok;
    const bool met_later_incarnation = entry.succeeded() && birth_of(entry.incarnation) > entry.posted;
    // The buffer's own wait spans those of its messages, which at a low rate would be most of the digest.
    const bool in_multi_receive =
        entry.kind == Kind::receive && entry.slot == kUntaggedSlot && entry.posted == multi_receive_posted[entry.rank];
    const bool remarkable = (ended - entry.posted >= kSlow && !in_multi_receive) || met_later_incarnation;
    if (code == Errc::ok && (!remarkable || entry.kind == Kind::receive_any)) continue;

    const IncarnationId target = is_access(entry.kind) ? entry.incarnation : 0;
    const Wait first{{entry.posted, entry.posted}, {ended, ended}, 0, target, 0, 0, entry.rank, entry.kind, code};
    const bool is_claimed = entry.lane == kPeeked && (entry.kind == Kind::receive || entry.kind == Kind::discard);
    const Instant claimed = is_claimed ? last_claim[entry.rank] : 0;
    Wait& wait =
        waits.try_emplace({entry.rank, entry.kind, code, target, claimed, ended / kTogether}, first).first->second;
    widen(wait.posted, entry.posted);
    widen(wait.ended, ended);
    if (const Span success = last_success[entry.rank]; success.end <= entry.posted)
      wait.proved = std::max(wait.proved, success.begin);
    wait.claimed = claimed;
    ++wait.count;
    wait.half_received += is_receive(entry.kind) && blames_peer(code) && entry.size != 0;
  }
  for (const auto& [key, wait] : waits) digest.waits.push_back(wait);
  for (const auto& [key, flowing] : traffic) {
    for (const auto& [begin, end] : flowing) digest.traffic.push_back({{begin, end}, key.first, key.second});
  }
}

}  // namespace sennit::chaos
