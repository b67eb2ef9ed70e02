#pragma once

#include <future>
#include <optional>
#include <string>

#include "sennit/address.hpp"

namespace sennit::recovery {

/// Follows "HOST:PORT" to whichever machine has that name. A name server may be slow, so other threads ask it.
class NameWatch {
 public:
  NameWatch(std::string host_and_port, const Address& own) : name_(std::move(host_and_port)), own_(own) {}

  /// The result of the latest lookup that has ended. It begins another, unless one is under way.
  std::optional<Address> look();

 private:
  const std::string name_;
  const Address own_;
  std::future<Address> lookup_;
  std::optional<Address> latest_;
};

}  // namespace sennit::recovery
