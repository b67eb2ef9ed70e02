#include "bindings/libfabric/open_mpi/forwarders.hpp"

#include <algorithm>
#include <bit>
#include <unordered_map>

namespace sennit::plugin::open_mpi {
namespace {

// What things cost, as the bytes that could be moved meanwhile. See journal/mpi-all-to-all.md.
constexpr std::size_t kRemoteMessage = 32 << 10, kLocalMessage = 4 << 10;
constexpr std::size_t kRound = kRemoteMessage * 3 / 2;  // A message, and the wait for another.

}  // namespace

Forwarders::Forwarders(std::span<const std::uint64_t> hosts, int rank) : ranks_(hosts.size()) {
  std::unordered_map<std::uint64_t, std::ptrdiff_t> numbers;
  for (int each = 0; each < std::ssize(hosts); ++each) {
    const auto [entry, is_new] = numbers.try_emplace(hosts[each], std::ssize(machines_));
    Ranks& machine = is_new ? machines_.emplace_back() : machines_[entry->second];
    if (each == rank) seat_ = machine.size();
    machine.push_back(each);
  }
  std::ranges::rotate(machines_, machines_.begin() + numbers[hosts[rank]]);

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
  const std::size_t staged = most_remote_sends_ * kRemoteMessage + most_seats_ * kLocalMessage + 2 * bytes;
  const std::size_t direct = (ranks_ - fewest_seats_) * kRemoteMessage + fewest_seats_ * kLocalMessage + bytes;
  const std::size_t by_bruck = std::bit_width(ranks_ - 1) * (kRound + bytes / 2) + bytes;
  return staged < std::min(direct, by_bruck);
}

}  // namespace sennit::plugin::open_mpi
