#include "failure_broadcast.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.hpp"
#include "night/backend.hpp"
#include "night/plan/grid.hpp"

namespace sennit::tool {
namespace {

using namespace std::chrono_literals;

constexpr Tag kNoticeTag = night::kTagLimit;
// The library takes up to 8.5 s to give a peer up, and everyone must be gone after 10.
constexpr Duration kPassingOn = 300ms;
constexpr Duration kLinger = 200ms;
constexpr Duration kTimeout = 1s;

bool is_notice(const Completion& completion) { return completion.label == 0 && completion.status.ok(); }

}  // namespace

FailureBroadcast::FailureBroadcast(Job& job) : job_(job) {
  job.endpoint().receive(kAnyPeer, kNoticeTag, bytes_of(heard_)).check();
}

void FailureBroadcast::inspect(std::span<const Completion> completions) {
  const auto failed = std::ranges::find_if(completions, [](const Completion& each) { return !each.status.ok(); });
  // A peer that closed in good order has had the notice, which is then on its way here too.
  if (std::ranges::any_of(completions, is_notice) ||
      (failed != completions.end() && failed->status == Errc::peer_closed && hear_within(kTimeout))) {
    raise(heard_, std::string(explain(heard_.reason)));
  }
  if (failed != completions.end()) raise({failed->peer, failed->status.code()}, failed->describe());
}

bool FailureBroadcast::hear_within(Duration timeout) {
  for (const Time deadline = now() + timeout; now() < deadline;) {
    const std::optional<Completion> completion = job_.queue().next(deadline - now());
    if (completion && is_notice(*completion)) return true;
  }
  return false;
}

void FailureBroadcast::raise(const Notice notice, const std::string& details) {
  Endpoint& endpoint = job_.endpoint();
  // Failures change nothing from here on: a neighbour may have left already.
  for (const int neighbour : night::Grid(job_.size()).others_around(job_.rank())) {
    if (Peer(neighbour) != notice.rank) (void)endpoint.inject(Peer(neighbour), kNoticeTag, bytes_of(notice));
  }
  (void)endpoint.flush(kPassingOn);
  endpoint.close(kLinger);
  throw Error(notice.reason, fmt::format("rank {} stops, because rank {} has failed: {}", job_.rank(),
                                         static_cast<std::uint32_t>(notice.rank), details));
}

}  // namespace sennit::tool
