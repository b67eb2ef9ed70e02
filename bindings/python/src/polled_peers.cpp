#include <random>

#include "bindings.hpp"

namespace sennit::python {
namespace {

// Bounds what is kept for a program that polls with a new tag every time.
constexpr std::size_t kMostPollersOfPeer = 4096;

// No program keeps a tag free for us, but none will hit on this one of 2^64.
Tag random_tag() {
  std::random_device source;
  return std::uniform_int_distribution<Tag>()(source);
}

}  // namespace

PolledPeers::PolledPeers(EndpointHandle& owner) : owner_(owner), unmatched_tag_(random_tag()) {}

void PolledPeers::polled_in_vain(const Pattern& pattern, bool by_peek, const Completion* failure) {
  if (!pattern.names_peer()) return;
  std::shared_ptr<Watch>& watch = watches_[pattern.source];
  if (!watch) watch = std::make_shared<Watch>();
  if (watch->pollers.size() == kMostPollersOfPeer) watch->pollers.erase(watch->pollers.begin());
  watch->pollers.emplace(std::this_thread::get_id(), pattern);
  watch->has_receive |= !by_peek;
  if (failure != nullptr) return watch->fail(*failure);
  if (watch->posted) return;
  owner_.requests.expect(watch);
  watch->posted = owner_.endpoint().receive(pattern.source, unmatched_tag_, {}, {.context = watch.get()}).ok();
  if (!watch->posted) owner_.requests.forget(*watch);  // The next poll tries again.
}

void PolledPeers::Watch::ended(EndpointHandle&) {
  posted = false;
  if (is_peer_failure(completion->status.code())) fail(*completion);
}

void PolledPeers::Watch::fail(const Completion& reason) {
  failure = reason;
  untold.merge(pollers);
  pollers.clear();
  while (untold.size() > kMostPollersOfPeer) untold.erase(untold.begin());
  tells_any_receive |= std::exchange(has_receive, false);
}

const Completion* PolledPeers::failure_for(const Pattern& pattern, bool by_peek) const {
  const auto entry = watches_.find(pattern.source);
  if (entry == watches_.end()) return nullptr;
  const Watch& watch = *entry->second;
  const bool untold =
      (watch.tells_any_receive && !by_peek) || watch.untold.contains({std::this_thread::get_id(), pattern});
  return untold ? &watch.failure : nullptr;
}

void PolledPeers::told(const Pattern& pattern) {
  const auto entry = watches_.find(pattern.source);
  if (entry == watches_.end()) return;
  Watch& watch = *entry->second;
  watch.has_receive = watch.tells_any_receive = false;
  for (Pollers* set : {&watch.pollers, &watch.untold}) set->erase({std::this_thread::get_id(), pattern});
  if (watch.pollers.empty() && watch.untold.empty()) forget(pattern.source);
}

void PolledPeers::forget(Peer peer) {
  const auto entry = watches_.extract(peer);
  if (entry && entry.mapped()->posted && owner_.endpoint().withdraw(entry.mapped().get())) {
    owner_.requests.forget(*entry.mapped());
  }
}

void PolledPeers::forget_all() {
  while (!watches_.empty()) forget(watches_.begin()->first);
}

}  // namespace sennit::python
