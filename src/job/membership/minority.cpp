#include "job/membership/minority.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace sennit::membership {
namespace {

// The high half of the last words is how many views the process has seen the job enter, masked with a hash of who it
// is. The words of another process at the same address therefore read as a view in the far future. The low half is a
// hash of the change that made the latest view.
constexpr int kHalf = 32;

std::uint32_t hash_of(const Change& change) {
  std::uint64_t hash = mix(static_cast<std::uint64_t>(change.phase) + 1) + (change.checkpoints.is_known ? 1 : 0) +
                       2 * static_cast<std::uint64_t>(change.ending);
  for (const std::uint64_t name : change.checkpoints.hashes) hash = mix(hash + name);
  for (const Slot bound : change.teams.bounds) hash = mix(hash + bound);
  return static_cast<std::uint32_t>(mix(mix(hash + change.lost.name()) + change.admitted.name()));
}

std::uint64_t encode(const Member& member, std::uint32_t views, const Change& last_change) {
  return (hash_of(member) ^ views) << kHalf | hash_of(last_change);
}

std::uint32_t views_in(const Member& member, std::uint64_t last_words) {
  return static_cast<std::uint32_t>(hash_of(member) ^ last_words >> kHalf);
}

bool went_elsewhere(const Member& member, std::uint64_t last_words, const View& view, const Change* change) {
  if (last_words == 0) return true;
  if (views_in(member, last_words) <= view.number + 1) return false;
  return change == nullptr || !Minority::says_entered(member, last_words, view, *change);
}

}  // namespace

std::uint64_t Minority::last_words(const Member& self, const View* view, const Change& last_change) {
  return encode(self, view != nullptr ? view->number + 1 : 0, last_change);
}

bool Minority::are_words_of(const Member& member, std::uint64_t last_words, const View& view) {
  return views_in(member, last_words) <= view.number + 2;
}

bool Minority::says_entered(const Member& member, std::uint64_t last_words, const View& view, const Change& change) {
  return last_words == encode(member, view.number + 2, change);
}

bool Minority::note(const Member& member, std::uint64_t last_words) {
  const auto [entry, is_new] = last_words_.emplace(member, last_words);
  if (is_new || entry->second != 0) return is_new;
  entry->second = last_words;
  return last_words != 0;
}

bool Minority::heard_from(const Member& sender, const View& view) {
  if (view.contains(sender)) {
    const auto found = last_words_.find(sender);
    if (found == last_words_.end() || found->second != 0) return false;
    last_words_.erase(found);
    return true;
  }
  const auto predecessor = std::ranges::find(view.members, sender.monitor, &Member::monitor);
  return predecessor != view.members.end() && note(*predecessor, 0);
}

std::vector<LastWords> Minority::all_words() const {
  std::vector<LastWords> all;
  for (const auto& [member, words] : last_words_) {
    if (words != 0) all.push_back({member.slot, words});
  }
  return all;
}

void Minority::forget_all_but(const View& view) {
  std::erase_if(last_words_, [&](const auto& entry) { return !view.contains(entry.first); });
}

bool Minority::allows(const View& view, std::span<const Slot> absent, const Change* change) const {
  return std::ranges::all_of(absent, [&](Slot slot) {
    const Member* member = view.find(slot);
    const auto found = member != nullptr ? last_words_.find(*member) : last_words_.end();
    return found != last_words_.end() && !went_elsewhere(*member, found->second, view, change);
  });
}

bool Minority::overtaken(const View& view, const Change* accepted) const {
  return std::ranges::any_of(last_words_, [&](const auto& entry) {
    return entry.second != 0 && view.contains(entry.first) && went_elsewhere(entry.first, entry.second, view, accepted);
  });
}

}  // namespace sennit::membership
