#pragma once

#include <functional>

#include "sennit/address.hpp"

namespace sennit::paths {

/// The addresses that the application has named: its address vector. Relays are chosen from it, and forward only to it.
class Directory {
 public:
  virtual ~Directory() = default;

  /// Roughly how many addresses the directory holds.
  virtual std::size_t count() const = 0;
  virtual bool contains(const Address& address) const = 0;
  /// Calls `visit` for every address. It takes time in proportion to the job, so it is for rare occasions.
  virtual void for_each(const std::function<void(const Address&)>& visit) const = 0;
};

}  // namespace sennit::paths
