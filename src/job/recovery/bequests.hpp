// The thread by which a rank with notice passes its disk's checkpoints on (see checkpoint/disk/bequest.hpp), so that a
// slow disk holds no recovery up. An heir that has notice itself refuses them, and the next is asked. So it is
// beside one that is slow. An heir that stalls counts as one of the `copies` that may fail, once another has the files.
#pragma once

#include <deque>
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
    Duration peer_timeout{};
  };

  Bequests(Monitor& monitor, Will will, const Log& log);
  /// Gives up what is not done yet.
  ~Bequests() { is_stopped_ = true; }

  /// Waits for at most so long. Returns whether each version has reached `copies` + 1 heirs, or all that would take it.
  bool await(Duration longest) const;
  /// Once that is so, this throws if a version has reached no heir although one stays.
  void check() const;

 private:
  struct Heir {
    Address monitor;
    bool is_member;
    bool is_gone = false;  ///< Whether it has notice, or has failed.
    bool has_stalled = false;
  };
  /// One version on its way to one heir, by a thread of its own.
  struct Transfer {
    explicit Transfer(Heir& its_heir) : heir(its_heir) {}
    ~Transfer() { is_given_up = true; }
    bool is_unanswered_for(Duration period) const { return asked.load() <= now() - period; }

    Heir& heir;
    std::atomic<Time> asked = kNever;  ///< Since when it has been waiting for an answer.
    std::atomic<bool> is_given_up = false;
    std::future<checkpoint::Bequest> result;
    std::jthread thread;
  };
  struct Call {
    membership::Member spare;
    std::future<bootstrap::TransferResult> answer;
  };

  void run();
  /// Adds those of the processes that may stay, unless their machines are listed already.
  void add_heirs(std::vector<membership::Member> processes);
  /// Asks each for a sign of life, since nothing tells of a spare that is gone, and waits for those that answer soon.
  void call_spares();
  /// The spares that have answered since this last looked.
  std::vector<membership::Member> take_answers();
  bool is_member(const Address& monitor);
  void pass_on(const checkpoint::Path& named, const checkpoint::Path& folder, int copies);
  /// The heir with this index, or null if no more are known yet.
  Heir* heir_at(std::size_t index);
  void start(Transfer& transfer, const checkpoint::Path& named, const checkpoint::Path& folder, bool may_cramp);
  bootstrap::Message ask(Transfer& transfer, std::span<const bootstrap::Message> questions, std::size_t answer_bytes);
  /// Calls `work`. Returns the `errno` of its failure, which it logs, or else 0.
  int attempt(const checkpoint::Path& folder, const std::function<void()>& work) const;

  Monitor& monitor_;
  const Will will_;
  const Log log_;
  std::deque<Heir> heirs_;  ///< First members, and then spares.
  bool has_spares_ = false;
  std::list<Call> calls_;  ///< To the spares that are still silent.
  Time called_{};
  std::set<Address> machines_{machine_of(will_.self.monitor, will_.self.machine)};
  std::optional<Error> failure_;
  std::atomic<bool> is_stopped_ = false;
  std::packaged_task<void()> task_{[this] { run(); }};
  const std::shared_future<void> done_ = task_.get_future();
  std::jthread thread_;
};

}  // namespace sennit::recovery
