// Saving is a two-phase commit, beside the version before, which stays whole until the new one is:
//
//   1. The ranks vote on the latest version, and each tells the holders of its copies their size.
//   2. Each writes its own copy and sends it, slice by slice, so that writing and sending overlap.
//   3. A barrier shows that every rank has all its copies. Each then commits.
//   4. A second barrier shows that every rank has committed. So once a save returns anywhere, any survivor knows of it.
#pragma once

#include "job/checkpoint/procedure.hpp"

namespace sennit::checkpoint {

class Save final : public Procedure {
 public:
  /// The buffers must stay as they are until `has_snapshot`. Only the simulator, whose parts are small, sets
  /// `first_slice_bytes`.
  Save(Store& store, const Seat& seat, StartCollective start, NamedBuffers buffers,
       std::size_t first_slice_bytes = kFirstSliceBytes);

  /// Whether the buffers have been copied. The copies then travel with no further step.
  bool has_snapshot() const { return has_snapshot_; }

 private:
  // Each further slice is twice as large, since starting one makes the caller wait for the library. See
  // journal/checkpoints.md.
  static constexpr std::size_t kFirstSliceBytes = 1 << 20;

  void take_step() override { (this->*next_step_)(); }
  void open();
  void exchange_sizes();
  void send_copies();
  void prepare();
  void commit();

  void (Save::*next_step_)() = &Save::open;
  const NamedBuffers buffers_;
  CopyWriter writer_;
  const std::size_t first_slice_bytes_;
  const std::uint64_t size_bytes_ = writer_.size_bytes();
  /// The size in bytes of each copy that this rank will be sent, in the order of `Seat::owners`.
  std::vector<std::uint64_t> owners_sizes_;
  bool has_snapshot_ = false;
};

}  // namespace sennit::checkpoint
