#include "wire/survey.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "wire/cursor.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kSignatureBytes = 16;
constexpr std::size_t kHeaderBytes = kPrefixBytes + sizeof(Address);
constexpr int kPurposeShift = 4, kHopShift = 6;  // Beside the kind.

static_assert(kHeaderBytes + sizeof(Address) + kSignatureBytes +
                  std::max(Survey::kMostPorts * 2,
                           Survey::kMostSamples * sizeof(RankSample) + Survey::kMostContacts * sizeof(Address)) <=
              Survey::kMostBytes);

Digest signature_of(ConstBytes unsigned_packet, const Address& to, const Secret& key) {
  return key.sign("sennit survey", {bytes_of(kWireVersion), bytes_of(to), unsigned_packet.subspan(kChecksumBytes)});
}

/// Encrypts or decrypts all between the prefix and the signature. The signature is that of the plain text, and serves
/// as the counter, as in RFC 5297. So no sender needs a nonce of its own.
void apply_cipher(Bytes packet, const Secret& survey_key) {
  const Digest key = survey_key.sign("sennit survey cipher", {});
  const Bytes text = packet.subspan(kPrefixBytes, packet.size() - kPrefixBytes - kSignatureBytes);
  auto* const start = reinterpret_cast<unsigned char*>(text.data());
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free);
  int written = 0;
  if (!context ||
      EVP_EncryptInit_ex(context.get(), EVP_aes_256_ctr(), nullptr, reinterpret_cast<const unsigned char*>(key.data()),
                         start + text.size()) != 1 ||
      EVP_EncryptUpdate(context.get(), start, &written, start, static_cast<int>(text.size())) != 1)
    throw std::bad_alloc();
}

template <class Item>
void append(std::vector<std::byte>& packet, const std::vector<Item>& items) {
  const ConstBytes bytes = std::as_bytes(std::span(items));
  packet.insert(packet.end(), bytes.begin(), bytes.end());
}

/// Takes so many items off the front of `rest`, if it has them.
template <class Item>
bool take(ConstBytes& rest, std::size_t count, std::vector<Item>& items) {
  if (rest.size() < count * sizeof(Item)) return false;
  items.resize(count);
  std::copy_n(rest.begin(), count * sizeof(Item), std::as_writable_bytes(std::span(items)).begin());
  rest = rest.subspan(count * sizeof(Item));
  return true;
}

}  // namespace

Secret survey_key_of(const Secret& job_key) { return Secret(job_key.sign("sennit survey key 1", {})); }

std::vector<std::byte> sign(const Survey& survey, const Address& to, const Secret& survey_key) {
  std::vector<std::byte> packet(kHeaderBytes);
  Writer(&packet[kChecksumBytes])
      .put<2>(survey.round)
      .put<2>(survey.ports.size())
      .put<2>(survey.samples.size())
      .put<2>(survey.contacts.size())
      .put<1>(unsigned(Kind::survey) | unsigned(survey.purpose) << kPurposeShift | unsigned(survey.hop) << kHopShift)
      .put(survey.from);
  if (survey.hop != Survey::Hop::direct) append(packet, std::vector{survey.third});
  append(packet, survey.ports);
  append(packet, survey.samples);
  append(packet, survey.contacts);
  return seal_survey(std::move(packet), to, survey_key);
}

std::vector<std::byte> seal_survey(std::vector<std::byte> packet, const Address& to, const Secret& survey_key) {
  const Digest signature = signature_of(packet, to, survey_key);
  packet.insert(packet.end(), signature.begin(), signature.begin() + kSignatureBytes);
  apply_cipher(packet, survey_key);
  add_checksum(packet);
  return packet;
}

std::optional<Survey> verify_survey(ConstBytes packet, const Address& to, const Secret& survey_key) {
  if (packet.size() < kHeaderBytes + kSignatureBytes || packet.size() > Survey::kMostBytes || !checksum_holds(packet))
    return std::nullopt;
  std::array<std::byte, Survey::kMostBytes> plain{};
  std::copy_n(packet.begin(), packet.size(), plain.begin());
  apply_cipher(std::span(plain).first(packet.size()), survey_key);
  const ConstBytes covered = std::span(plain).first(packet.size() - kSignatureBytes);
  const Digest expected = signature_of(covered, to, survey_key);
  if (!same_signature(packet.last(kSignatureBytes), std::span(expected).first(kSignatureBytes))) return std::nullopt;

  Reader reader(&plain[kChecksumBytes]);
  Survey survey{.round = static_cast<std::uint16_t>(reader.get<2>())};
  const std::array counts{reader.get<2>(), reader.get<2>(), reader.get<2>()};
  const auto flags = reader.get<1>();
  survey.purpose = Survey::Purpose(flags % (1 << kHopShift) >> kPurposeShift);
  survey.hop = Survey::Hop(flags >> kHopShift);
  survey.from = reader.get_address();
  ConstBytes rest = covered.subspan(kHeaderBytes);
  std::vector<Address> third;
  const bool is_whole = take(rest, survey.hop != Survey::Hop::direct ? 1 : 0, third) &&
                        take(rest, counts[0], survey.ports) && take(rest, counts[1], survey.samples) &&
                        take(rest, counts[2], survey.contacts) && rest.empty();
  if (!third.empty()) survey.third = third.front();
  return is_whole ? std::optional(survey) : std::nullopt;
}

}  // namespace sennit::wire
