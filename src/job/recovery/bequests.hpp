// The thread by which a rank with notice passes its disk's checkpoints on (see checkpoint/disk/bequest.hpp), so that a
// slow disk holds no recovery up. An heir that has notice itself refuses them, and the next is asked.
#pragma once

#include <set>

#include "base/machine_id.hpp"
#include "job/checkpoint/disk/bequest.hpp"
#include "job/recovery/monitor.hpp"

namespace sennit::recovery {

class Bequests {
 public:
  struct Will {
    std::map<std::string, int> folders;  ///< As `Ledger::folders` gives them.
    std::set<std::uint64_t> left_out;    ///< The berths of the teams that see to their own files on this machine.
    membership::SlotSet leavers;
    membership::Member self;
    std::uint32_t slots = 0;
  };

  Bequests(Monitor& monitor, Will will, const Log& log);
  /// Gives up what is not done yet.
  ~Bequests() { is_stopped_ = true; }

  /// Waits for at most so long. Returns whether each version has reached `copies` + 1 heirs, or all that would take it.
  bool await(Duration longest) const;

 private:
  void run();
  /// Adds those of the processes that may stay, unless their machines are listed already.
  void add_heirs(std::vector<membership::Member> processes);
  /// Those that answer soon, since nothing tells of a spare that is gone.
  std::vector<membership::Member> live_spares();
  bool is_member(const Address& monitor);
  void pass_on(const checkpoint::Path& named, const checkpoint::Path& folder, int copies);
  bootstrap::Message ask(std::size_t heir, std::span<const bootstrap::Message> questions, std::size_t answer_bytes);
  /// Calls `work`, and logs its failure.
  void attempt(const checkpoint::Path& folder, const std::function<void()>& work) const;

  Monitor& monitor_;
  const Will will_;
  const Log log_;
  std::vector<Address> heirs_;  ///< Their monitors: first those of members, and then those of spares.
  std::size_t member_heirs_ = 0;
  bool has_spares_ = false;
  std::set<Address> machines_{machine_of(will_.self.monitor, will_.self.machine)};
  std::set<Address> gone_;  ///< The heirs that have notice, or have failed.
  std::atomic<bool> is_stopped_ = false;
  std::packaged_task<void()> task_{[this] { run(); }};
  const std::shared_future<void> done_ = task_.get_future();
  std::jthread thread_;
};

}  // namespace sennit::recovery
