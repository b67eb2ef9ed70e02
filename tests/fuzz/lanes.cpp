// Two endpoints that send and receive by lanes, whose workers take their steps in any order. Packets are moved,
// repeated, lost and altered before they are merged into trains. If only the network does that, what is received is
// what was sent, and the session stands. A peer with the key also forges records and mends checksums, and must crash
// nobody.
#include "harness/conversation.hpp"
#include "harness/target.hpp"
#include "wire/session_packet.hpp"

namespace sennit::fuzz {
namespace {

class ScriptedCrew final : public lanes::Crew {
 public:
  explicit ScriptedCrew(Input& input) : lanes_(1 + input.below(3)), prompt_calls_(input.get()) {}

  std::size_t size() override { return lanes_; }
  bool has_idle_cores(Time /*now*/) override { return lanes_ > 1; }
  std::size_t working() const override { return lanes_ - 1; }
  void call(lanes::Work& work, std::size_t /*wanted*/, Time now) override {
    if (std::ranges::find(works_, &work) == works_.end()) works_.push_back(&work);
    prompt_calls_ = std::rotl(prompt_calls_, 1);
    if (lanes_ > 1 && prompt_calls_ % 2 != 0) work.step(lanes_ - 1, now);
  }
  void dismiss(lanes::Work& work) override { std::erase(works_, &work); }
  void await(const std::function<bool()>& done) override { require(done(), "the caller waits only for a worker"); }

  void step(Input& input, Time now) {
    if (lanes_ == 1 || works_.empty()) return;
    lanes::Work& work = *works_[input.below(works_.size())];
    work.step(1 + input.below(lanes_ - 1), now);
  }

 private:
  std::size_t lanes_;
  std::uint8_t prompt_calls_;  ///< A bit for each call in turn: whether a worker takes a step within it.
  std::vector<lanes::Work*> works_;
};

void tamper(std::vector<Data>& wire, bool has_key, Input& input) {
  if (wire.empty()) return;
  const auto pick = [&] { return wire.begin() + input.get() % std::ssize(wire); };
  const unsigned deed = input.below(5);
  const auto packet = pick();
  if (deed == 0) return void(std::rotate(wire.begin(), packet, wire.end()));
  if (deed == 1) return void(wire.insert(pick(), Data(*packet)));
  if (deed == 2) {
    packet->resize(wire::kPrefixBytes + 2 * input.get());
  } else {
    // Half of the damage falls on the header, which decides whether a train goes on.
    const std::size_t at = deed == 3 ? input.below(wire::Header::kBytes) : input.get<std::uint16_t>();
    (*packet)[at % packet->size()] ^= input.get<std::byte>();
  }
  if (has_key) wire::add_checksum(*packet);
}

}  // namespace

void attack(Input input) {
  const unsigned mode = input.get();
  const bool encrypted = mode % 2 != 0, has_key = mode / 2 % 2 != 0;
  std::array crews{ScriptedCrew(input), ScriptedCrew(input)};
  Conversation talk(input, encrypted, !has_key, {&crews[0], &crews[1]});
  talk[0].application.messenger().send(kPeer, 0, {}, {}, messaging::Posting::inject).check();
  talk.run(3);
  while (!input.empty()) {
    const unsigned choice = input.get(), side = choice % 2, deed = choice / 2 % (Conversation::kHonestDeeds + 5);
    if (deed >= 5) {
      talk.act(deed - 5, side, input);
    } else if (deed == 4) {
      crews[side].step(input, talk.now());
    } else if (deed == 3) {
      talk.carry(side);
    } else if (deed == 2 && has_key) {
      talk[side].application.forge(input);
    } else {
      tamper(talk[side].sent, has_key, input);
    }
  }
  talk.run(6);
  require(has_key || talk[0].application.sessions_ended() + talk[1].application.sessions_ended() == 0,
          "no session is reset without the key");
}

}  // namespace sennit::fuzz
