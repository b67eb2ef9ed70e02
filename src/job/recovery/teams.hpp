// What a rank of a job with teams knows of all of them, and the endpoint by which it reaches their ranks.
//
// The monitor's thread follows the views, so the application of a team that has not been struck is never asked for
// anything. The endpoint has no epochs. Instead a lost process is refused, by its incarnation, before its loss is told.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "job/bootstrap/job_state.hpp"
#include "sennit/team.hpp"

namespace sennit::recovery {

class Teams {
 public:
  using Views = std::vector<std::shared_ptr<const membership::View>>;

  explicit Teams(bootstrap::JobState& job);

  /// Takes in the views that `take` returns. Any thread may call it, and they are still taken in their order.
  void follow(const std::function<Views()>& take);
  /// Ends the endpoint, and all waits for events.
  void close(Status reason);

  std::vector<Team> all();
  std::optional<Team> next_event(Duration timeout);
  Endpoint& endpoint() { return endpoint_; }
  CompletionQueue& queue() { return queue_; }
  AddressVector& peers() { return peers_; }

 private:
  void enter(const membership::View& view);
  void show_to_top(const membership::View& view) const;
  Team describe(const membership::View& view, const membership::Team& team);

  const bootstrap::JobState& job_;
  const std::uint64_t incarnation_;
  AddressVector peers_;
  CompletionQueue queue_;
  Endpoint endpoint_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const membership::View> view_;  ///< The latest that has been taken in.
  std::map<int, Team> teams_;
  std::deque<Team> events_;
  bool is_closed_ = false;
};

}  // namespace sennit::recovery
