#include "bindings/libfabric/open_mpi/forwarders.hpp"

#include <algorithm>
#include <bit>

namespace sennit::plugin::open_mpi {
namespace {

// What things cost, as the bytes that could be moved meanwhile. See journal/mpi-all-to-all.md.
constexpr std::size_t kRemoteMessage = 32 << 10, kLocalMessage = 4 << 10;
constexpr std::size_t kRound = kRemoteMessage * 3 / 2;  // A message, and the wait for another.

}  // namespace

Forwarders::Forwarders(Machines machines)
    : ranks_(machines.rank_count), seat_(machines.seat), machines_(std::move(machines.ranks)) {
  std::ranges::rotate(machines_, machines_.begin() + static_cast<std::ptrdiff_t>(machines.own));

  served_.resize(neighbours().size());
  fewest_seats_ = most_seats_ = neighbours().size();
  for (const Ranks& machine : machines_) {
    for (std::size_t seat = 0; seat < machine.size(); ++seat) served_[seat % served_.size()].push_back(machine[seat]);
    fewest_seats_ = std::min(fewest_seats_, machine.size());
    most_seats_ = std::max(most_seats_, machine.size());
  }
  for (const Ranks& machine : machines_) most_remote_sends_ += (machine.size() - 1) / fewest_seats_ + 1;
  --most_remote_sends_;
}

bool Forwarders::pay_for(std::size_t block_bytes) const {
  const std::size_t bytes = ranks_ * block_bytes;
  const std::size_t staged = most_remote_sends_ * kRemoteMessage + most_seats_ * kLocalMessage + bytes * 5 / 2;
  const std::size_t direct = (ranks_ - fewest_seats_) * kRemoteMessage + fewest_seats_ * kLocalMessage + bytes;
  const std::size_t by_bruck = std::bit_width(ranks_ - 1) * (kRound + bytes / 2) + bytes;
  return staged < std::min(direct, by_bruck);
}

}  // namespace sennit::plugin::open_mpi
