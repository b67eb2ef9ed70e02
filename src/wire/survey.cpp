#include "wire/survey.hpp"

#include <algorithm>

#include "wire/cursor.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kSignatureBytes = 16;
constexpr std::size_t kHeaderBytes = kPrefixBytes + sizeof(Address);
constexpr int kPurposeShift = 4;  // Beside the kind.

static_assert(kHeaderBytes + kSignatureBytes +
                  std::max(Survey::kMostPorts * 2,
                           Survey::kMostSamples * sizeof(RankSample) + Survey::kMostContacts * sizeof(Address)) <=
              Survey::kMostBytes);

Digest signature_of(ConstBytes unsigned_packet, const Address& to, const Secret& key) {
  return key.sign("sennit survey", {bytes_of(kWireVersion), bytes_of(to), unsigned_packet.subspan(kChecksumBytes)});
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
      .put<1>(unsigned(Kind::survey) | unsigned(survey.purpose) << kPurposeShift)
      .put(survey.from);
  append(packet, survey.ports);
  append(packet, survey.samples);
  append(packet, survey.contacts);
  const Digest signature = signature_of(packet, to, survey_key);
  packet.insert(packet.end(), signature.begin(), signature.begin() + kSignatureBytes);
  add_checksum(packet);
  return packet;
}

std::optional<Survey> verify_survey(ConstBytes packet, const Address& to, const Secret& survey_key) {
  if (packet.size() < kHeaderBytes + kSignatureBytes || packet.size() > Survey::kMostBytes || !checksum_holds(packet))
    return std::nullopt;
  const ConstBytes covered = packet.first(packet.size() - kSignatureBytes);
  const Digest expected = signature_of(covered, to, survey_key);
  if (!same_signature(packet.last(kSignatureBytes), std::span(expected).first(kSignatureBytes))) return std::nullopt;

  Reader reader(&packet[kChecksumBytes]);
  Survey survey{.round = static_cast<std::uint16_t>(reader.get<2>())};
  const std::array counts{reader.get<2>(), reader.get<2>(), reader.get<2>()};
  survey.purpose = Survey::Purpose(reader.get<1>() >> kPurposeShift);
  survey.from = reader.get_address();
  ConstBytes rest = covered.subspan(kHeaderBytes);
  const bool is_whole = take(rest, counts[0], survey.ports) && take(rest, counts[1], survey.samples) &&
                        take(rest, counts[2], survey.contacts) && rest.empty();
  return is_whole && survey.purpose <= Survey::Purpose::answer ? std::optional(survey) : std::nullopt;
}

}  // namespace sennit::wire
