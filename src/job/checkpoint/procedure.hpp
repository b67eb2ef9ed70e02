// Saving and restoring are sequences of steps, with collectives between them. They do no I/O, read no clock and start
// no thread: a driver runs the collectives, so the simulator runs the code that ships. docs/checkpoints.md has the
// whole picture.
#pragma once

#include "job/checkpoint/placement.hpp"
#include "job/checkpoint/store.hpp"

namespace sennit::checkpoint {

/// One rank's place in one epoch.
struct Seat {
  Seat(std::uint32_t epoch_number, Rank own_rank, Placement job_placement, std::uint32_t jobs_first_size,
       std::vector<Slot> dropped_slots = {});

  Slot slot_of(Rank any) const;
  /// Whether no rank has this slot any more.
  bool lacks(Slot any) const;

  std::uint32_t epoch;
  Rank rank;
  Placement placement;
  std::uint32_t first_size;   ///< The size that the job began with. No version that it saved has more parts.
  std::vector<Slot> dropped;  ///< The slots that the job has gone on without, in ascending order.
  Slot slot;
  std::vector<Rank> holders;   ///< The other ranks that get a copy of what this one saves.
  std::vector<Rank> owners;    ///< The other ranks whose copies this one gets.
  std::size_t neighbours = 0;  ///< How many ranks this one's machine has, itself included.
};

/// The end of a refusal, which says how to give the option `may_WORD` in each language.
std::string how_to_allow(std::string_view word);

/// Starts a collective on a group of all ranks that nothing else uses, and returns at once.
using StartCollective = std::function<void(const Collective&)>;

class Procedure {
 public:
  Procedure(const Procedure&) = delete;
  virtual ~Procedure() = default;

  /// Takes the next step. Call it at first, and then whenever all the collectives that it started have succeeded, until
  /// `done`. If one fails or a step throws, the procedure is over, but it must last until the others have ended.
  void advance();
  bool done() const { return done_; }
  /// Once it is done, the error that every rank has agreed on, if any. The group can still be used after it.
  const std::optional<Error>& refusal() const { return refusal_; }
  /// Whether the refusal is that the ranks named different checkpoints. Their group then belongs to none of those.
  bool names_differ() const { return opening_.name != ~opening_.inverted_name; }
  /// After the first collective, what any rank's caller allows.
  const Allowed& allowed() const { return opening_.allowed; }

 protected:
  Procedure(Store& store, const Seat& seat, StartCollective start)
      : store_(store), seat_(seat), start_(std::move(start)) {}

  /// What each rank contributes to the first collective of a save or a restore. The result has the largest of each
  /// field.
  struct Opening {
    Vote vote{};
    Allowed allowed{};
    std::uint64_t saves = 0, restores = 0;
    std::uint64_t copies = 0, inverted_copies = 0;
    std::uint64_t name = 0, inverted_name = 0;  ///< The hash of the checkpoint's name.
    std::uint64_t name_fault = 0;               ///< A `NameFault`.
    std::uint64_t size_bytes = 0;               ///< The size in bytes of the copy that this rank is about to save.
    /// This rank's number plus one if two of its buffers have the same name or one is impossible, and otherwise 0.
    std::uint64_t has_a_bad_list = 0;
    /// How many names this rank's ledger lists, and the inverse of that count with the rank's number as its lower half.
    /// Both are 0 if the ledger has no list.
    std::uint64_t longest_list = 0, shortest_list = 0;
    std::uint64_t disk_every = 0, inverted_disk_every = 0;  ///< As in `Store`.
    /// For a save: 1 if this rank asks to skip alike buffers, and the inverse of how many buffers it has.
    std::uint64_t skips_alike = 0, inverted_buffers = 0;
  };

  void start_opening(Opening own, const NamedBuffers& buffers);
  /// Acts on the result of the opening vote. Returns false if it has refused the procedure, because the ranks' calls do
  /// not fit. Like every step, it throws `protocol_error` if the result is one that true ranks cannot give.
  bool end_opening();
  void finish() { done_ = true; }
  void refuse(Errc code, const std::string& message);

  Store& store_;
  const Seat& seat_;
  const StartCollective start_;
  Opening opening_;

 private:
  virtual void take_step() = 0;
  /// If the ledgers differed in length at the opening, adds a last step, which sends the shortest to all ranks. That
  /// tells replacements of the end of a checkpoint which they have never made.
  void share_shortest_list();
  /// Refuses the procedure unless all ranks mean one checkpoint, and hold its name.
  void check_name();

  Opening own_opening_;
  bool is_sharing_list_ = false;
  SavedNames listed_;  ///< The ledger's names as of the opening, and then the shortest list of any rank.
  bool done_ = false;
  std::optional<Error> refusal_;
};

/// The first vote of a save or a restore, and no more. Ranks whose calls do not fit are refused before any uses a disk.
class OpeningOnly final : public Procedure {
 public:
  enum class Of : bool { save, restore };

  OpeningOnly(Store& store, const Seat& seat, StartCollective start, NamedBuffers buffers, Of call)
      : Procedure(store, seat, std::move(start)), buffers_(std::move(buffers)), call_(call) {}

 private:
  void take_step() override;

  const NamedBuffers buffers_;
  const Of call_;
  bool has_voted_ = false;
};

}  // namespace sennit::checkpoint
