#include "fabric/objects/freed_numbers.hpp"

#include "fabric/objects/address_vector_state.hpp"

namespace sennit::fabric {

void FreedNumbers::add(const std::shared_ptr<AddressVectorState>& vector) {
  if (!vectors_.try_emplace(vector->origin({}).vector, vector).second) return;
  std::erase_if(vectors_, [](const auto& each) { return each.second.expired(); });
  any_ = true;
}

void FreedNumbers::rename(ResultOrigin origin, Peer& peer, Address& address) const {
  const auto entry = vectors_.find(origin.vector);
  const auto vector = entry != vectors_.end() ? entry->second.lock() : nullptr;
  if (!vector || !vector->has_lost_number(origin.index)) return;
  peer = vector->number_of(origin.index);
  address = vector->table().address_of(origin.index);
}

}  // namespace sennit::fabric
