// Makes a job the folder's one writer, before its first save. It holds no lock, which a paused process could keep.
//
// The job leaves a claim with a higher number than any before, and then looks again at what is committed. An earlier
// job commits, and then looks for a higher claim. So either this job sees that commit, and is refused since it did not
// start from it, or the other sees this claim, and calls nothing durable any more.
#pragma once

#include "job/checkpoint/disk/admission.hpp"

namespace sennit::checkpoint {

class Takeover final : public DiskSteps {
 public:
  /// Rank 0's `wall_time_ns` becomes the job's number, unless the folder has a higher one. So jobs that have shared no
  /// disk are still in the order of their starts.
  Takeover(Site site, Store& store, NamedBuffers buffers, std::uint64_t wall_time_ns);

  /// Has it refused if anybody has claimed the folder since the last survey.
  void yield_to_new_claims() { yields_ = true; }
  const Procedure& opening() const { return opening_; }
  /// Whether the refusal costs only durability, so that saves in memory may go on: a disk takes no claim, or it cannot
  /// be read and the job has a version already.
  bool spares_memory() const { return spares_memory_; }

 private:
  void look();
  void admit(std::uint64_t known_job);
  void choose_number(std::uint64_t known_job);
  void note_number();
  void claim();
  /// Agrees on each write that the ancestry must name, since its keeper may still commit it, or has done so elsewhere.
  void find_interrupted();
  void conclude();
  void refuse_for_rival();
  /// Returns whether it has refused the takeover.
  bool refuse_if_taken(const Survey& survey);

  const Store& store_;
  OpeningOnly opening_;
  Survey before_{site_}, after_{site_};
  std::optional<Admission> admission_;
  Ancestry ancestry_;
  WriteId interrupted_;
  std::uint64_t number_;
  bool yields_ = false, spares_memory_ = false;
};

}  // namespace sennit::checkpoint
