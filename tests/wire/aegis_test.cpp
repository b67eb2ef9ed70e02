// Every width of AEGIS-128L that this processor can run, against the specification's vectors and its text, and that
// against libsodium.
#include "wire/aegis/aegis.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "wire/plain_aegis.hpp"

namespace sennit::wire {
namespace {

using Text = std::vector<std::byte>;

constexpr std::size_t kAegisTrailerBytes = Aegis::kNumberBytes + Aegis::kTagBytes;
/// A run of so many has a group of each width.
constexpr std::size_t kEveryWidth = 4 + 2 + 1;
constexpr std::size_t kLargestBody = 9000;

Text unhex(const std::string& digits) {
  Text bytes(digits.size() / 2);
  for (std::size_t at = 0; at < bytes.size(); ++at)
    bytes[at] = std::byte(std::stoi(digits.substr(2 * at, 2), nullptr, 16));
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

  Aegis::Key key_bytes() const { return load<Aegis::Key>(unhex(key + std::string(16, '0')).data()); }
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

class RandomTexts : public testing::Test {
 protected:
  Text draw(std::size_t size) {
    Text bytes(size);
    for (std::byte& byte : bytes) byte = std::byte(random.next());
    return bytes;
  }

  Random random{1};
};
using AegisAgainstLibsodium = RandomTexts;

class AegisCode : public RandomTexts, public testing::WithParamInterface<std::size_t> {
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
  const auto key = load<Aegis::Key>(draw(sizeof(Aegis::Key)).data());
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

// Each source ends with its allocation, as the last packet does, so the address sanitizer sees any access beyond.
TEST_P(AegisCode, FollowsTheSpecificationAtEverySizeAndTouchesNothingElse) {
  constexpr std::size_t kHeaderBytes = 26;
  const Text pool = draw(2 * kLargestBody);
  for (std::size_t size = 0; size <= kLargestBody; ++size) {
    const auto key = load<Aegis::Key>(draw(sizeof(Aegis::Key)).data());
    const std::size_t packet_bytes = kHeaderBytes + size + kAegisTrailerBytes, stride = packet_bytes + size % 3;
    Text packets((kEveryWidth - 1) * stride + packet_bytes, std::byte{0x5a}), sealed = packets, opened = packets;
    const PacketRun run{packets.data(), packet_bytes, kEveryWidth, stride};
    std::array<Text, kEveryWidth> sources;
    std::array<const std::byte*, kEveryWidth> bodies{};
    for (std::size_t index = 0; index < kEveryWidth; ++index) {
      const Text header = draw(kHeaderBytes);
      const std::uint64_t number = random.next();
      const ConstBytes plain = ConstBytes(pool).subspan(random.next() % kLargestBody, size);
      const PlainAegis expected(key, number, header, plain);
      const auto write = [&](Text& to, ConstBytes body, ConstBytes tag) {
        auto at = to.begin() + static_cast<std::ptrdiff_t>(index * stride);
        for (const ConstBytes part : {ConstBytes(header), body, ConstBytes(bytes_of(number)), tag})
          at = std::copy(part.begin(), part.end(), at);
      };
      const bool in_place = random.chance(0.3);
      sources[index] = Text(plain.begin(), plain.end());
      bodies[index] = in_place ? &run[index][kHeaderBytes] : sources[index].data();
      write(packets, in_place ? plain : ConstBytes(pool).first(size), {});
      write(sealed, expected.cipher, expected.short_tag);
      write(opened, plain, expected.short_tag);
    }
    code().seal(key, run, kHeaderBytes, bodies.data());
    ASSERT_TRUE(packets == sealed) << size;
    std::array<bool, kEveryWidth> authentic{};
    code().open(key, run, kHeaderBytes, authentic.data());
    ASSERT_TRUE(packets == opened && std::ranges::count(authentic, false) == 0) << size;
  }
}

// libsodium has only the long tag, from which the short one cannot be had. So it vouches for the text and the final
// state of `PlainAegis`, which vouches for every width.
TEST_F(AegisAgainstLibsodium, TheSpecificationAsWeReadItGivesItsBytesAtEverySize) {
  const char* path = std::getenv("LIBSODIUM");
  if (path == nullptr) GTEST_SKIP() << "LIBSODIUM does not name a libsodium.so of 1.0.19 or later";
  void* library = dlopen(path, RTLD_NOW);
  ASSERT_NE(library, nullptr) << dlerror();
  using Size = unsigned long long;
  using Byte = unsigned char;
  using Encrypt =
      int (*)(Byte* cipher, Byte* tag, Size* tag_bytes, const Byte* plain, Size plain_bytes, const Byte* header,
              Size header_bytes, const Byte* unused, const Byte* nonce, const Byte* key);
  const auto encrypt = reinterpret_cast<Encrypt>(dlsym(library, "crypto_aead_aegis128l_encrypt_detached"));
  ASSERT_NE(encrypt, nullptr);
  ASSERT_GE(reinterpret_cast<int (*)()>(dlsym(library, "sodium_init"))(), 0);
  const auto raw = [](auto& bytes) { return reinterpret_cast<Byte*>(bytes.data()); };
  for (std::size_t size = 0; size <= kLargestBody; ++size) {
    Text key = draw(sizeof(Aegis::Key)), header = draw(26), plain = draw(size), cipher(size), tag(32);
    std::array<std::uint64_t, 2> nonce{random.next(), load<std::uint64_t>(&key[16])};
    ASSERT_EQ(encrypt(raw(cipher), raw(tag), nullptr, raw(plain), size, raw(header), header.size(), nullptr, raw(nonce),
                      raw(key)),
              0);
    const PlainAegis ours(load<Aegis::Key>(key.data()), nonce[0], header, plain);
    ASSERT_TRUE(ours.cipher == cipher && std::ranges::equal(ours.long_tag, tag)) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(Available, AegisCode, testing::Range<std::size_t>(0, 3));

}  // namespace
}  // namespace sennit::wire
