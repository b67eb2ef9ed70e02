#include "job/collectives/algorithms/neighbours.hpp"

#include <map>

#include "job/collectives/algorithms/all_to_all.hpp"

namespace sennit::collectives {
namespace {

/// This rank's hashes of the messages that it sends, less those that it expects. All messages between two ranks count
/// as one, whose "size" is a hash of their sizes in order.
std::uint64_t balance_of(const Arguments& arguments, Rank self) {
  std::map<Rank, std::uint64_t> sent, expected;
  for (const auto& [to, bytes] : arguments.sends) sent[to] = mix(sent[to] + bytes.size() + 1);
  for (const auto& [from, bytes] : arguments.receives) expected[from] = mix(expected[from] + bytes.size() + 1);
  std::uint64_t balance = 0;
  for (const auto& [to, sizes] : sent) balance += hash_of_message(self, to, sizes);
  for (const auto& [from, sizes] : expected) balance -= hash_of_message(from, self, sizes);
  return balance;
}

}  // namespace

Task exchange_with_neighbours(Call& call) {
  const Task check = require_balance(call, balance_of(call.arguments(), call.rank()));
  Batch batch(call, kFirstDataLane);
  for (const Incoming& message : call.arguments().receives) {
    if (!message.bytes.empty()) batch.receive(message.from, message.bytes);
  }
  for (const Outgoing& message : call.arguments().sends) {
    if (!message.bytes.empty()) batch.send(message.to, message.bytes);
  }
  co_await batch;
  co_await check;
}

}  // namespace sennit::collectives
