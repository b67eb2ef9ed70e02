// Speaks for the endpoints of this machine that are gone. Only a process's own machine can know that it has exited.
//
// Endpoints enter themselves in the machine's `EndpointTable`. A witness sweeps the table when a process ends, and a
// few times a second. It takes over each port that it finds vacant. It sends a signed notice to the endpoint's latest
// peers, and from then on answers any packet that arrives there with the same. So nobody needs to know where a witness
// is, and none is sent a packet while all is well.
//
// Last words have no term, since nobody can know how long those who need them are cut off. They stay until their room
// is needed, in the table or among the witness's descriptors.
//
// Another socket may get the port first. If the endpoint has left last words, the end of its process is then the proof.
// The latest peers of all such endpoints of the machine are then told, but nobody can answer the others.
//
// Under `sennit run` the launcher is the witness for all who share its table. Otherwise every process is one, on a
// thread of its own, and they take turns. Nobody holds a role and nobody waits for anybody, so a pause only delays a
// notice.
//
// Invariant: a notice is signed only after the kernel has shown the address vacant at a time when its entry had been
// read already, or has shown that its process has ended. An entry is made after its address is bound. So the
// incarnation that a notice names is gone for the rest of its epoch.
#pragma once

#include <atomic>
#include <deque>
#include <string>
#include <thread>

#include "base/random.hpp"
#include "base/rate_limit.hpp"
#include "fabric/witness/endpoint_table.hpp"
#include "fabric/witness/exit_watch.hpp"
#include "providers/udp/vacant_port.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::fabric {

class Witness {
 public:
  /// The environment variable in which a launcher that acts as the witness puts `name_for` its table.
  static constexpr const char* kLauncherVariable = "SENNIT_JOB_WITNESS";
  static std::string name_for(EndpointTable& table);
  /// The time between two of a witness's sweeps of the table. See journal/crashes.md.
  static constexpr Duration kPeriod = std::chrono::milliseconds(200);
  /// How often the notice of an exit is sent to the endpoint's latest peers, in case one is lost.
  static constexpr int kAnnouncements = 2;

  /// Whether to send this answer from a fresh port. Half of all notices are, since the one flow from the vacant port to
  /// the asker may be broken. A notice is known by its signature, and not by its source.
  static bool takes_another_flow(const wire::WitnessReply& reply, Random& random) {
    return wire::is_about_exit(reply.packet) && random.chance(0.5);
  }

  /// Starts the witness's thread. The table must outlive it. Throws `Error`.
  Witness(EndpointTable& table, const Secret& job_key, const PortRange& ports = {});
  /// Stops the thread, after making any sweep that has been asked for and sending its notices.
  ~Witness();

  /// Makes the witness sweep at once, because an endpoint seems to have just gone.
  void sweep_now();

 private:
  struct StandIn {
    EndpointTable::Entry entry;
    udp::VacantPort port;
    Time since;
    /// How often the exit has been announced to the latest peers. It is 0 until an arrival has shown that the address
    /// is vacant.
    int announcements = 0;
    std::size_t unsent_bytes = 0;  ///< The port's `unsent_bytes` when it was last looked at.
  };

  void run();
  void sweep(Time now);
  void drop_a_stand_in(Time now);
  void tend_stand_ins(Time now);
  void serve_until(Time deadline);
  void serve(StandIn& stand_in);
  /// Whether too many earlier answers have yet to leave the machine for this stand-in to give another.
  bool answers_pile_up(StandIn& stand_in);
  void announce(StandIn& stand_in);
  void announce_without_port(const EndpointTable::Entry& entry);
  /// The notice of this endpoint's exit, or nothing if its entry is no longer in the table.
  std::optional<wire::ExitNotice> notice_of(const EndpointTable::Entry& entry) const;

  EndpointTable& table_;
  const Secret key_;
  const PortRange ports_;
  Random random_{unguessable_number()};
  const std::size_t most_stand_ins_;
  std::deque<StandIn> stand_ins_;  ///< The vacant addresses at which this witness answers, the oldest first.
  /// Limits the rate of answers to packets at vacant addresses. It lets every process of a large job ask within a
  /// second.
  RateLimit answers_{std::chrono::microseconds(20), 1024};

  ExitWatch exits_;
  FileDescriptor wake_;
  std::atomic<bool> sweep_wanted_ = false, stopping_ = false;
  std::jthread thread_;
};

}  // namespace sennit::fabric
