#include "chaos/worker/load.hpp"

#include <utility>

namespace sennit::chaos {
namespace {

constexpr double kLargestAllowance = 1000;
constexpr std::uint64_t kLongestInjectBatch = 24;

}  // namespace

void Load::add_neighbour(Rank rank, std::size_t plot) {
  Memory& memory = shop_.record.memory();
  const std::size_t index = partners_.size();
  by_rank_[rank] = &partners_.emplace_back(shop_, Contact{rank, plot}, memory.desks[index], memory.region.plots[index]);
}

void Load::post(Instant now) {
  const double earned = rate_ > 0 ? rate_ * seconds(now - last_post_) : kLargestAllowance;
  allowance_ = std::min(allowance_ + earned, kLargestAllowance);
  last_post_ = now;
  for (Partner& partner : partners_) {
    partner.receiver.post_what_is_due(now);
    partner.sender.introduce_if_due(now);
  }
  if (shop_.prng.one_in(200)) any_partner().receiver.cancel_one();
  add_locally();
  doorkeeper_.turn_if_due(now);
  if (shop_.features.inject) inject_and_flush();
  if (shop_.features.events) note_events(now);
  const std::size_t first = shop_.prng.below(partners_.size());
  for (std::size_t offset = 0; offset < partners_.size(); ++offset) {
    Partner& partner = partners_[(first + offset) % partners_.size()];
    while (allowance_ >= 1 && start_one(partner)) --allowance_;
  }
}

bool Load::start_one(Partner& partner) {
  if (!partner.contact.reachable || partner.contact.incarnation == 0) return false;
  if (shop_.prng.one_in(12) && partner.scribe.step()) return true;
  if (shop_.prng.one_in(24) && partner.annex_client.visit()) return true;
  const std::uint64_t draw = shop_.prng.below(4);
  return (draw == 0 && partner.accessor.count()) || (draw == 1 && partner.accessor.advance_a_cell()) ||
         partner.sender.send() || partner.accessor.advance_a_cell() || partner.accessor.count();
}

// A batch goes to one peer, so that what `flush` says is about that peer.
void Load::inject_and_flush() {
  if (flushing_) {
    const Status status = shop_.library.flush();
    if (status == Errc::timed_out) return;
    for (Entry* entry : injected_) {
      if (entry->ended == 0)
        shop_.end(*entry, status.ok() ? status : Status(status.code(), Outcome::may_have_happened));
    }
    injected_.clear();
    flushing_ = !status.ok();
  } else if (Partner& partner = any_partner(); partner.contact.reachable && allowance_ >= 1 && shop_.prng.one_in(8)) {
    for (std::uint64_t left = 1 + shop_.prng.below(kLongestInjectBatch); left > 0; --left, --allowance_) {
      if (Entry* entry = partner.sender.inject()) injected_.push_back(entry);
    }
    flushing_ = true;
  }
}

// If peers' atomics were not the processor's own, one of them would sooner or later undo one of these.
void Load::add_locally() {
  const std::uint64_t before = std::atomic_ref(shop_.record.memory().region.shared[0]).fetch_add(kOwnersAddend);
  if (before / kOwnersAddend != added_locally_ / kOwnersAddend) shop_.report(Flaw::wrong_fetch);
  added_locally_ = before + kOwnersAddend;
}

void Load::note_events(Instant now) {
  while (const std::optional<PeerEvent> event = shop_.library.next_event()) {
    shop_.record.add(Note{last_look_for_events_, wall_clock(), Note::Topic::event, 0, 0, static_cast<Rank>(event->peer),
                          event->reason});
  }
  last_look_for_events_ = now;
}

bool Load::close() {
  shop_.library.wind_down();
  shop_.record.facts().close_called = wall_clock();
  const bool delivered = shop_.library.close();
  shop_.record.facts().close_returned = wall_clock();
  return delivered;
}

void Load::take_last_completions(bool delivered) {
  while (take_completions(Duration::zero()) > 0) continue;
  for (Entry* entry : injected_) {
    if (delivered && entry->ended == 0) shop_.end(*entry, Errc::ok);
  }
  const Counts counted = shop_.library.counts().value_or(taken_);
  if (counted.successes != taken_.successes || counted.errors != taken_.errors) shop_.report(Flaw::miscounted);
}

std::size_t Load::take_completions(Duration timeout) {
  for (const Completion& refusal : std::exchange(shop_.refused, {})) complete(refusal);
  const std::size_t count = shop_.library.wait(completions_, timeout);
  for (const Completion& done : std::span(completions_).first(count)) {
    if (done.operation != Operation::remote_write) ++(done.status.ok() ? taken_.successes : taken_.errors);
    complete(done);
  }
  if (shop_.library.counts().value_or(taken_).successes < taken_.successes) shop_.report(Flaw::miscounted);
  return count;
}

void Load::complete(const Completion& done) {
  if (done.operation == Operation::remote_write) {
    return inspect_landing(shop_, done, by_rank_.at(static_cast<Rank>(done.peer))->plot);
  }
  Entry& entry = *static_cast<Entry*>(done.context);
  if (entry.ended != 0) return void(entry.flaw = Flaw::completed_again);
  Partner& partner = *by_rank_.at(entry.rank);
  if (blames_peer(done.status.code()) && entry.kind != Kind::receive_any) {
    partner.contact.reachable = false;
    if (done.peer != Peer(entry.rank) || done.status.outcome() == Outcome::happened) entry.flaw = Flaw::wrong_report;
  }
  // A receive from anyone can fail only once it has matched, and then the failure is that sender's.
  const bool blames_sender = entry.kind == Kind::receive_any && blames_peer(done.status.code());
  if (is_send(entry.kind)) {
    partner.sender.complete(entry, done);
  } else if (is_on_slate(entry.kind)) {
    partner.scribe.complete(entry, done);
  } else if (is_on_annex(entry.kind)) {
    partner.annex_client.complete(entry, done);
  } else if (is_access(entry.kind)) {
    partner.accessor.complete(entry, done);
  } else {
    if (blames_sender) entry.rank = static_cast<Rank>(done.peer);
    partner.receiver.complete(entry, done);
    if (entry.lane == kIntroduction && entry.incarnation != 0 && entry.size >= kSmallestPayload)
      meet(entry.incarnation, RegionKey(done.data));
  }
}

void Load::meet(IncarnationId incarnation, RegionKey key) {
  Partner& partner = *by_rank_.at(rank_of(incarnation));
  if (incarnation < partner.contact.incarnation) return;
  if (incarnation > partner.contact.incarnation) partner.sender.introduce_soon();
  partner.contact.incarnation = incarnation;
  partner.contact.key = key;
  partner.contact.reachable = true;
}

}  // namespace sennit::chaos
