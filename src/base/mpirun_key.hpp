// How `sennit mpirun` gives its ranks a key, although mpirun sends everything in the clear.
//
// The ranks' environment has only a nonce and an *offer*: the command's public key, and a signature by which the job's
// key is recognised. That key is the SENNIT_KEY that the user chose for the command, or else its key file mixed with
// the nonce. A rank whose own key file gives that key needs nothing more. Any other rank opens a port, and announces on
// its standard error:
//
//     key PUBLIC_KEY PROOF udp|tcp ADDRESS...
//
// The command sends the key to those addresses, encrypted for that public key. Only the job's processes can write to
// that stream. PROOF is made from the nonce, so that a stranger's text which a program prints is no request.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/key_pair.hpp"
#include "sennit/address.hpp"
#include "sennit/settings.hpp"

namespace sennit {

inline constexpr const char* kKeyOfferVariable = "SENNIT_MPIRUN_KEY_OFFER";

/// The command's side.
class KeyOffer {
 public:
  struct Answer {
    Digest encrypted_key;
    int socket_type;
    std::vector<Address> addresses;
  };

  KeyOffer(const Secret& key, std::string_view nonce, bool is_chosen)
      : key_(key), nonce_(Secret::from_text(nonce)), is_chosen_(is_chosen) {}

  /// The value of `kKeyOfferVariable`.
  std::string text() const;
  /// Nothing unless this announcement is a valid request.
  std::optional<Answer> answer(std::string_view news) const;

 private:
  Secret key_, nonce_;
  bool is_chosen_;
  KeyPair pair_;
};

bool is_offered_key(std::string_view offer, const Secret& key);
/// Whether the key is the user's SENNIT_KEY, which other jobs may have too, and not one for this job alone.
bool offers_chosen_key(std::string_view offer);

/// Asks the command for the key, once in a process's life. Throws `Error` if it does not come.
Secret request_offered_key(std::string_view offer, std::string_view nonce, const Settings& settings);

}  // namespace sennit
