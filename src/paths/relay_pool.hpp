// The machines that this endpoint may use as relays, and what they have said.
//
// Every process of a job picks the same 64 machines by a keyed hash, so any two have many relays in common although
// each keeps only 64 paths open. (The rows and columns of a grid need as many paths and leave a pair two relays.) In a
// smaller job every machine is in the pool.
//
// Nothing is sent until a search wants a relay. Then a few members are asked whether they relay and whom they hear.
// More are asked only if those do not answer, or have all been tried: a peer that is merely slow must not set the whole
// job querying. Members that have answered are asked again every few seconds while detours are in use, which keeps
// those paths open and tells the members that they hear us.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "paths/directory.hpp"
#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

class RelayPool {
 public:
  /// The members that one search has tried, a bit for each.
  using Tried = std::uint64_t;

  /// `job_salt` is the same in all processes of the job, and `seed` differs.
  RelayPool(const Directory& directory, const Address& own, std::uint64_t job_salt, std::uint64_t seed)
      : directory_(directory), own_(own), job_salt_(job_salt), random_(seed) {}

  /// A search has heard nothing for `silence`, so answers from members may take as long.
  void want(Duration silence, Time now);
  /// A detour is carrying traffic.
  void in_use(Time now) {
    if (!members_.empty()) active_until_ = now + kActiveFor;
  }
  /// Calls `query` for each member that is due to be asked.
  void run(Time now, const std::function<void(const Address&)>& query);
  Time next_deadline() const { return next_round_; }
  void take_report(const Address& from, ConstBytes filter, Time now);

  /// The best relay towards the peer that is not in `tried`, to which it is added. Those that report hearing the peer's
  /// machine come first. Ties are broken by a hash of both ends, which spreads the load.
  std::optional<Address> choose(const Address& peer, Tried& tried, Time now);
  /// Whether any member that answers reports hearing the machine.
  bool knows_way_to(Machine machine, Time now) const;
  /// The relay has stopped passing our packets on. It is not chosen again before it has answered a new query.
  void suspect(const Address& relay);

 private:
  static constexpr Duration kActiveFor = std::chrono::seconds(30);

  struct Member {
    Machine machine{};
    std::vector<Address> processes;
    std::size_t turn = 0;  ///< Which of them is asked.
    Time asked_at{}, answered_at{};
    int unanswered = 0;  ///< Queries in a row.
    std::vector<std::byte> filter;

    const Address& address() const { return processes[turn % processes.size()]; }
    bool answers(Time now) const;
    bool hears(Machine other) const;
  };

  void elect(Time now);
  bool should_widen(Time now) const;
  Member* member_on(Machine machine);

  const Directory& directory_;
  Address own_;
  std::uint64_t job_salt_;
  Random random_;
  std::vector<Member> members_;  ///< In an order of our own. The first `width_` are asked.
  std::size_t width_ = 0;
  bool exhausted_ = false;  ///< A search has tried every member that answers.
  Duration patience_{};     ///< How long the members last asked have to answer.
  Time elected_at_{}, wanted_until_{}, active_until_{};
  Time next_round_ = kNever;
};

}  // namespace sennit::paths
