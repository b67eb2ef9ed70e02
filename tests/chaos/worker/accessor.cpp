#include "chaos/worker/accessor.hpp"

#include "chaos/record/sparse.hpp"

namespace sennit::chaos {
namespace {

constexpr int kMostCounting = 6;
/// A cell keeps its pages for good, so only the first of every so many plots gets huge writes.
constexpr std::size_t kPlotsToAHugeCell = 5;
constexpr std::uint64_t kHugeAccessOneIn = 200;
constexpr std::array<std::uint64_t, kSharedCounters> kOnes = {1, 1, 1, 1};

}  // namespace

bool Accessor::count() {
  if (counting_ == kMostCounting) return false;
  const std::uint64_t draw = shop_.prng.below(100);
  const Kind kind = draw < 55 ? Kind::fetch_add : draw < 80 ? Kind::add : draw < 99 ? Kind::shared_add : Kind::trespass;
  const Entry* posted =
      shop_.post({.incarnation = contact_.incarnation, .rank = contact_.rank, .kind = kind}, [&](Entry& entry) {
        RemoteAddress target{contact_.key, contact_.plot_offset() + offsetof(Plot, counter)};
        Atomic atomic{.operand = kOnes.data(), .result = kind == Kind::fetch_add ? &entry.value : nullptr};
        if (kind == Kind::shared_add) target.offset = offsetof(Region, shared), atomic.count = kSharedCounters;
        if (kind == Kind::trespass && shop_.prng.one_in(2)) {
          target.offset = sizeof(Region);
        } else if (kind == Kind::trespass) {
          target.key = RegionKey(~static_cast<std::uint64_t>(target.key));
        }
        return shop_.library.atomic(contact_.peer(), target, atomic, shop_.draw_options(entry));
      });
  counting_ += posted != nullptr;
  return posted != nullptr;
}

bool Accessor::advance_a_cell() {
  for (std::uint8_t cell = 0; cell < kCells; ++cell) {
    if (advance(cell)) return true;
  }
  return false;
}

bool Accessor::advance(std::uint8_t cell) {
  Round& round = rounds_[cell];
  if (round.next == Round::Step::done) return false;
  if (round.next == Round::Step::read && round.pending > 0 && !round.read_at_once) return false;
  if (round.next == Round::Step::guard) {
    if (round.target != contact_.incarnation) round.known_guard.reset();
    round.target = contact_.incarnation;
    round.key = contact_.key;
    round.read_at_once = shop_.prng.one_in(3);
    const bool roomy = cell == 0 && contact_.plot % kPlotsToAHugeCell == 0;
    // The first is always huge, or a short run on a slow machine might have none.
    const std::uint64_t odds = round.stamp.size == 0 ? 1 : kHugeAccessOneIn;
    const std::uint32_t size = roomy ? shop_.draw_any_size(odds) : shop_.draw_size(kLargePayload);
    round.stamp = {shop_.incarnation(), 0, ++writes_, size, cell};
  }
  constexpr std::array kKindOfStep = {Kind::swap, Kind::write, Kind::read};
  const Entry operation{.incarnation = round.target,
                        .sequence = round.stamp.sequence,
                        .size = round.stamp.size,
                        .rank = contact_.rank,
                        .kind = kKindOfStep[static_cast<std::size_t>(round.next)],
                        .slot = cell};
  if (shop_.post(operation, [&](Entry& entry) { return call(entry, round); }) == nullptr) return false;
  ++round.pending;
  round.next = static_cast<Round::Step>(static_cast<int>(round.next) + 1);
  return true;
}

Status Accessor::call(Entry& entry, Round& round) {
  const RemoteAddress cell{round.key, contact_.plot_offset() + offsetof(Plot, cells) + entry.slot * sizeof(Cell)};
  const std::uint64_t write_name = round.stamp.short_name();
  SendOptions options = shop_.draw_options(entry);
  if (entry.kind == Kind::swap) {
    const bool compare = shop_.prng.one_in(2);
    const Atomic swap{.op = compare ? AtomicOp::compare_swap_ne : AtomicOp::swap,
                      .operand = &write_name,
                      .compare = compare ? &write_name : nullptr,
                      .result = &entry.value};
    return shop_.library.atomic(contact_.peer(), cell + offsetof(Cell, guard), swap, options);
  }
  if (entry.kind == Kind::write) {
    std::byte* buffer = desk_.writes[entry.slot].data();
    write_payload(buffer, round.stamp, entry.rank);
    if (shop_.prng.one_in(2)) options.data = write_name;
    return shop_.library.write(contact_.peer(), cell + offsetof(Cell, bytes),
                               Pieces<const std::byte>(buffer, entry.size, shop_.prng), options);
  }
  std::byte* buffer = desk_.reads[entry.slot].data();
  if (!is_blank({buffer, round.cleared_bytes})) entry.flaw = Flaw::touched_late;
  return shop_.library.read(contact_.peer(), cell + offsetof(Cell, bytes), Pieces(buffer, entry.size, shop_.prng),
                            options);
}

void Accessor::complete(Entry& entry, const Completion& done) {
  if (entry.kind == Kind::trespass && done.status.ok()) entry.flaw = Flaw::not_refused;
  shop_.end(entry, done.status);
  if (entry.kind >= Kind::fetch_add) return void(--counting_);

  Round& round = rounds_[entry.slot];
  round.failed |= !done.status.ok();
  if (entry.kind == Kind::swap && done.status.ok() && entry.value != round.known_guard.value_or(entry.value)) {
    entry.flaw = Flaw::wrong_fetch;
  }
  if (entry.kind == Kind::write) clear({desk_.writes[entry.slot].data(), entry.size});
  if (entry.kind == Kind::read) round.read = &entry;
  if (--round.pending == 0 && (round.failed || round.next == Round::Step::done)) finish(entry.slot);
}

void Accessor::finish(std::uint8_t cell) {
  Round& round = rounds_[cell];
  if (round.read != nullptr) {
    const Bytes found(desk_.reads[cell].data(), round.stamp.size);
    if (!round.failed && whole_payload(found, contact_.rank) != round.stamp) round.read->flaw = Flaw::write_unseen;
    clear(found);
    round.cleared_bytes = found.size();
  }
  round.known_guard = round.failed ? std::nullopt : std::optional(round.stamp.short_name());
  round.next = Round::Step::guard;
  round.failed = false;
  round.read = nullptr;
}

void inspect_landing(Workshop& shop, const Completion& done, const Plot& plot) {
  Entry landing{.posted = wall_clock(), .rank = static_cast<Rank>(done.peer), .kind = Kind::landing};
  const auto is_announced = [&](const Cell& cell) {
    return __atomic_load_n(&cell.guard, __ATOMIC_SEQ_CST) == done.data;
  };
  for (const Cell& cell : plot.cells) {
    if (!is_announced(cell)) continue;
    const std::optional<Stamp> stamp = whole_payload(cell.bytes, rank_of(shop.incarnation()));
    // The writer does not wait for us. If its next write has begun meanwhile, what we saw says nothing.
    if (!is_announced(cell)) break;
    if (stamp && stamp->short_name() == done.data) {
      landing.incarnation = stamp->incarnation;
      landing.sequence = stamp->sequence;
      landing.slot = stamp->lane;
    } else {
      landing.flaw = Flaw::write_unseen;
    }
  }
  shop.end(landing, done.status);
  shop.record.add(landing);
}

}  // namespace sennit::chaos
