// An endpoint's dealings with the witnesses of its machine.
#pragma once

#include "fabric/witness/witness.hpp"

namespace sennit::fabric {

/// What the endpoints of one fabric share: the table, and a witness unless the launcher is one.
class Neighbourhood {
 public:
  explicit Neighbourhood(const Secret& job_key);

  EndpointTable& table() { return table_; }
  void sweep_now() {
    if (witness_) witness_->sweep_now();
  }
  /// There is a hint that nobody is at this address of our own machine. The incarnation is the last that we have met
  /// there, or 0.
  void suspect(const Address& address, std::uint64_t incarnation);
  /// Nothing unless the address is of this machine, and a witness has seen it vacant.
  std::optional<std::uint64_t> last_words_at(const Address& address);

 private:
  EndpointTable table_;
  std::optional<Witness> witness_;
};

/// An open endpoint's entry in the table.
class Registration {
 public:
  /// The address must be bound already. With `expected`, peers that we have not met may count on our being there.
  Registration(Neighbourhood& neighbourhood, const Address& address, std::uint64_t incarnation, bool expected);
  /// The address must have been given up, or kept for a successor.
  ~Registration();
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;

  Neighbourhood& neighbourhood() const { return neighbourhood_; }
  void met(const Address& peer);
  void leave_last_words(std::uint64_t words);

 private:
  Neighbourhood& neighbourhood_;
  const bool expected_;
  std::optional<EndpointTable::Entry> entry_;
  bool has_last_words_ = false;
};

}  // namespace sennit::fabric
