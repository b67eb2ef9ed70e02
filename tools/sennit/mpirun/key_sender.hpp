// Sends the job's key to the ranks that ask for it. base/mpirun_key.hpp describes the exchange.
#pragma once

#include <deque>

#include "base/file_descriptor.hpp"
#include "base/mpirun_key.hpp"

namespace sennit::tool {

class KeySender {
 public:
  /// Offers the user's key, or else makes one, and sets the variables that the ranks must inherit. With encryption it
  /// empties those that hold a key, since launchers send them in the clear.
  explicit KeySender(const Settings& settings);

  /// Begins to answer this announcement, if it is a request. A rank asks again if the answer is lost.
  void take(std::string_view news);
  /// Sends the answers whose connections have opened. It never waits.
  void send_ready();

 private:
  struct Delivery {
    FileDescriptor socket;
    Digest encrypted_key;
  };

  std::optional<KeyOffer> offer_;
  std::deque<Delivery> deliveries_;
};

}  // namespace sennit::tool
