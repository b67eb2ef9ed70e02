// Decides which ranks have failed, for an MPI that lets its program go on without them (ULFM).
//
// ULFM assumes that a rank which is called failed has stopped for good. Silence does not prove that: the ranks of a
// machine that is cut off see all the others fall silent, and both sides would finish the job. So:
//
// - Each rank keeps a receive posted for every other, which makes the library watch that peer. It also takes the peer's
//   verdict while this rank computes. A message that had no receive would be dropped if its sender crashed.
// - A peer whose exit is proved has failed at once, and no longer counts towards a majority.
// - A silent peer is only suspected. This rank then calls the roll, and declares its suspects failed once more than
//   half of the ranks have answered, itself included. Half is enough with the lowest rank among them. If too few are
//   left to answer, this rank exits. Two groups that cannot reach each other therefore never both go on.
// - The verdict is sent to the others, since they may still hear the suspect. Each rank refuses a failed rank's packets
//   for good, and a rank that finds itself refused exits.
// - Ranks that have gone on without this one may have exited since, and can then refuse nothing. So a rank is *in
//   doubt* if it was paused for most of the peer timeout, if a peer has given it up, or if it learns of an exit while
//   any peer has been silent for that long. It calls the roll before it lets the MPI do anything more, and until that
//   is answered a peer that has exited still counts against it.
#pragma once

#include <deque>
#include <vector>

#include "bindings/libfabric/mpi/pause_watch.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::plugin {

/// Not thread-safe. It uses the endpoint's tagged messages, so the MPI must use none.
class FailureDetector {
 public:
  FailureDetector(sennit::Endpoint& endpoint, sennit::AddressVector& peers, Duration peer_timeout)
      : endpoint_(endpoint), peers_(peers), safe_silence_(peer_timeout / 4 * 3), pauses_(safe_silence_) {}
  FailureDetector(const FailureDetector&) = delete;
  FailureDetector& operator=(const FailureDetector&) = delete;
  ~FailureDetector();

  /// Call for each entry of the address vector, in their order. Again for the same entry does nothing.
  void watch(Peer peer);
  /// Takes in that an operation has ended with a failure of its peer.
  void note_failure(Peer peer, Errc cause);
  /// Does what is due, and returns the peers that have been declared failed since the last call. `exited` are
  /// those that the MPI knows to be gone: its launcher sees an exit of which the network shows only silence.
  /// While this rank is in doubt it waits, since the MPI would go on past those exits by itself.
  std::vector<Peer> poll(const std::vector<Peer>& exited);
  bool has_failed(Peer peer) const;
  std::optional<int> rank_of(Peer peer) const;

 private:
  enum class State : std::uint8_t { self, alive, suspected, written_off, exited };

  struct Member {
    Address address;
    State state = State::alive;
    Errc cause = Errc::ok;  ///< Why it is no longer `alive`.
    Address verdict{};      ///< The buffer of its watch: the address of a rank that it has declared failed.
    std::optional<Request> roll_call{};  ///< The empty read that it was sent, in the present roll call.
  };

  bool is_in_doubt();
  void begin_doubt();
  /// Whether the member may have had time to give this rank up.
  bool is_out_of_touch(std::size_t index);
  /// Whether the other ranks that have not failed may go on without this one.
  bool can_be_outvoted() const;
  void make_suspect(std::size_t index, Errc cause);
  void note_exit(Peer peer, Errc cause);
  void listen_to(std::size_t index);
  void read_watches();
  void call_roll();
  void end_roll_call();
  void declare_failed(std::size_t index, State state);
  /// Whether the members that are marked here may go on without the rest.
  bool is_majority(const std::vector<bool>& marked) const;

  sennit::Endpoint& endpoint_;
  sennit::AddressVector& peers_;
  std::deque<Member> members_;    ///< By peer number.
  std::vector<Request> watches_;  ///< By peer number.
  std::vector<Peer> newly_failed_;
  const Duration safe_silence_;  ///< No peer can have given this rank up for a silence of up to this.
  PauseWatch pauses_;
  bool has_suspects_ = false, is_in_doubt_ = false;
};

/// Whether the failure may come of a fault, and not only of ranks that were set up differently.
bool is_survivable(Errc cause);

}  // namespace sennit::plugin
