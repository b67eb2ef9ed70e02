// Decides when a silent peer's path is in question, what to try in its place, and when it has been shown to be broken.
// Flows are tried as in Protective ReRoute (Wetherall et al., 2023), and detours as in RON.
//
// Silence alone is no evidence, since overload makes it too. Three rules keep the two apart.
//
// - Patience. Nothing is tried until the silence has outlasted twice the longest that has lately ended by itself for
//   any process of this machine, as in Chandra and Toueg's detector, which lengthens its timeout after each mistake. A
//   detour also needs the peer's whole machine to have been silent towards our whole machine. Patience ends, and the
//   search hurries, while there is still time to find a path and then outlast a pause of the peer.
// - Turns. The processes of a machine take turns in sending trials, and together send only a few unless those prove a
//   path broken. Relays pass on only so many to one machine, however many look for it. Where packets wait in
//   a queue, guesses are at least that wait apart, or they would crowd out the answers. Nor do a process's
//   searches together run more than a few races in the time that its answers have lately waited.
// - Proof. A path is left only after another has answered several times in a row, each time with the present path
//   challenged just before it. An overloaded peer answers both paths or neither.
//
// Where relays are few, a search also pings those that it tries. If most seem dead, it keeps its pace, and
// keeps trying one that has answered. Every other guess goes to a relay that has carried a trial, ours or the peer's.
//
// A machine that has found a detour leaves a note, and its other processes take that detour at their first probe.
#pragma once

#include "paths/envelope_sender.hpp"
#include "paths/machine_notes.hpp"
#include "paths/options.hpp"
#include "paths/relay_pool.hpp"
#include "sennit/statistics.hpp"

namespace sennit::paths {

class PathSearch {
 public:
  /// `relay_pool` is null if detours are off.
  PathSearch(const Options& options, Client& client, PeerPaths& peers, MachineNotes& notes, RelayPool* relay_pool,
             EnvelopeSender& sender, Statistics& statistics)
      : options_(options),
        client_(client),
        peers_(peers),
        notes_(notes),
        relay_pool_(relay_pool),
        sender_(sender),
        statistics_(statistics),
        random_(options.seed) {}

  /// Call when the peer is sent something that it must answer at once. It starts a search, unless one is under way.
  void probed(const Address& peer, Time now);
  /// Whether the peer's machine last answered this one by a detour.
  bool neighbours_take_detour(const Address& peer, Time now) const;
  /// Call when the peer answers on its present path, which ends any search. `route` is null on the default path.
  void answered(const Address& peer, Route* route, Time now);
  /// Call when the peer responds on `path` to a challenge sent at `sent`. Returns whether to move to that path.
  bool responded(const Address& peer, const Path& path, Time sent, Time now);
  /// Call when any process answers a ping, which shows that its machine could serve as a relay.
  void ponged(const Address& process, Time now);

  void run(Time now);
  Time next_deadline() const { return peers_.has_searches() ? next_deadline_ : kNever; }

 private:
  /// Whether a process of this machine has lately proved a flow broken. The next silence is then likelier to be
  /// another.
  bool paths_are_breaking(Time now) const;
  Duration patience(Time now) const;
  /// How much longer the peer may be silent before patience with its path ends. Negative once it has.
  Duration until_hurry(const Address& peer, Time now) const;
  /// Whether the search has been pinging the relays that it tries, and few have answered.
  bool relays_seem_dead(const Search& search) const;
  /// Whether the search takes its steps at the fastest pace.
  bool is_quick(const Search& search) const;
  /// The least time between the steps of each of so many searches, where round trips have grown long.
  Duration spacing(std::ptrdiff_t sharers) const;
  /// The time to leave between two trials of this search. It grows with the silence.
  Duration gap(const Search& search, Time now) const;
  /// When the search may begin to try detours.
  Time detours_from(const Address& peer, const Search& search, Time now) const;
  void schedule(Search& search, Time due);

  /// Ends a search because the present path has answered, and lengthens the machine's patience if it was a false alarm.
  void end(const Address& peer, const Search& search, Time now);
  void heed_neighbours(const Address& peer, Search& search, Time now);
  void take_step(const Address& peer, Search& search, Time now);
  /// Challenges the present path and then the candidate, to see which of them answers.
  void race(const Address& peer, Search& search, Time now);
  /// Challenges a path of which nothing is known, if the time for that has come.
  void guess(const Address& peer, Search& search, Time now);
  bool may_guess(const Address& peer, MachineNotes::Turn turn, std::uint64_t subject, Duration gap,
                 const Search& search, Time now);
  bool try_direct(const Address& peer, Search& search, Time now);
  bool try_detour(const Address& peer, Search& search, Time now);
  /// A relay that is known to run, if most seem dead.
  std::optional<Address> live_relay(const Address& peer, const Search& search, Time now);
  void challenge(const Address& peer, Search& search, const Path& path, EnvelopeSender::Step step, Time now);
  /// The pairs of adapters to try, the default path first.
  std::vector<Path> ends_to_try(const Address& peer) const;
  /// Whether there is any direct path but the default one.
  bool has_other_direct_paths(const Address& peer) const { return options_.flows > 1 || ends_to_try(peer).size() > 1; }
  Path direct_trial(const Address& peer, const Path& present, std::size_t number) const;
  void recheck(const Address& peer, Route& route, Time now);

  const Options& options_;
  Client& client_;
  PeerPaths& peers_;
  MachineNotes& notes_;
  RelayPool* relay_pool_;
  EnvelopeSender& sender_;
  Statistics& statistics_;
  Random random_;
  Time next_deadline_ = kNever;
  std::optional<Machine> most_sought_;     ///< The machine for which most of several searches were at the last `run`.
  std::ptrdiff_t searches_with_lead_ = 0;  ///< How many then had a candidate, or had moved.
  std::uint32_t pings_ = 0;  ///< How many relays all searches have pinged, to learn whether they run. It wraps.
  std::uint32_t pongs_ = 0;  ///< How many of our pings have been answered. It wraps.
  Address last_ponged_;      ///< Who answered the latest of them.
};

}  // namespace sennit::paths
