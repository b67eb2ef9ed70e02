// What a process's settings and processor make of its encryption.
#pragma once

#include <string>

#include "sennit/settings.hpp"

namespace sennit::wire {

/// Whether its nonces bear `kOffersAegis`.
bool offers_aegis(const Settings& settings);
/// Names the cipher that it uses with peers like itself, and the code that runs it. If that is not the fastest for the
/// cipher, the text says why.
std::string describe_cipher(const Settings& settings);

}  // namespace sennit::wire
