// Somebody who can reach a port and does not hold the job's key. For bench/run flood and for tests/security.
#pragma once

#include <vector>

#include "base/file_descriptor.hpp"
#include "base/random.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"

namespace sennit::bench {

class Attacker {
 public:
  enum class Trick : std::uint8_t {
    junk,      ///< Random bytes, of any length.
    hellos,    ///< Well-formed, from made-up addresses, and signed with another key.
    sessions,  ///< Full packets with a valid checksum and a guessed id.
    rebuffs,   ///< No-session and refusal, with guessed ids.
  };

  /// With `source`, it sends from there, even if that address is not this machine's (which takes root).
  explicit Attacker(const Address& victim, std::optional<Address> source = {});

  void send(Trick trick);
  void send(ConstBytes packet);

  std::size_t bytes_sent() const { return bytes_sent_; }
  /// The sizes of the answers that have come since the last call.
  std::vector<std::size_t> take_answers();

 private:
  Address victim_;
  FileDescriptor socket_;
  Random random_{1};
  std::size_t bytes_sent_ = 0;
};

}  // namespace sennit::bench
