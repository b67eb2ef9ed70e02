// What a rank leaves for the process that restarts it: which job it was in, and where that can be found. With it, a
// restart needs no name server, bootstrap server or contact point, and cannot take another job for its own.
//
// `sennit run` keeps the records of its ranks, a page for each, in a file in memory that they inherit. If a program in
// between has closed it, the rank opens the launcher's through /proc. One that cannot, or that has another launcher,
// does without.
#pragma once

#include <string>

#include "base/file_descriptor.hpp"
#include "job/bootstrap/messages.hpp"
#include "job/membership/saved_names.hpp"

namespace sennit::bootstrap {

class RankRecord {
 public:
  struct Contents {
    Address root;
    Ip own_ip{};
    Rejoined referral;  ///< It has members only in a job that survives failures.
    /// In any other job: the process that wrote this, and the names of its saved checkpoints.
    std::uint64_t incarnation = 0;
    membership::SavedNames checkpoints{};
  };

  /// Where a rank of a job with spares or teams stands. It is `unknown` until the process has joined.
  enum class Standing : std::uint8_t { unknown, halted, spare, running };

  /// For a launcher: makes the file, which the programs that it starts inherit. Throws `Error`.
  static FileDescriptor make_file();
  /// The text that leads the launcher's rank with this index to its record.
  static std::string location(const FileDescriptor& file, int index);

  explicit RankRecord(const std::string& location);

  std::optional<Contents> read() const;
  /// A process that is killed has written all or nothing.
  void write(const Contents& contents);
  /// Notes that the bootstrap server has admitted this rank, which may be long before its job starts.
  void note_admission();
  bool was_admitted() const;
  /// Notes that the rank's job is over, so that no restart could join it. It `is_suspended` as in `membership::Ending`.
  void note_end(bool is_suspended = false);
  bool has_ended() const;
  bool is_suspended() const;
  /// Notes that the job is over with all its work done.
  void note_finish();
  bool has_finished() const;
  /// Notes how many ranks the job cannot do without: all that it has, in all teams, while a member waits without end
  /// for replacements and once it has finished. At other times, and for a spare, that is 0.
  void note_needed_ranks(std::uint32_t count);
  std::uint32_t needed_ranks() const;
  /// Notes that the rank is leaving its job without having heard of a failure, so that others may fail because of it.
  void note_leaving();
  bool is_leaving() const;
  /// Notes whether the program has been told of another rank's failure, so that its own may be a consequence.
  void note_told(bool was_told);
  bool was_told() const;
  void note(Standing standing);
  Standing standing() const;
  /// Unless it is 0, the rank changes it every `kRepeatPeriod`, which shows that its standing is still true.
  void note_pulse(std::uint8_t pulse);
  std::uint8_t pulse() const;
  /// For a launcher: forgets what was true only of the process that has ended.
  void forget_process();

 private:
  void write_byte(off_t at, std::uint8_t value);
  std::uint8_t read_byte(off_t at) const;

  FileDescriptor file_;
  off_t offset_ = 0;
};

}  // namespace sennit::bootstrap
