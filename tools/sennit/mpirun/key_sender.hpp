// Sends the job's key to the ranks that ask for it. base/mpirun_key.hpp describes the exchange.
#pragma once

#include <deque>
#include <map>

#include "base/file_descriptor.hpp"
#include "base/mpirun_key.hpp"

namespace sennit::tool {

class KeySender {
 public:
  /// Offers the user's key, or else makes one, and sets the variables that the ranks must inherit. With encryption it
  /// empties those that hold a key, since launchers send them in the clear.
  explicit KeySender(const Settings& settings);

  /// The `Settings::key` with which this process has the ranks' key.
  const std::string& key_text() const { return key_text_; }

  /// Begins to answer this announcement, if it is a request. A rank asks again if the answer is lost.
  /// Throws `Error` once this machine has refused to send to any address of a rank for a peer timeout.
  void take(std::string_view news);
  /// Sends the answers whose connections have opened. It never waits.
  void send_ready();

 private:
  struct Delivery {
    FileDescriptor socket;
    Digest encrypted_key;
  };

  /// Returns 0, or the `errno` with which this machine has refused it.
  int begin_delivery(const KeyOffer::Answer& answer, const Address& to);

  Duration peer_timeout_;
  std::string key_text_;
  std::map<std::vector<Address>, Time> refused_since_;  ///< By the addresses of a rank.
  std::optional<KeyOffer> offer_;
  std::deque<Delivery> deliveries_;
};

}  // namespace sennit::tool
