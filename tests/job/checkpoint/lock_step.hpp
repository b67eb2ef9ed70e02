// Runs one save or restore on several ranks, with collectives that are plain copies, and lets a liar alter what
// arrives.
#pragma once

#include <algorithm>
#include <cstring>

#include "job/checkpoint/procedure.hpp"

namespace sennit::test {

/// The ledger of a process that is told these names as it joins. By default it is told nothing.
inline std::shared_ptr<checkpoint::Ledger> newcomer(const checkpoint::SavedNames& told = {}) {
  auto ledger = std::make_shared<checkpoint::Ledger>();
  ledger->learn(told);
  return ledger;
}

class LockStep {
 public:
  /// Is given each result of a collective, before the rank sees it.
  using Liar = std::function<void(checkpoint::Rank, Bytes)>;

  explicit LockStep(std::size_t ranks) : calls_(ranks) {}

  checkpoint::StartCollective starter(checkpoint::Rank rank) {
    return [this, rank](const Collective& call) {
      calls_[rank].push_back({call.kind,
                              call.in,
                              call.out,
                              {call.counts.begin(), call.counts.end()},
                              {call.sends.begin(), call.sends.end()},
                              {call.receives.begin(), call.receives.end()}});
    };
  }

  /// Returns false if the ranks' calls do not fit together, which fails a real collective. Exceptions pass.
  bool run(const std::vector<std::unique_ptr<checkpoint::Procedure>>& procedures, const Liar& liar) {
    while (!std::ranges::all_of(procedures, &checkpoint::Procedure::done)) {
      if (!step(procedures, liar)) return false;
    }
    return true;
  }

  /// Advances every rank once, and carries out the collectives that they start.
  bool step(const std::vector<std::unique_ptr<checkpoint::Procedure>>& procedures, const Liar& liar) {
    if (std::ranges::any_of(procedures, &checkpoint::Procedure::done)) return false;
    for (auto& calls : calls_) calls.clear();
    for (const auto& procedure : procedures) procedure->advance();
    if (!std::ranges::all_of(calls_, [&](const auto& calls) { return calls.size() == calls_[0].size(); })) return false;
    for (std::size_t index = 0; index < calls_[0].size(); ++index) {
      if (!carry_out(index, liar)) return false;
    }
    return true;
  }

  static void keep_larger(Bytes result, ConstBytes other, std::size_t width) {
    for (std::size_t at = 0; at < result.size(); at += width) {
      std::uint64_t ours = 0, theirs = 0;
      std::memcpy(&ours, &result[at], width);
      std::memcpy(&theirs, &other[at], width);
      if (theirs > ours) std::memcpy(&result[at], &theirs, width);
    }
  }

 private:
  using Kind = Collective::Kind;
  struct Call {
    Kind kind;
    ConstValues in;
    Values out;
    std::vector<std::size_t> counts;
    std::vector<Outgoing> sends;
    std::vector<Incoming> receives;
  };

  bool carry_out(std::size_t index, const Liar& liar) {
    const Call& first = calls_[0][index];
    std::vector<std::byte> result;
    for (const auto& calls : calls_) {
      const Call& call = calls[index];
      if (call.kind != first.kind || call.counts != first.counts || call.out.count != first.out.count) return false;
      const ConstBytes in(static_cast<const std::byte*>(call.in.data), call.in.count * call.in.element.size_bytes);
      if (call.kind == Kind::all_reduce && !result.empty()) {
        keep_larger(result, in, call.in.element.size_bytes);
      } else {
        result.insert(result.end(), in.begin(), in.end());
      }
    }
    for (checkpoint::Rank rank = 0; rank < calls_.size(); ++rank) {
      const Call& call = calls_[rank][index];
      const Bytes out(static_cast<std::byte*>(call.out.data), call.out.count * call.out.element.size_bytes);
      if (!deliver(result, out, rank, liar)) return false;
      for (const Incoming& receive : call.receives) {
        std::vector<Outgoing>& sends = calls_.at(receive.from)[index].sends;
        const auto send = std::ranges::find(sends, static_cast<int>(rank), &Outgoing::to);
        if (send == sends.end() || !deliver(send->bytes, receive.bytes, rank, liar)) return false;
        sends.erase(send);
      }
    }
    return std::ranges::all_of(calls_, [&](const auto& calls) { return calls[index].sends.empty(); });
  }

  static bool deliver(ConstBytes from, Bytes to, checkpoint::Rank rank, const Liar& liar) {
    if (from.size() != to.size()) return false;
    std::ranges::copy(from, to.begin());
    if (!to.empty()) liar(rank, to);
    return true;
  }

  std::vector<std::vector<Call>> calls_;  ///< For each rank, the collectives that its present step has started.
};

}  // namespace sennit::test
