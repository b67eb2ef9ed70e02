// P3: what each initiator was told, against what its target's memory held in the end.
#include "chaos/check/checks.hpp"
#include "chaos/record/stamp.hpp"

namespace sennit::chaos {
namespace {

void add(Tally& sum, const Tally& part) { sum = {sum.least + part.least, sum.most + part.most}; }

void check_writes(LifeId writer, const Target& target, const Remains& remains, Verdict& verdict) {
  for (std::size_t cell = 0; cell < kCells; ++cell) {
    const Stamp last{.life = writer, .sequence = target.last_write[cell]};
    const Remains::Written& found = remains.cells[cell];
    // Lives and writes both count upwards, the names' upper halves modulo 49 days.
    const bool overwritten = static_cast<std::int64_t>(found.guard - last.short_name()) > 0;
    if (last.sequence == 0 || overwritten || (found.life == writer && found.sequence == last.sequence)) continue;
    verdict.violation(Check::visible, "write {} of life {} succeeded, and the memory of {} ended with {} of {}",
                      last.sequence, life_text(writer), life_text(target.life), found.sequence, life_text(found.life));
  }
}

void check_sum(const Digest& owner, std::string_view whose, Tally found, Tally told, bool complete, Verdict& verdict) {
  if (found.least >= told.least && (!complete || found.most <= told.most)) return;
  verdict.violation(Check::once, "life {}: {} counter ended at {}; {} additions succeeded, and {} more may have",
                    life_text(owner.life()), whose, found.least < told.least ? found.least : found.most, told.least,
                    told.most - told.least);
}

void check_region(const History& history, const Digest& owner, Verdict& verdict) {
  Tally shared;
  bool all_recorded = true;
  for (const Remains& remains : owner.remains) {
    const Seat seat = remains.neighbour.seat;
    Tally own;
    for (const auto& [id, life] : history.lives_at(seat)) {
      if (life.digest == nullptr) continue;
      for (const Target& target : life.digest->targets) {
        if (target.life != owner.life()) continue;
        add(own, target.own);
        add(shared, target.shared);
        check_writes(id, target, remains, verdict);
      }
    }
    const bool recorded = !history.has_lost_life(seat);
    check_sum(owner, fmt::format("seat {}'s", seat), {remains.counter, remains.counter}, own, recorded, verdict);
    all_recorded &= recorded;
  }
  check_sum(owner, "a shared", owner.totals.shared, shared, all_recorded, verdict);
}

}  // namespace

void check_regions(const History& history, Verdict& verdict) {
  for (const Digest& digest : history.digests) {
    check_region(history, digest, verdict);
    for (const Target& target : digest.targets) {
      const Instant gone_by = history.life(target.life).gone_by;
      if (target.last_success_posted <= gone_by + history.skew) continue;
      verdict.violation(Check::fresh, "life {}: an access posted at {} succeeded with the key of {}, dead since {}",
                        life_text(digest.life()), time_text(target.last_success_posted), life_text(target.life),
                        time_text(gone_by));
    }
  }
}

}  // namespace sennit::chaos
