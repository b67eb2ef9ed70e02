#include "reliable/send/device_buffers.hpp"

#include "base/assert.hpp"

namespace sennit::reliable {

DeviceBuffers::~DeviceBuffers() {
  for (const auto& [start, registration] : registered_) provider_.deregister_memory(registration.key);
  for (const Waiting& waiting : waiting_) {
    if (waiting.key) provider_.deregister_memory(*waiting.key);
  }
}

void DeviceBuffers::register_memory(ConstBytes range) {
  if (!packet_builder_.limits().needs_registration || range.empty()) return;
  if (const auto key = provider_.register_memory(range)) registered_.insert({range.data(), {range.size(), *key}});
}

void DeviceBuffers::deregister_memory(ConstBytes range) {
  for (auto [at, end] = registered_.equal_range(range.data()); at != end; ++at) {
    if (at->second.size != range.size()) continue;
    // What the device holds there belongs to operations that have not completed, so the memory is still good.
    waiting_.push_back({packet_builder_.ticket(), 0, at->second.key});
    registered_.erase(at);
    return;
  }
}

std::optional<MemoryKey> DeviceBuffers::key_for(ConstBytes payload) const {
  auto after = registered_.upper_bound(payload.data());
  if (after == registered_.begin()) return std::nullopt;
  const auto& [start, registration] = *--after;
  const bool inside = std::less_equal{}(payload.data() + payload.size(), start + registration.size);
  return inside ? std::optional(registration.key) : std::nullopt;
}

void DeviceBuffers::retire(const SentRecord& record) {
  if (record.loan == 0) return;
  if (record.lent && !packet_builder_.finished(packet_builder_.ticket())) {
    waiting_.push_back({packet_builder_.ticket(), record.loan, std::nullopt});
  } else {
    client_.released(record.loan);
  }
}

void DeviceBuffers::settle() {
  while (!waiting_.empty() && packet_builder_.finished(waiting_.front().ticket)) {
    const Waiting done = waiting_.front();
    SENNIT_ASSERT((done.loan != 0) != done.key.has_value());
    waiting_.pop_front();
    if (done.key) provider_.deregister_memory(*done.key);
    if (done.loan != 0) client_.released(done.loan);
  }
}

}  // namespace sennit::reliable
