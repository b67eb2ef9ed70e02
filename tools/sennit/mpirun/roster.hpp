// The account of each rank's end, from which `sennit mpirun` knows whether the job is over and whether it has finished.
// Launchers cannot be trusted with either: they wait for a lost machine, and Open MPI 5's exits with 0 after it has
// lost a daemon, or under ULFM all ranks.
//
// The news comes in these forms. A RANK is the address of the process's first endpoint.
//
//     opened                              a client other than MPI uses the plug-in
//     joined RANK ADDRESS ULFM WRAPPER    MPI has opened an endpoint; ULFM is 0 or 1
//     needed RANK SECONDS INTERFACE NAME  without ULFM: its peer timeout and its adapters or "-", for `MachineWatch`
//     ended RANK                          the rank has lost a message, and exits
//     outage RANK                         its program has been told of a silent peer
//     failed ADDRESS TEXT                 under ULFM, a rank has declared this one failed
//     aborted RANK STATUS                 under ULFM, the rank has asked the launcher to kill all
//     watched RANK                        its witness will outlive it and its script
//     leaving RANK FINALIZED STATUS       it has finalized or called `exit`; without that call the status is -1
//     alive RANK                          each second, from when a watched rank has no endpoint until it is over
//     exited RANK FINALIZED STATUS        the process is gone
//     over RANK                           so is the script that started it, if it is watched
//     returned WRAPPER STATUS             under ULFM, the status of the program or script that the launcher started
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "sennit/time.hpp"

namespace sennit::tool {

class Roster {
 public:
  /// `ends_at_crash`: whether the launcher ends all ranks when one has crashed.
  Roster(bool ends_at_crash, Duration peer_timeout) : ends_at_crash_(ends_at_crash), peer_timeout_(peer_timeout) {}

  void take(std::string_view news);
  /// So much time has passed in which nothing has held the news up.
  void pass(Duration time);
  /// The launcher has said that it ends the job for want of a daemon.
  void note_lost_daemon() { has_lost_daemon_ = true; }
  /// The rank is known to have closed its endpoint, though it may not have been heard to say so.
  void note_closed(const std::string& name);
  /// The job cannot finish, for this reason. Ranks that have been told of the outage may still save their work.
  void note_lost_machine(std::string_view reason);

  /// Whether a rank uses Sennit. One is enough, since MPI ends a job whose ranks choose different transports.
  bool uses_sennit() const { return uses_sennit_; }
  /// Whether something has failed, and no work is left for which the launcher should wait.
  bool is_over() const;
  /// The job's status. `launchers` is that of the launcher, or 0 if it had to be stopped.
  int status(int launchers) const;

 private:
  struct Rank {
    std::string wrapper;
    bool has_ulfm = false;
    bool ends_job = false, saw_outage = false, is_declared_failed = false;
    bool is_watched = false, has_exited = false, is_said_over = false;
    bool has_finalized = false;
    int exit_status = -1;
    std::optional<Duration> alive_at;

    bool has_crashed() const { return has_exited && !has_finalized && exit_status != 0; }
    bool has_failed() const { return is_declared_failed || has_crashed(); }
  };

  bool is_long_ago(std::optional<Duration> time) const;
  bool is_over(const Rank& rank) const;
  bool is_fatal(const Rank& rank) const;
  int status_of_survivor(const Rank& rank) const;

  bool ends_at_crash_;
  Duration peer_timeout_;
  Duration now_{};
  std::optional<Duration> abandoned_at_;  ///< When the first rank that had seen an outage was over.
  bool uses_sennit_ = false, has_lost_daemon_ = false, has_lost_machine_ = false;
  std::optional<int> abort_status_;
  std::map<std::string, Rank> ranks_;
  std::map<std::string, std::string> owners_;  ///< The rank of each endpoint's address.
  std::map<std::string, int> returned_;        ///< The status that each wrapper has reported.
};

}  // namespace sennit::tool
