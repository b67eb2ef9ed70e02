// Collectives that are plain copies, in which each rank goes as far ahead of the others as it could in a real job.
#pragma once

#include <algorithm>
#include <map>

#include "job/checkpoint/lock_step.hpp"

namespace sennit::test {

class LooseStep {
 public:
  using Rank = checkpoint::Rank;

  explicit LooseStep(std::size_t ranks) : calls_(ranks), ended_(ranks) {}

  checkpoint::StartCollective starter(Rank rank) {
    return [this, rank](const Collective& collective) {
      Call& call = calls_[rank].emplace_back(collective.kind, collective.out);
      const auto* in = static_cast<const std::byte*>(collective.in.data);
      call.in.assign(in, in + collective.in.count * collective.in.element.size_bytes);
      for (const Outgoing& send : collective.sends)
        call.sends.emplace(send.to, Data(send.bytes.begin(), send.bytes.end()));
      call.receives.assign(collective.receives.begin(), collective.receives.end());
    };
  }

  /// Ends the collectives that the rank has started. Returns false if it must wait for another rank.
  bool try_to_end(Rank rank) {
    for (std::size_t& index = ended_[rank]; index < calls_[rank].size(); ++index) {
      const Call& call = calls_[rank][index];
      if (!(call.kind == Kind::exchange ? receive(rank, index) : combine(call, index))) return false;
    }
    return true;
  }

 private:
  using Kind = Collective::Kind;
  using Data = std::vector<std::byte>;
  struct Call {
    Kind kind;
    Values out;
    Data in{};
    std::multimap<Rank, Data> sends{};
    std::vector<Incoming> receives{};
  };

  static void deliver(ConstBytes from, Bytes to) {
    if (from.size() != to.size()) throw std::logic_error("the calls do not fit");
    std::ranges::copy(from, to.begin());
  }

  bool receive(Rank rank, std::size_t index) {
    const std::vector<Incoming>& receives = calls_[rank][index].receives;
    if (std::ranges::any_of(receives, [&](const Incoming& each) { return calls_[each.from].size() <= index; }))
      return false;
    for (const Incoming& each : receives) {
      auto& sends = calls_[each.from][index].sends;
      if (!sends.contains(rank)) throw std::logic_error("the calls do not fit");
      deliver(sends.extract(sends.lower_bound(rank)).mapped(), each.bytes);
    }
    return true;
  }

  bool combine(const Call& call, std::size_t index) {
    if (std::ranges::any_of(calls_, [&](const auto& calls) { return calls.size() <= index; })) return false;
    const std::size_t width = call.out.element.size_bytes;
    Data result;
    for (const auto& calls : calls_) {
      const Data& in = calls[index].in;
      if (calls[index].kind != call.kind) throw std::logic_error("the calls do not fit");
      if (call.kind == Kind::all_reduce && !result.empty()) {
        LockStep::keep_larger(result, in, width);
      } else {
        result.insert(result.end(), in.begin(), in.end());
      }
    }
    deliver(result, {static_cast<std::byte*>(call.out.data), call.out.count * width});
    return true;
  }

  std::vector<std::vector<Call>> calls_;  ///< For each rank, all the collectives that it has started.
  std::vector<std::size_t> ended_;        ///< For each rank, how many of those have ended.
};

}  // namespace sennit::test
