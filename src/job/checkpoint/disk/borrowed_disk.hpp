// The latest version may lie on a machine that has no rank of the team, but a spare or a rank of another team. Such a
// process *lends* its disk: it lists and reads checkpoints' files for the team, under the path that the asker names.
// It also keeps the mark of one durable version of each epoch, so no later job takes what it has for the latest.
#pragma once

#include <future>
#include <map>

#include "base/machine_id.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "job/checkpoint/disk/folder.hpp"
#include "sennit/time.hpp"

namespace sennit::checkpoint {

struct Lender {
  Address monitor;
  std::uint16_t is_member = 0;  ///< Whether it was one when it was found.
  MachineId machine = 0;
};

class LenderLine {
 public:
  virtual ~LenderLine() = default;
  /// Returns `answer_from_disk(question)` as of the lender's machine, or nothing if the job has lost that. It may turn
  /// to another lender there.
  virtual std::optional<bootstrap::Message> ask(Lender& lender, ConstBytes question, std::size_t most_bytes,
                                                const OnWait& on_wait) = 0;
};

/// A rank's way to the lenders. Calls that wait call `on_wait` meanwhile, which throws if the epoch is over.
class Lenders : public LenderLine {
 public:
  struct Found {
    std::vector<Lender> lenders;  ///< One for each of the job's machines that has no rank of this team.
    /// How many machines the job may lack: those that it has lost, and one for each spare that has not come.
    std::uint64_t absent = 0;
  };

  using Told = std::map<Address, std::shared_future<bootstrap::TransferResult>>;

  /// Throws `revoked` if the epoch is over.
  virtual void check_epoch() = 0;
  /// `needs_absent` says that the disks which the job has are known not to suffice.
  virtual Found find(bool needs_absent, const OnWait& on_wait) = 0;
  /// Puts the question to the lenders that no earlier one has reached, and waits until each that is new in `told` has
  /// answered or is overdue. Any thread may call it.
  virtual void tell(ConstBytes question, Told& told) = 0;
};

inline constexpr std::size_t kMostQuestionBytes = 16 << 10;

/// Whether this is the folder of a checkpoint, of any team, in the one that the user has named.
bool is_checkpoint_below(const Path& named, const Path& folder);
/// What a path within the folder `from` is within the folder `to`.
Path moved(const Path& path, const Path& from, const Path& to);

/// What `work` returns, followed by the `errno` of its failure, or 0. `take_failure` removes that again.
bootstrap::Message answer_with(const std::function<bootstrap::Message()>& work);
int take_failure(bootstrap::Message& answer);
/// What a lender does. It changes only empty files, and reveals only names and files that belong to checkpoints.
bootstrap::Message answer_from_disk(ConstBytes question);
/// The named folder in such a question, or else an empty path.
Path named_in_loan(ConstBytes question);
/// The question that has a lender mark this write, which must be committed.
bootstrap::Message request_to_mark(const Path& named, const Folder& folder, const WriteId& id,
                                   const Ancestry& ancestry);

/// The disk of a machine that the job has lost seems empty, and `is_lost`.
class BorrowedDisk final : public ReadableFiles {
 public:
  /// `named` is as in `KernelFileSystem`. The references must outlast this.
  BorrowedDisk(LenderLine& lenders, const Lender& lender, const Path& named, const OnWait& on_wait)
      : lenders_(lenders), lender_(lender), named_(named), on_wait_(on_wait) {}

  std::vector<std::string> list(const Path& folder) override;
  std::unique_ptr<OpenFile> open(const Path& path) override;
  /// Makes an empty file and its folders, and syncs them: an entry of a checkpoint, or a name with a format in the
  /// named folder. It does nothing if the disk `is_lost`.
  void leave(const Path& file);
  /// For a lender that has another path for the named folder. Calls still take paths below `named`.
  void look_under(Path there) { there_ = std::move(there); }
  const Address& address() const { return lender_.monitor; }
  bool is_lost() const { return is_lost_; }

  struct Question {
    enum class Kind : std::uint64_t { names, size, bytes, mark, empty_file } kind;
    std::uint64_t size_bytes;  ///< The most that the answer may have.
    std::uint64_t offset = 0;  ///< For a mark, how many of its ancestors end the question.
  };

 private:
  class File;

  /// Returns nothing if the file or the machine is gone.
  std::optional<bootstrap::Message> ask(const Question& question, const Path& path);

  LenderLine& lenders_;
  Lender lender_;
  const Path& named_;
  const OnWait& on_wait_;
  Path there_;
  bool is_lost_ = false;
};

struct Loans {
  std::vector<BorrowedDisk> disks;
  std::uint64_t absent = 0;  ///< As in `Lenders::Found`. Only rank 0 knows it.
};

}  // namespace sennit::checkpoint
