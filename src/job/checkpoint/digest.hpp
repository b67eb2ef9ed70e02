// What tells whether two ranks' buffers are alike. The copy's CRC cannot: all data that ends in its own CRC has the
// same. This is GMAC under a fixed key, which has nothing in common with that CRC. So if it ever took two buffers for
// one, the copy's checksum would still notice. It is no defence against a rank that lies.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "sennit/buffers.hpp"

struct evp_cipher_ctx_st;

namespace sennit::checkpoint {

/// It never throws, so that any thread may use one.
class Digest {
 public:
  Digest();

  void add(ConstBytes bytes);
  /// The digest of all that was added, or nothing if memory has run out.
  std::optional<std::uint64_t> finish();

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
  bool is_sound_;
};

}  // namespace sennit::checkpoint
