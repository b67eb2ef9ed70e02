#include "fabric/witness/registration.hpp"

#include <cstdlib>

namespace sennit::fabric {

Neighbourhood::Neighbourhood(const Secret& job_key, const PortRange& ports) : table_(job_key) {
  const char* launcher = std::getenv(Witness::kLauncherVariable);
  if (launcher == nullptr || launcher != Witness::name_for(table_)) witness_.emplace(table_, job_key, ports);
}

void Neighbourhood::suspect(const Address& address, std::uint64_t incarnation) {
  if (!table_.find(address)) table_.add(address, incarnation);
  sweep_now();
}

std::optional<std::uint64_t> Neighbourhood::last_words_at(const Address& address) {
  const auto entry = table_.find(address);
  if (!entry) return std::nullopt;
  table_.mark_if_ended(*entry);
  return table_.last_words(*entry);
}

bool Neighbourhood::keeps_last_words_at(const Address& address) const {
  const auto entry = table_.find(address);
  return entry && table_.has_last_words(*entry);
}

Registration::Registration(Neighbourhood& neighbourhood, const Address& address, std::uint64_t incarnation,
                           bool expected)
    : neighbourhood_(neighbourhood), expected_(expected) {
  EndpointTable& table = neighbourhood_.table();
  while (const auto predecessor = table.find(address)) table.remove(*predecessor);
  entry_ = table.add(address, incarnation);
}

// The peers of an endpoint that closes hear of that from the endpoint itself, but not its last words.
Registration::~Registration() {
  if (!entry_) return;
  if (has_last_words_) {
    neighbourhood_.sweep_now();
  } else if (expected_) {
    neighbourhood_.table().forget_peers(*entry_);
  } else {
    neighbourhood_.table().remove(*entry_);
  }
}

void Registration::met(const Address& peer) {
  if (entry_) neighbourhood_.table().add_peer(*entry_, peer);
}

void Registration::note_orderly_close() {
  if (entry_) neighbourhood_.table().mark_closed(*entry_);
}

void Registration::leave_last_words(std::uint64_t words) {
  has_last_words_ = true;
  if (entry_) neighbourhood_.table().set_last_words(*entry_, words);
}

}  // namespace sennit::fabric
