#pragma once

#include <functional>
#include <vector>

#include "sennit/address.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

/// Endpoints of the job that are in another epoch, and have no relays there. We forward their packets to each other.
struct Guests {
  wire::EnvelopeKey key;           ///< That of their epoch.
  std::vector<Address> addresses;  ///< In ascending order.
};

/// The addresses that the application has named: its address vector. Relays are chosen from it, and forward only to it
/// and to their open sessions.
class Directory {
 public:
  virtual ~Directory() = default;

  /// Roughly how many addresses the directory holds.
  virtual std::size_t count() const = 0;
  /// Roughly how many processes the job has, listed or not.
  virtual std::size_t job_size() const { return count(); }
  virtual bool contains(const Address& address) const = 0;
  /// Calls `visit` for every address. It takes time in proportion to the job, so it is for rare occasions.
  virtual void for_each(const std::function<void(const Address&)>& visit) const = 0;
  /// The address that `for_each` visits after so many others, if there is one.
  virtual std::optional<Address> at(std::size_t index) const {
    std::optional<Address> found;
    for_each([&](const Address& address) {
      if (index-- == 0) found = address;
    });
    return found;
  }
  /// Null if there are none. They are never chosen as relays.
  virtual const Guests* guests() const { return nullptr; }
};

}  // namespace sennit::paths
