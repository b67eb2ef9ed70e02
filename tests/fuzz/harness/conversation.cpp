#include "harness/conversation.hpp"

namespace sennit::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr int kMostSlices = 10'000;

}  // namespace

Conversation::Party::Party(unsigned side, unsigned adapters, const reliable::Options& options, bool trusting)
    : slot(
          side, adapters, [this](const Address&, Data packet) { sent.push_back(std::move(packet)); },
          options.crew != nullptr),
      application(options.settings, trusting),
      transport(reliable::make_transport(slot, application, peers, application.statistics(), options)) {
  peers.intern(address_of(1 - side));
  application.attach(*transport);
}

Conversation::Conversation(Input& input, bool encrypted, bool trusting, std::array<lanes::Crew*, 2> crews)
    : options_{.settings = cramped_settings(input.get()), .job_key = key(), .directory = this},
      trusting_(trusting),
      crews_(crews) {
  options_.settings.encrypt = encrypted;
  const unsigned choice = input.get();
  informed_ = choice % 4;
  adapters_ = 1 + choice / 4 % 2;
  options_.peers_have_started = choice / 8 % 2 != 0;
  if (input.flag()) options_.first_offset = (std::uint64_t{1} << 48) - 1000;
  restart(0);
  restart(1);
}

const Secret& Conversation::key() {
  static const Secret key = Secret::from_text("the job's key");
  return key;
}

bool Conversation::contains(const Address& address) const {
  return address.ip[15] <= kNamedSides && address == address_of(address.ip[15] - 1U);
}

void Conversation::for_each(const std::function<void(const Address&)>& visit) const {
  for (unsigned side = 0; side < kNamedSides; ++side) visit(address_of(side));
}

void Conversation::restart(unsigned side) {
  options_.incarnation = incarnations_[side];
  incarnations_[side] += 2;
  const unsigned other = 1 - side;
  const std::uint64_t named = (informed_ >> side & 1) == 0 ? 0 : incarnations_[other] - (parties_[other] ? 2 : 0);
  options_.named_incarnation = [named](PeerIndex) { return named; };
  options_.born = now();
  options_.crew = crews_[side];
  options_.least_lane_bytes = crews_[side] != nullptr ? 1 : lanes::kLeastBytes;
  options_.named_by = [at = now()] { return at; };
  parties_[side].emplace(side, adapters_, options_, trusting_);
}

void Conversation::act(unsigned deed, unsigned side, Input& input) {
  Party& party = *parties_[side];
  if (deed < 3) {
    party.application.post(input);
  } else if (deed == 3) {
    run(1 + static_cast<int>(input.below(6)));
  } else if (deed == 4) {
    step(side, Moment(input.below(3)));
  } else if (deed == 5) {
    wait(input.get() * 20us);
  } else if (deed == 6) {
    party.application.replace_region();
  } else if (!party.sent.empty()) {
    const auto packet = party.sent.begin() + input.get() % std::ssize(party.sent);
    if (input.flag()) parties_[1 - side]->slot.deliver(address_of(side), *packet);
    if (input.flag()) party.sent.erase(packet);
  }
}

void Conversation::run(int rounds) {
  for (unsigned turn = 0; turn < 2U * rounds; ++turn) {
    carry(1 - turn % 2);
    step(turn % 2, Moment::waiting);
  }
}

void Conversation::carry(unsigned side) {
  for (Data& packet : parties_[side]->sent) parties_[1 - side]->slot.deliver(address_of(side), std::move(packet));
  parties_[side]->sent.clear();
}

void Conversation::step(unsigned side, Moment moment) {
  Transport& transport = *parties_[side]->transport;
  wait(10us);
  while (transport.receive(now_)) {
  }
  for (int slices = 0; transport.transmit(now_, moment); ++slices)
    require(slices < kMostSlices, "work comes to an end");
}

}  // namespace sennit::fuzz
