#include "observe/survey_desk.hpp"

#include <bit>
#include <utility>

namespace sennit::observe {
namespace {

using wire::RankSample;
using wire::Survey;

std::uint64_t hash_of(const Address& asker) { return mix(wire::Checksum().add(bytes_of(asker)).value()); }
std::uint64_t key_of(const Address& asker, std::uint16_t port) { return mix(hash_of(asker) + port) | 1; }
std::uint64_t checksum_of(const RankSample& sample) { return wire::Checksum().add(bytes_of(sample)).value(); }

}  // namespace

void SampleBoard::post(const Address& asker, const RankSample& sample, Time now) {
  Place& place = places_.claim(key_of(asker, sample.port), now).record;
  std::ranges::copy(std::bit_cast<Words>(sample), place.words.begin());
  place.checksum = checksum_of(sample);
}

std::optional<RankSample> SampleBoard::read(const Address& asker, std::uint16_t port) {
  const Place* place = places_.find(key_of(asker, port));
  if (place == nullptr) return std::nullopt;
  Words words;
  std::ranges::copy(place->words, words.begin());
  const auto sample = std::bit_cast<RankSample>(words);
  return sample.port == port && place->checksum == checksum_of(sample) ? std::optional(sample) : std::nullopt;
}

void SurveyDesk::take(const Survey& survey, const std::function<RankSample()>& sample, const Send& send, Time now) {
  if (survey.hop == Survey::Hop::forward || survey.hop == Survey::Hop::forward_and_search)
    return forward(survey, send, now);
  if (survey.purpose == Survey::Purpose::answer || !limits_[hash_of(survey.from) % limits_.size()].allows(now)) return;
  if (survey.purpose != Survey::Purpose::call) {
    const std::vector<std::uint16_t> ports = neighbours_for(survey);
    Survey answer{.purpose = Survey::Purpose::answer, .round = survey.round, .from = own_};
    Address back = survey.from;
    if (survey.hop == Survey::Hop::forwarded)
      answer.hop = Survey::Hop::forward, answer.third = std::exchange(back, survey.third);
    if (survey.purpose == Survey::Purpose::exploration) answer.contacts = draw_contacts();
    for (const std::uint16_t port : ports) {
      if (answer.samples.size() == Survey::kMostSamples) {
        send(answer, back);
        answer.samples.clear(), answer.contacts.clear();
      }
      if (const std::optional<RankSample> posted = board_.read(survey.from, port)) answer.samples.push_back(*posted);
    }
    send(answer, back);
    const Survey call{.purpose = Survey::Purpose::call, .round = survey.round, .from = survey.from};
    for (const std::uint16_t port : ports) {
      if (port != own_.port) send(call, {own_.ip, port});
    }
  }
  RankSample own = sample();
  own.round = survey.round, own.port = own_.port;
  board_.post(survey.from, own, now);
}

void SurveyDesk::forward(Survey survey, const Send& send, Time now) {
  const Address to = std::exchange(survey.third, own_);
  survey.hop = Survey::Hop::forwarded;
  if (forwarding_limit_.allows(now)) send(survey, to);
}

// An MPI may list only the ranks that this one has talked to, so the asker adds those that it has heard of elsewhere.
std::vector<std::uint16_t> SurveyDesk::neighbours_for(const Survey& question) const {
  std::vector<std::uint16_t> ports = question.ports;
  ports.push_back(own_.port);
  if (question.purpose == Survey::Purpose::exploration) {
    for_each_rank_([&](const Address& address) {
      if (address.ip == own_.ip) ports.push_back(address.port);
    });
  }
  std::ranges::sort(ports);
  ports.erase(std::ranges::unique(ports).begin(), ports.end());
  return ports;
}

// Reservoir sampling (Vitter's algorithm R).
std::vector<Address> SurveyDesk::draw_contacts() {
  std::vector<Address> contacts;
  std::uint64_t seen = 0;
  for_each_rank_([&](const Address& address) {
    if (address.ip == own_.ip) return;
    if (++seen <= Survey::kMostContacts) return contacts.push_back(address);
    if (const std::uint64_t place = random_.below(seen); place < contacts.size()) contacts[place] = address;
  });
  return contacts;
}

}  // namespace sennit::observe
