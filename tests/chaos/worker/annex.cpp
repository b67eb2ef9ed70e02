#include "chaos/worker/annex.hpp"

#include <algorithm>

#include "chaos/record/sparse.hpp"

namespace sennit::chaos {
namespace {

constexpr std::byte kClosed{0xff}, kWritten{0x01};
constexpr Instant kLongestOpen = 200 * kMillisecond, kLongestClosed = 40 * kMillisecond;

RegionKey annex_key(RegionKey main) { return RegionKey(static_cast<std::uint64_t>(main) + 1); }

}  // namespace

Doorkeeper::Doorkeeper(Workshop& shop) : shop_(shop), annex_(shop.record.memory().annex) {
  std::ranges::fill(annex_, kClosed);
}

void Doorkeeper::turn_if_due(Instant now) {
  if (now < due_ || !shop_.features.annex) return;
  if (open_) {
    shop_.library.close_annex();
    std::ranges::fill(annex_, kClosed);
  } else {
    if (!is_filled(annex_, kClosed)) shop_.report(Flaw::touched_late);
    clear(annex_);
    shop_.library.open_annex(annex_, annex_key(shop_.library.key()));
  }
  open_ = !open_;
  due_ = now + shop_.prng.between(0, open_ ? kLongestOpen : kLongestClosed);
}

bool AnnexClient::visit() {
  if (pending_ || !shop_.features.annex) return false;
  // Only one that takes many packets can be caught half way.
  const auto size =
      static_cast<std::uint32_t>(shop_.prng.one_in(16) ? shop_.prng.below(kAnnexBytes) : shop_.draw_size(kAnnexBytes));
  const Kind kind = shop_.prng.one_in(2) ? Kind::annex_write : Kind::annex_read;
  const RemoteAddress place{annex_key(contact_.key), shop_.prng.below(kAnnexBytes - size + 1)};
  const Bytes bytes = buffer_.first(size);
  std::ranges::fill(bytes, kind == Kind::annex_write ? kWritten : kClosed);
  const Entry operation{.incarnation = contact_.incarnation, .size = size, .rank = contact_.rank, .kind = kind};
  pending_ = nullptr != shop_.post(operation, [&](Entry& entry) {
    const SendOptions options = shop_.draw_options(entry);
    return kind == Kind::annex_write ? shop_.library.write(contact_.peer(), place, bytes, options)
                                     : shop_.library.read(contact_.peer(), place, bytes, options);
  });
  return pending_;
}

void AnnexClient::complete(Entry& entry, const Completion& done) {
  if (done.status.ok() && std::ranges::count(buffer_.first(entry.size), kClosed) != 0) entry.flaw = Flaw::not_refused;
  shop_.end(entry, done.status);
  pending_ = false;
}

}  // namespace sennit::chaos
