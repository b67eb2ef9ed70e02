// Any bytes at all as a survey, then any that a holder of the key has signed, and those into a rank's desk.
#include <memory>

#include "harness/target.hpp"
#include "observe/survey_desk.hpp"
#include "paths/directory.hpp"

namespace sennit::fuzz {
namespace {

using wire::Survey;

const Secret kKey = Secret::from_text("key");
const Address kOwn = Address::ipv4(0x0a000000, 1);

void for_each_rank(const observe::SurveyDesk::Visit& visit) {
  for (std::uint16_t rank = 0; rank < 60; ++rank) visit(Address::ipv4(0x0a000000 + rank % 3, rank));
}

}  // namespace

void attack(Input input) {
  const auto board = std::make_unique<observe::SampleBoard>();
  Address last_asker;
  observe::SurveyDesk desk(*board, kOwn, for_each_rank, 1);
  for (Time now(std::chrono::hours(1)); !input.empty(); now += std::chrono::milliseconds(input.get())) {
    board->post(last_asker, {.port = input.get()}, now);
    const ConstBytes body = input.bytes(input.get());
    Data packet(body.begin(), body.end());
    if (packet.size() < wire::kPrefixBytes) continue;
    wire::add_checksum(packet);
    require(!wire::verify_survey(packet, kOwn, kKey), "nothing is taken without the key");

    packet = wire::seal_survey(packet, kOwn, kKey);
    const std::optional<Survey> survey = wire::verify_survey(packet, kOwn, kKey);
    if (!survey) continue;
    const auto check = [&](const Survey& reply, const Address& to) {
      const bool is_third = survey->hop != Survey::Hop::direct && to == survey->third;
      require(to == survey->from || to.ip == kOwn.ip || is_third, "only those named and neighbours are sent anything");
      require(wire::verify_survey(wire::sign(reply, to, kKey), to, kKey) == reply, "a reply reads as it was written");
    };
    last_asker = survey->from;
    desk.take(*survey, [] { return wire::RankSample{}; }, check, now);
  }
}

}  // namespace sennit::fuzz
