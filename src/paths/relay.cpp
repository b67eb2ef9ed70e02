#include "paths/relay.hpp"

#include <algorithm>

#include "base/try_allocating.hpp"

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

// What a receive buffer holds, so that a relay that has just got its core back drops nothing.
constexpr int kBudgetBurst = 2048;
// The ranks of a job end within moments of each other, and the last messages between two may come after our own.
constexpr Duration kNeededAfterForwarding = 250ms;
// Those who still need a relay by then are not about to finish, and must find another.
constexpr Duration kLongestLinger = 1s;
// A witness answers each packet, so a notice that has had to make room comes again.
constexpr std::size_t kMostNotices = 256;

}  // namespace

Relay::Relay(const Options& options, Client& client, const wire::EnvelopeKey& key, PeerPaths& peers,
             MachineNotes& notes, RelayPool* relay_pool, Statistics& statistics)
    : options_(options),
      client_(client),
      key_(key),
      peers_(peers),
      notes_(notes),
      relay_pool_(relay_pool),
      statistics_(statistics),
      budget_(Duration(1s) / std::max<std::int64_t>(options.relay_rate, 1), kBudgetBurst) {}

bool Relay::admits(const wire::Envelope& envelope, bool is_listed, Time now) {
  if (!is_listed || options_.relay_rate == 0 || envelope.via == options_.own() || !budget_.allows(now)) {
    ++statistics_.relay_refusals;
    return false;
  }
  run(now);
  return envelope.step != wire::Envelope::Step::search || admits_search(envelope.via, now);
}

void Relay::forward(const wire::Envelope& envelope, ConstBytes bytes, Time now) {
  // A caller that the application has not listed, such as a launcher, has shown by its session that it is of the job.
  const bool is_known =
      relay_pool_ && (options_.directory->contains(envelope.via) || client_.session_with(envelope.via));
  if (!admits(envelope, is_known, now)) return;
  if (envelope != last_in_) {
    last_in_ = envelope;
    last_out_ = seal_onward(envelope, key_);
  }
  pass_on(envelope, last_out_, bytes, now);
  const auto notice = notices_.extract(envelope.via);
  if (!notice || !options_.directory->contains(envelope.source)) return;
  const Path back = peers_.direct_path_to(envelope.source, now);
  client_.send({back.next_hop, back.adapter, back.flow}, notice.mapped());
}

void Relay::take_notice(const Address& exited, ConstBytes notice) {
  const bool has_relayed = last_in_.purpose == wire::Envelope::Purpose::forward;
  if (!has_relayed) return;
  if (notices_.size() == kMostNotices) notices_.clear();
  try_allocating([&] { std::ranges::copy(notice, notices_[exited].begin()); });
}

bool Relay::forward_for_guest(Bytes bytes, Time now) {
  const Guests* const guests = relay_pool_ ? options_.directory->guests() : nullptr;
  const auto envelope = guests != nullptr ? guests->key.open(bytes, options_.own()) : std::nullopt;
  if (!envelope || envelope->purpose != wire::Envelope::Purpose::forward) return false;
  if (admits(*envelope, std::ranges::binary_search(guests->addresses, envelope->via), now))
    pass_on(*envelope, seal_onward(*envelope, guests->key), bytes, now);
  return true;
}

wire::Envelope::Sealed Relay::seal_onward(const wire::Envelope& envelope, const wire::EnvelopeKey& key) const {
  wire::Envelope onward = envelope;
  onward.purpose = wire::Envelope::Purpose::relayed;
  onward.via = options_.own();
  return key.seal(onward, envelope.via);
}

void Relay::pass_on(const wire::Envelope& envelope, const wire::Envelope::Sealed& onward, ConstBytes bytes, Time now) {
  const Address& destination = envelope.via;
  Path path = peers_.direct_path_to(destination, now);
  // We may have learnt the destination's other adapters from an earlier incarnation than this packet is for.
  if (path.next_hop != destination) path = {.next_hop = destination};
  client_.send({path.next_hop, path.adapter, path.flow, onward}, bytes.subspan(wire::Envelope::kBytes));
  ++statistics_.packets_relayed;
  if (envelope.step != wire::Envelope::Step::search) needed_until_ = std::min(now + kNeededAfterForwarding, leave_by_);
}

void Relay::run(Time now) {
  if (closing_) leave_by_ = std::min(leave_by_, now + kLongestLinger);
  if (now >= needed_until_) needed_until_ = kNever;
}

// Thousands may be looking for a machine that is only overloaded, and the relays are where they can be counted.
bool Relay::admits_search(const Address& destination, Time now) {
  const Duration gap = 10 * kTrialGapPerProcess * static_cast<Duration::rep>(relay_pool_->machines(now));
  const auto machine = static_cast<std::uint64_t>(machine_of(destination));
  return !closing_ && notes_.take_turn(MachineNotes::Turn::forwarded_trial, machine, gap, now);
}

}  // namespace sennit::paths
