// The thread by which a process with notice settles each checkpoint on its disk (see settlement.hpp), so that a slow
// disk holds no recovery up.
#pragma once

#include "job/recovery/settlement.hpp"

namespace sennit::recovery {

class Bequests {
 public:
  Bequests(Monitor& monitor, Heirs::Leaver leaver, const Log& log);
  ~Bequests() { stop(); }

  /// Gives up what is not done yet. The verdict is then worth nothing.
  void stop() { is_stopped_ = true; }
  /// Waits for at most so long. Returns whether the verdict is in.
  bool await(Duration longest) const;
  /// Once it is, why the disk must be kept, if it must.
  const std::optional<ReasonToKeep>& reason_to_keep() const { return reason_to_keep_; }

 private:
  void run();
  /// Greets the job until this process can know its folders. Returns why it cannot, if so.
  std::optional<std::string> learn_folders();
  std::map<std::string, int> folders();
  void settle_all_in(const checkpoint::Path& named, int copies);
  /// Calls `work`, and notes its failure to read this folder.
  void reading(const checkpoint::Path& folder, const std::function<void()>& work);
  void note(const checkpoint::Path& folder, const ReasonToKeep& reason_to_keep);

  Monitor& monitor_;
  const Heirs::Leaver leaver_;
  const Log log_;
  Heirs heirs_{monitor_, leaver_};
  std::optional<ReasonToKeep> reason_to_keep_;
  std::atomic<bool> is_stopped_ = false;
  std::packaged_task<void()> task_{[this] { run(); }};
  const std::shared_future<void> done_ = task_.get_future();
  std::jthread thread_;
};

}  // namespace sennit::recovery
