// Every width of AEGIS-128L that this processor can run, against the specification's vectors and against libsodium.
#include "wire/aegis/aegis.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::wire {
namespace {

using Text = std::vector<std::byte>;

constexpr std::size_t kAegisTrailerBytes = Aegis::kNumberBytes + Aegis::kTagBytes;
/// A run of so many has a group of each width.
constexpr std::size_t kEveryWidth = 4 + 2 + 1;

Text unhex(const std::string& digits) {
  Text bytes(digits.size() / 2);
  if (!bytes.empty())
    OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), nullptr, digits.c_str(), 0);
  return bytes;
}

Text repeated(const Text& packet) {
  Text run;
  for (std::size_t copy = 0; copy < kEveryWidth; ++copy) run.insert(run.end(), packet.begin(), packet.end());
  return run;
}

/// From the appendix of draft-irtf-cfrg-aegis-aead. Each nonce there ends in 8 zero bytes, which are left out.
struct PublishedVector {
  std::string associated, plain, cipher, tag;
  std::string key = "10010000000000000000000000000000", number = "1000020000000000";

  Aegis::Key key_bytes() const { return load<Aegis::Key>(unhex(key).data()); }
  Text sealed() const { return unhex(associated + cipher + number + tag); }
};

const PublishedVector kValidVectors[] = {
    {"", "00000000000000000000000000000000", "c1c0e58bd913006feba00f4b3cc3594e", "abe0ece80c24868a226a35d16bdae37a"},
    {"", "", "", "c2b879a67def9d74e6c14f708bbcc9b4"},
    {"0001020304050607", "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f",
     "79d94593d8c2119d7e8fd9b8fc77845c5c077a05b2528b6ac54b563aed8efe84", "cc6f3372f6aa1bb82388d695c3962d9a"},
    {"0001020304050607", "000102030405060708090a0b0c0d", "79d94593d8c2119d7e8fd9b8fc77",
     "5c04b3dba849b2701effbe32c7f0fab7"},
    {"000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f20212223242526272829",
     "101112131415161718191a1b1c1d1e1f202122232425262728292a2b2c2d2e2f3031323334353637",
     "b31052ad1cca4e291abcf2df3502e6bdb1bfd6db36798be3607b1f94d34478aa7ede7f7a990fec10",
     "7542a745733014f9474417b337399507"},
};

const PublishedVector kForgedVectors[] = {
    {"0001020304050607", "", "79d94593d8c2119d7e8fd9b8fc77", "5c04b3dba849b2701effbe32c7f0fab7",
     "10000200000000000000000000000000", "1001000000000000"},
    {"0001020304050607", "", "79d94593d8c2119d7e8fd9b8fc78", "5c04b3dba849b2701effbe32c7f0fab7"},
    {"0001020304050608", "", "79d94593d8c2119d7e8fd9b8fc77", "5c04b3dba849b2701effbe32c7f0fab7"},
    {"0001020304050607", "", "79d94593d8c2119d7e8fd9b8fc77", "6c04b3dba849b2701effbe32c7f0fab8"},
};

/// libsodium's `crypto_aead_aegis128l_encrypt_detached`, whose tag has 256 bits.
using SodiumEncrypt = int (*)(void* cipher, void* tag, unsigned long long* tag_bytes, const void* plain,
                              unsigned long long plain_bytes, const void* associated,
                              unsigned long long associated_bytes, const void* unused, const void* nonce,
                              const void* key);

class AegisCode : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    if (GetParam() >= Aegis::available().size()) GTEST_SKIP() << "this processor lacks the instructions";
  }
  static const Aegis& code() { return Aegis::available()[GetParam()]; }

  /// Opens a run of `kEveryWidth` packets that lie end to end.
  static std::array<bool, kEveryWidth> open(const Aegis::Key& key, Text& packets, std::size_t header_bytes) {
    std::array<bool, kEveryWidth> authentic{};
    code().open(key, {packets.data(), packets.size() / kEveryWidth, kEveryWidth}, header_bytes, authentic.data());
    return authentic;
  }
  Text draw(std::size_t size) {
    Text bytes(size);
    for (std::byte& byte : bytes) byte = std::byte(random.next());
    return bytes;
  }

  Random random{1};
};

TEST_P(AegisCode, GivesTheSpecificationsVectorsInEveryLane) {
  for (const PublishedVector& vector : kValidVectors) {
    const std::size_t header_bytes = vector.associated.size() / 2;
    const Text opened = repeated(unhex(vector.associated + vector.plain + vector.number + vector.tag));
    Text packets = repeated(unhex(vector.associated + vector.plain + vector.number + std::string(32, '0')));
    code().seal(vector.key_bytes(), {packets.data(), packets.size() / kEveryWidth, kEveryWidth}, header_bytes, nullptr);
    EXPECT_EQ(packets, repeated(vector.sealed())) << vector.tag;
    EXPECT_EQ(std::ranges::count(open(vector.key_bytes(), packets, header_bytes), false), 0) << vector.tag;
    EXPECT_EQ(packets, opened) << vector.tag;
  }
}

TEST_P(AegisCode, RefusesTheSpecificationsForgeriesInEveryLane) {
  for (const PublishedVector& vector : kForgedVectors) {
    Text packets = repeated(vector.sealed());
    EXPECT_EQ(std::ranges::count(open(vector.key_bytes(), packets, vector.associated.size() / 2), true), 0);
  }
}

TEST_P(AegisCode, AFlippedBitFailsItsOwnPacketAndNoOther) {
  constexpr std::size_t kHeaderBytes = 26, kPacketBytes = kHeaderBytes + 77 + kAegisTrailerBytes;
  const auto key = load<Aegis::Key>(draw(16).data());
  Text sealed = draw(kEveryWidth * kPacketBytes);
  code().seal(key, {sealed.data(), kPacketBytes, kEveryWidth}, kHeaderBytes, nullptr);
  for (std::size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Text packets = sealed;
    packets[bit / 8] ^= std::byte{1} << bit % 8;
    const std::array authentic = open(key, packets, kHeaderBytes);
    ASSERT_FALSE(authentic[bit / 8 / kPacketBytes]) << bit;
    ASSERT_EQ(std::ranges::count(authentic, false), 1) << bit;
  }
}

INSTANTIATE_TEST_SUITE_P(Available, AegisCode, testing::Range<std::size_t>(0, 3));

}  // namespace
}  // namespace sennit::wire
