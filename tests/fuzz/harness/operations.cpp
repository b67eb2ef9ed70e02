#include "harness/operations.hpp"

#include "base/random.hpp"

namespace sennit::fuzz {
namespace {

constexpr std::size_t kLargestMessage = 64 << 10;

ConstBytes noise_for(std::size_t size) {
  static const Data noise = [] {
    Data bytes(2 * kLargestMessage);
    for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = std::byte(mix(at));
    return bytes;
  }();
  return ConstBytes(noise).subspan(size, size);
}

}  // namespace

std::size_t Operations::size_from(Input& input) {
  const std::size_t choice = input.get();
  return choice < 128 ? choice : choice < 254 ? (choice - 120) * 24 : (choice - 253) * 20'000;
}

Data Operations::message_of(std::size_t size) { return {noise_for(size).begin(), noise_for(size).end()}; }

Atomic Operations::atomic_on(Data& buffer, Input& input) {
  const auto op = AtomicOp(input.below(20));
  const auto type = AtomicType(input.below(11));
  return {op, type, buffer.size() / 8, buffer.data(), buffer.data(), input.flag() ? buffer.data() : nullptr};
}

void Operations::completed(const Completion& completion) {
  if (completion.operation == Operation::remote_write) return;
  const auto entry = pending_.find(completion.context);
  require(entry != pending_.end(), "an operation ends only once");
  if (completion.operation == Operation::peek && completion.claim != Claim{}) claim_ = completion.claim;
  if (completion.operation == Operation::receive && completion.status.ok()) {
    require(completion.size <= entry->second.size(), "a message fits its buffer");
    require(!trusting_ || completion.size == 0 ||
                std::memcmp(completion.buffer, noise_for(completion.size).data(), completion.size) == 0,
            "what is received is what was sent");
  }
  if (completion.label != kMulti || completion.buffer_released) pending_.erase(entry);
}

Settings cramped_settings(std::size_t choice) {
  return {.send_queue = choice & 1 ? 4U : 64U,
          .receive_queue = choice & 1 ? 4U : 64U,
          .eager_bytes = choice & 2 ? 100U : 8192U,
          .unexpected_bytes = choice & 4 ? 512U : 65536U,
          .unexpected_messages = (choice >> 3 & 3) * (choice >> 3 & 3),
          .reorder_bytes = choice & 32 ? 4096U : 65536U};
}

}  // namespace sennit::fuzz
