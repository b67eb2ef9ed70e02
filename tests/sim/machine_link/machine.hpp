// A simulated machine whose processes share one failure detector, with either design of who speaks for them.
#pragma once

#include <deque>
#include <map>

#include "sim/machine_link/remote_machine.hpp"
#include "sim/world/world.hpp"

namespace sennit::sim::machine_link {

enum class Speaker : std::uint8_t {
  /// A process of its own, at the machine's last node, with the only socket. A rank replaces one that has died or
  /// stopped, and hands it the same socket.
  agent,
  /// Every rank has a socket, and answers what arrives there. The holder of a lease sends what is due, and any rank
  /// takes over a lease that has not been renewed. Any rank that is awake repeats an unanswered heartbeat.
  lease,
};

struct MachineOptions {
  Speaker speaker;
  Timing timing;
  Duration core_wait;  ///< The longest that a woken thread waits for a core.
};

class Machine {
 public:
  Machine(World& world, std::uint32_t host, const MachineOptions& options);

  void watch(std::uint32_t host);
  const RemoteMachine& view_of(std::uint32_t host) const { return links_.at(host).remote; }

  std::uint32_t ranks() const { return processes_.size() - (options_.speaker == Speaker::agent ? 1 : 0); }
  /// The agent, or the rank that holds the lease.
  std::uint32_t speaker() const { return speaker_; }
  Node node_of(std::uint32_t process) const { return first_node_ + process; }
  std::uint64_t wakes() const { return wakes_; }

  void pause(std::uint32_t process, Time until);
  void kill(std::uint32_t process);

 private:
  /// The thread of one process that serves the link.
  struct Process final : Event, Listener {
    Process(Machine& owner, std::uint32_t number) : machine(owner), index(number) {}
    void fire() override { machine.run(*this); }
    bool offer(Packet& packet) override { return machine.deliver(*this, packet); }

    Machine& machine;
    std::uint32_t index;
    bool has_exited = false;
    bool is_woken = false;  ///< It waits only for a core.
    Time paused_until{};
    Time last_ran = machine.world_.now();
    std::vector<Packet*> socket;
  };
  struct Link {
    RemoteMachine remote;
    Node last_source;  ///< Where the newest heartbeat came from.
  };

  bool deliver(Process& process, Packet& packet);
  void wake(Process& process);
  void run(Process& process);
  void read_socket(Process& process);
  void replace_speaker(const Process& rank);
  void send_due(const Process& process);
  void send(const Process& from, Link& link, Node to, bool wants_answer);
  std::uint8_t stall_of(const Process& process) const;

  World& world_;
  MachineOptions options_;
  Node first_node_;
  std::deque<Process> processes_;
  std::map<std::uint32_t, Link> links_;  ///< By host.
  std::uint32_t speaker_ = 0;
  Time speaker_ran_;  ///< When the speaker last renewed its lease.
  Time last_exit_{};
  std::uint64_t wakes_ = 0;
};

}  // namespace sennit::sim::machine_link
