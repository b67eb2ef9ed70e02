#include "bindings.hpp"

namespace sennit::python {
namespace {

// Bounds what is kept for a program that polls with a new tag every time.
constexpr std::size_t kMostPollersOfPeer = 4096;

void add(std::set<Poller>& pollers, const Poller& poller) {
  if (pollers.size() == kMostPollersOfPeer) pollers.erase(pollers.begin());
  pollers.insert(poller);
}

bool has_any_task_of(const std::set<Poller>& pollers, const Poller& poller) {
  const auto first = pollers.lower_bound({poller.thread, poller.pattern});
  return first != pollers.end() && first->thread == poller.thread && first->pattern == poller.pattern;
}

}  // namespace

void PolledPeers::polled_in_vain(const Poller& poller, bool by_peek, const Completion* failure) {
  const Pattern& pattern = poller.pattern;
  if (!pattern.names_peer()) return;
  std::shared_ptr<Watch>& watch = watches_[pattern.source];
  if (!watch) watch = std::make_shared<Watch>();
  // The watch has had the same failure, and those who have been told of it are not to be told again.
  if (failure != nullptr && !watch->told.empty() && watch->failure.status == failure->status.code()) {
    return add(watch->untold, poller);
  }
  add(watch->pollers, poller);
  watch->has_receive |= !by_peek;
  if (failure != nullptr) return watch->fail(*failure);
  if (watch->posted) return;
  owner_.requests.expect(watch);
  watch->posted = owner_.endpoint().watch(pattern.source, {.context = watch.get()}).ok();
  if (!watch->posted) owner_.requests.forget(*watch);  // The next poll tries again.
}

void PolledPeers::Watch::ended(EndpointHandle&) {
  posted = false;
  if (is_peer_failure(completion->status.code())) fail(*completion);
}

void PolledPeers::Watch::fail(const Completion& reason) {
  failure = reason;
  failed_at = std::chrono::steady_clock::now();
  told.clear();
  untold.merge(pollers);
  pollers.clear();
  while (untold.size() > kMostPollersOfPeer) untold.erase(untold.begin());
  tells_any_receive |= std::exchange(has_receive, false);
}

const Completion* PolledPeers::failure_for(const Poller& poller, bool by_peek) const {
  const auto entry = watches_.find(poller.pattern.source);
  if (entry == watches_.end()) return nullptr;
  const Watch& watch = *entry->second;
  if ((watch.tells_any_receive && !by_peek) || watch.untold.contains(poller)) return &watch.failure;
  if (!has_any_task_of(watch.untold, poller) || watch.told.contains(poller)) return nullptr;
  const bool fell_silent_lately = watch.failure.status == Errc::peer_unreachable &&
                                  std::chrono::steady_clock::now() - watch.failed_at < owner_.settings().peer_timeout;
  return fell_silent_lately || !has_any_task_of(watch.told, poller) ? &watch.failure : nullptr;
}

void PolledPeers::told(const Poller& poller) {
  const auto entry = watches_.find(poller.pattern.source);
  if (entry == watches_.end()) return;
  Watch& watch = *entry->second;
  watch.has_receive = watch.tells_any_receive = false;
  for (Pollers* set : {&watch.pollers, &watch.untold}) set->erase(poller);
  add(watch.told, poller);
  if (watch.pollers.empty() && watch.untold.empty()) end_watch(poller.pattern.source);
}

std::weak_ptr<void> PolledPeers::note_failure(Peer peer) {
  std::shared_ptr<void>& token = failing_[peer];
  if (!token) token = std::make_shared<Peer>(peer);
  return token;
}

void PolledPeers::forget(Peer peer) {
  failing_.erase(peer);
  end_watch(peer);
}

void PolledPeers::end_watch(Peer peer) {
  const auto entry = watches_.extract(peer);
  if (entry && entry.mapped()->posted && owner_.endpoint().withdraw(entry.mapped().get())) {
    owner_.requests.forget(*entry.mapped());
  }
}

void PolledPeers::forget_all() {
  failing_.clear();
  while (!watches_.empty()) forget(watches_.begin()->first);
}

}  // namespace sennit::python
