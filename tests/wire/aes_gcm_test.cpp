#include "wire/aes_gcm/aes_gcm.hpp"

#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>

#include "base/random.hpp"
#include "base/try_allocating.hpp"

namespace sennit::wire {
namespace {

using Data = std::vector<std::byte>;

class AesGcmImplementation : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    draw_key_and_header();
    if (!tested) GTEST_SKIP() << "ipsec-mb is not installed";
  }
  void draw(Bytes bytes) {
    for (std::byte& byte : bytes) byte = std::byte(random.next());
  }
  void draw_key_and_header() {
    AesGcm::Key key;
    draw(key);
    draw(header);
    tested = GetParam() == "openssl" ? AesGcm::make_openssl(key) : AesGcm::make_ipsec_mb(key);
    reference = AesGcm::make_openssl(key);
  }

  Random random{1};
  std::array<std::byte, AesGcm::Associated::extent> header{};
  std::unique_ptr<AesGcm> tested, reference;
};

TEST_P(AesGcmImplementation, AgreesWithOpenSslAtEverySizeAndWritesNothingBeyond) {
  for (std::size_t size = 0; size <= 65'507; size += size < 2000 ? 1 : 997) {
    draw_key_and_header();
    const std::uint64_t number = random.next();
    Data room(size + 64);
    draw(room);
    const ConstBytes plain = ConstBytes(room).first(size);
    Data expected = room, copied = room, in_place = room;
    const AesGcm::Tag tag = reference->encrypt(number, header, plain, expected.data());
    ASSERT_EQ(tested->encrypt(number, header, plain, copied.data()), tag) << size;
    ASSERT_EQ(tested->encrypt(number, header, {in_place.data(), size}, in_place.data()), tag) << size;
    ASSERT_TRUE(copied == expected && in_place == expected) << size;
    ASSERT_TRUE(tested->decrypt(number, header, {expected.data(), size}, tag)) << size;
    ASSERT_EQ(expected, room) << size;
  }
}

TEST_P(AesGcmImplementation, RefusesAnyFlippedBitInTheHeaderTextTagOrNonce) {
  draw_key_and_header();
  Data text(300);
  std::uint64_t number = 7;
  AesGcm::Tag tag = tested->encrypt(number, header, text, text.data());
  for (const Bytes part : {Bytes(header), Bytes(text), Bytes(tag), Bytes(bytes_of(number))}) {
    for (std::size_t bit = 0; bit < 8 * part.size(); ++bit) {
      part[bit / 8] ^= std::byte{1} << bit % 8;
      Data scratch = text;
      ASSERT_FALSE(tested->decrypt(number, header, scratch, tag));
      part[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

/// How many more allocations OpenSSL may make on this thread. If it is negative, they have no limit.
thread_local int openssl_allowance = -1;
// OpenSSL takes these only before its first allocation.
const int kOpenSslIsRationed = CRYPTO_set_mem_functions(
    [](std::size_t size, const char*, int) -> void* {
      if (openssl_allowance == 0) return nullptr;
      if (openssl_allowance > 0) --openssl_allowance;
      return std::malloc(size);
    },
    [](void* memory, std::size_t size, const char*, int) { return std::realloc(memory, size); },
    [](void* memory, const char*, int) { std::free(memory); });

// A lane does its work within `try_allocating`, so any other exception would end the process.
TEST(AesGcmByOpenSsl, RunsOutOfMemoryInTheOneWayThatALaneSurvives) {
  ASSERT_EQ(kOpenSslIsRationed, 1);
  const std::array<std::byte, AesGcm::Associated::extent> header{};
  const AesGcm::Tag expected = AesGcm::make_openssl({})->encrypt(7, header, {}, nullptr);
  int allowed = 0;
  for (bool had_enough = false; !had_enough; ++allowed) {
    const std::unique_ptr<AesGcm> gcm = AesGcm::make_openssl({});
    openssl_allowance = allowed;
    EXPECT_NO_THROW(had_enough = try_allocating([&] { gcm->encrypt(7, header, {}, nullptr); })) << allowed;
    openssl_allowance = -1;
    ASSERT_EQ(gcm->encrypt(7, header, {}, nullptr), expected) << allowed;
  }
  EXPECT_GT(allowed, 1);
}

INSTANTIATE_TEST_SUITE_P(Available, AesGcmImplementation, testing::Values("ipsec-mb", "openssl"));

}  // namespace
}  // namespace sennit::wire
