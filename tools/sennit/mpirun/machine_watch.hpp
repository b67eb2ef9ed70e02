// Finds the machines of an MPI job that are lost. The ranks would not: a receive from any rank waits for nobody, and
// neither do many of MPI's own calls. Nor would mpirun, whose connections are idle.
//
// So this command watches one rank of each other machine through the library, which tries all paths to it. A rank may
// only be paused, though, which must not end a job that does not need it. So its machine is lost only if its kernel is
// silent too. A machine that has never answered is not judged, since a firewall may hide it.
#pragma once

#include <map>

#include "base/file_descriptor.hpp"
#include "mpirun/roster.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::tool {

class MachineWatch {
 public:
  /// The settings must give the job's key.
  explicit MachineWatch(Settings settings) : settings_(std::move(settings)) {}
  MachineWatch(const MachineWatch&) = delete;
  ~MachineWatch();

  /// Takes an announcement, as `Roster` does.
  void take(std::string_view news);
  /// Call a few times a second. It never waits.
  void look(Roster& roster);

 private:
  struct Rank {
    std::string name;                   ///< As in "MPI rank 3 on host b".
    std::optional<Request> question{};  ///< A read that succeeds if the rank waits in MPI_Finalize.
    bool is_finalizing = false;
    bool has_left = false;  ///< Whether it has announced that it has finalized or exited.
  };
  struct Machine {
    std::map<Address, Rank> ranks;  ///< Those that have left are erased when a watch ends.
    bool is_here = false, has_ever_answered = false;
    std::optional<Request> watch;
    Address address;  ///< That of the rank that is watched.
    Peer watched{};
    Duration silence{};    ///< That of the watched rank, at the last look.
    FileDescriptor knock;  ///< A TCP connection that is being made. The kernel accepts it, or else refuses it.
    Time knocked_at{};
    bool kernel_has_answered = false;  ///< After the first quarter of that silence.
    int knocks_to_meet = 4;
  };
  struct Link {
    explicit Link(const Settings& settings) : fabric(settings) {}

    Fabric fabric;
    Domain domain{fabric};
    AddressVector peers{domain};
    CompletionQueue queue{domain};
    Endpoint endpoint{domain, peers, queue};
  };

  void open_link(const Address& towards);
  void look_at(Machine& machine, Roster& roster);
  void listen_for_kernel(Machine& machine, bool is_silence_long);
  bool are_all_finalizing();

  Settings settings_;
  std::byte answer_{};  ///< Where every question reads to.
  std::optional<Link> link_;
  bool has_given_up_ = false;
  std::map<decltype(Address::ip), Machine> machines_;
  Time next_questions_{};
  Time stuck_since_ = kNever;  ///< Since when all ranks wait in MPI_Finalize.
};

}  // namespace sennit::tool
