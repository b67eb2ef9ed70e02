// P3: what each initiator was told, against what its target's memory held in the end.
#include "chaos/check/checks.hpp"
#include "chaos/record/stamp.hpp"

namespace sennit::chaos {
namespace {

void add(Tally& sum, const Tally& part) { sum = {sum.least + part.least, sum.most + part.most}; }

void check_writes(IncarnationId writer, const Target& target, const Remains& remains, Verdict& verdict) {
  for (std::size_t cell = 0; cell < kCells; ++cell) {
    const Stamp last{.incarnation = writer, .sequence = target.last_write[cell]};
    const Remains::Written& found = remains.cells[cell];
    // Incarnations and writes both count upwards, the names' upper halves modulo 49 days.
    const bool overwritten = static_cast<std::int64_t>(found.guard - last.short_name()) > 0;
    if (last.sequence == 0 || overwritten || (found.incarnation == writer && found.sequence == last.sequence)) continue;
    verdict.violation(Check::visible, "write {} of incarnation {} succeeded, and the memory of {} ended with {} of {}",
                      last.sequence, incarnation_text(writer), incarnation_text(target.incarnation), found.sequence,
                      incarnation_text(found.incarnation));
  }
}

void check_sum(const Digest& owner, std::string_view whose, Tally found, Tally told, bool complete, Verdict& verdict) {
  if (found.least >= told.least && (!complete || found.most <= told.most)) return;
  verdict.violation(Check::once, "incarnation {}: {} counter ended at {}; {} additions succeeded, and {} more may have",
                    incarnation_text(owner.incarnation()), whose, found.least < told.least ? found.least : found.most,
                    told.least, told.most - told.least);
}

void check_region(const History& history, const Digest& owner, Verdict& verdict) {
  Tally shared;
  bool all_recorded = true;
  for (const Remains& remains : owner.remains) {
    const Rank rank = remains.neighbour.rank;
    Tally own;
    for (const auto& [id, incarnation] : history.lives_at(rank)) {
      if (incarnation.digest == nullptr) continue;
      for (const Target& target : incarnation.digest->targets) {
        if (target.incarnation != owner.incarnation()) continue;
        add(own, target.own);
        add(shared, target.shared);
        check_writes(id, target, remains, verdict);
      }
    }
    const bool recorded = !history.has_lost_incarnation(rank);
    check_sum(owner, fmt::format("rank {}'s", rank), {remains.counter, remains.counter}, own, recorded, verdict);
    all_recorded &= recorded;
  }
  check_sum(owner, "a shared", owner.totals.shared, shared, all_recorded, verdict);
}

}  // namespace

void check_regions(const History& history, Verdict& verdict) {
  for (const Digest& digest : history.digests) {
    check_region(history, digest, verdict);
    for (const Target& target : digest.targets) {
      const Instant gone_by = history.incarnation(target.incarnation).gone_by;
      if (target.last_success_posted <= gone_by + history.skew) continue;
      verdict.violation(Check::fresh,
                        "incarnation {}: an access posted at {} succeeded with the key of {}, dead since {}",
                        incarnation_text(digest.incarnation()), time_text(target.last_success_posted),
                        incarnation_text(target.incarnation), time_text(gone_by));
    }
  }
}

}  // namespace sennit::chaos
