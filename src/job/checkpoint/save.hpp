// Saving is a two-phase commit, beside the version before, which stays whole until the new one is:
//
//   1. The ranks vote on the latest version, and each tells the holders of its copies their size.
//   2. Each writes its own copy and sends it, slice by slice, so that writing and sending overlap.
//   3. A barrier shows that every rank has all its copies. Each then commits.
//   4. A second barrier shows that every rank has committed. So once a save returns anywhere, any survivor knows of it.
//
// To skip what is alike, each rank writes all of its copy first in step 2. A vote on the buffers' digests then shows
// which are the same everywhere, and only the rest is sent. That leaves `Hole`s, which are filled if a copy is needed.
#pragma once

#include "job/checkpoint/procedure.hpp"

namespace sennit::checkpoint {

class Save final : public Procedure {
 public:
  /// The buffers must stay as they are until `has_snapshot`. Only the simulator, whose parts are small, sets
  /// `first_slice_bytes`.
  Save(Store& store, const Seat& seat, StartCollective start, NamedBuffers buffers,
       std::size_t first_slice_bytes = kFirstSliceBytes);

  /// Call it before the first step. It takes effect if any rank does.
  void skip_alike() { skips_alike_ = true; }
  /// Gives the threads with which a copy is then written. Without it, the caller's does all.
  void write_with(ForEach for_each) { for_each_ = std::move(for_each); }

  /// Whether the buffers have been copied. The copies then travel with no further step.
  bool has_snapshot() const { return has_snapshot_; }

 private:
  // Each further slice is twice as large, since starting one makes the caller wait for the library. See
  // journal/checkpoints.md.
  static constexpr std::size_t kFirstSliceBytes = 1 << 20;

  void take_step() override { (this->*next_step_)(); }
  void open();
  void exchange_sizes();
  void write_copy();
  void send_slices();
  void exchange_holes();
  void send_around_holes();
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
  Version* version_ = nullptr;  ///< The store's candidate.

  bool skips_alike_ = false;
  ForEach for_each_ = one_by_one;
  std::vector<std::uint64_t>
      digests_;                ///< For each buffer that all ranks have, the largest digest and inverted digest.
  std::vector<Extent> alike_;  ///< The longest runs of alike buffers in this rank's copy.
  std::vector<std::uint64_t> own_offsets_;                  ///< Where each of those begins.
  std::vector<std::vector<std::uint64_t>> owners_offsets_;  ///< The same, for each of `Seat::owners`.
};

}  // namespace sennit::checkpoint
