// Survival runs in which the features that other runs try alone all meet: hubs, detours, several adapters, devices,
// encryption, collectives large enough to be striped, and packets that are replayed in a later epoch.
//
// It draws from a random stream of its own, so the faults and the program are drawn as for any other seed.
#pragma once

#include <array>
#include <set>

#include "sim/faults/plan.hpp"

namespace sennit::sim {

inline constexpr std::uint64_t kFirstCombinedSeed = 1'000'000'000;

class CombinedPlan {
 public:
  /// Nothing for a seed below the range.
  static std::optional<CombinedPlan> draw(std::uint64_t seed);

  Topology reshape(Topology topology);
  Climate worsen(Climate climate);
  /// For the endpoint that starts at this node. The plan must outlive it.
  ProcessOptions options_for(const Topology& topology, Node node);
  bool draws_encryption() const { return encrypts_; }
  std::size_t largest_collective_bytes() const { return largest_collective_bytes_; }
  std::string describe() const { return description_; }

 private:
  /// The endpoints of one kind that have ever started, as in an address vector that has every rank.
  class Started final : public paths::Directory {
   public:
    void add(const Address& address) { addresses_.insert(address); }
    std::size_t count() const override { return addresses_.size(); }
    bool contains(const Address& address) const override { return addresses_.contains(address); }
    void for_each(const std::function<void(const Address&)>& visit) const override {
      for (const Address& address : addresses_) visit(address);
    }

   private:
    std::set<Address> addresses_;
  };

  explicit CombinedPlan(std::uint64_t seed);

  Random random_;
  std::uint32_t job_size_;  ///< As the rate contract counts it, or 0 for a job without hubs.
  bool all_are_hubs_;       ///< Otherwise only the endpoints of the first host are.
  Duration core_wait_;
  bool encrypts_;
  std::size_t packet_bytes_, largest_collective_bytes_;
  std::array<Started, 2> started_;  ///< Monitors are at even nodes, and the collectives' endpoints at odd ones.
  std::string description_;
};

}  // namespace sennit::sim
