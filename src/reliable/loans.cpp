#include "reliable/loans.hpp"

namespace sennit::reliable {

Loans::~Loans() {
  for (const auto& [start, registration] : registered_) provider_.deregister_memory(registration.key);
  for (const Waiting& waiting : waiting_) {
    if (waiting.key) provider_.deregister_memory(*waiting.key);
  }
}

void Loans::register_memory(ConstBytes range) {
  if (!outbox_.limits().needs_registration || range.empty()) return;
  if (const auto key = provider_.register_memory(range)) registered_.insert({range.data(), {range.size(), *key}});
}

void Loans::deregister_memory(ConstBytes range) {
  for (auto [at, end] = registered_.equal_range(range.data()); at != end; ++at) {
    if (at->second.size != range.size()) continue;
    // What the device holds there belongs to operations that have not completed, so the memory is still good.
    waiting_.push_back({outbox_.ticket(), 0, at->second.key});
    registered_.erase(at);
    return;
  }
}

std::optional<MemoryKey> Loans::key_for(ConstBytes payload) const {
  auto after = registered_.upper_bound(payload.data());
  if (after == registered_.begin()) return std::nullopt;
  const auto& [start, registration] = *--after;
  const bool inside = std::less_equal{}(payload.data() + payload.size(), start + registration.size);
  return inside ? std::optional(registration.key) : std::nullopt;
}

void Loans::retire(const SentRecord& record) {
  if (record.loan == 0) return;
  if (record.lent && !outbox_.finished(outbox_.ticket())) {
    waiting_.push_back({outbox_.ticket(), record.loan, std::nullopt});
  } else {
    client_.released(record.loan);
  }
}

void Loans::settle() {
  while (!waiting_.empty() && outbox_.finished(waiting_.front().ticket)) {
    const Waiting done = waiting_.front();
    waiting_.pop_front();
    if (done.key) provider_.deregister_memory(*done.key);
    if (done.loan != 0) client_.released(done.loan);
  }
}

}  // namespace sennit::reliable
