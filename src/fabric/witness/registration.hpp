// An endpoint's dealings with the witnesses of its machine.
#pragma once

#include "fabric/witness/witness.hpp"

namespace sennit::fabric {

/// What the endpoints of one fabric share: the table, and a witness unless the launcher is one.
class Neighbourhood {
 public:
  Neighbourhood(const Secret& job_key, const PortRange& ports);

  EndpointTable& table() { return table_; }
  void sweep_now() {
    if (witness_) witness_->sweep_now();
  }
  /// Has a witness check an address of this machine at which nobody seems to listen. `incarnation` is the last that we
  /// met there, or 0.
  void suspect(const Address& address, std::uint64_t incarnation);
  /// The number that an exited endpoint of this machine left for its peers. Nothing unless a witness has seen the
  /// address vacant, or its process has ended.
  std::optional<std::uint64_t> last_words_at(const Address& address);
  /// Whether a new endpoint at this address would wipe out another's last words.
  bool keeps_last_words_at(const Address& address) const;

 private:
  EndpointTable table_;
  std::optional<Witness> witness_;
};

/// An open endpoint's entry in the table.
class Registration {
 public:
  /// Enters an endpoint whose address is already bound. `expected` says that peers which it has not met may count on
  /// its being there.
  Registration(Neighbourhood& neighbourhood, const Address& address, std::uint64_t incarnation, bool expected);
  /// Destroy it only once the address has been closed, or kept for a successor.
  ~Registration();
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;

  Neighbourhood& neighbourhood() const { return neighbourhood_; }
  void met(const Address& peer);
  void leave_last_words(std::uint64_t words);
  /// Has witnesses say that the endpoint closed, and did not crash. Call it before the address is given up.
  void note_orderly_close();

 private:
  Neighbourhood& neighbourhood_;
  const bool expected_;
  std::optional<EndpointTable::Entry> entry_;
  bool has_last_words_ = false;
};

}  // namespace sennit::fabric
