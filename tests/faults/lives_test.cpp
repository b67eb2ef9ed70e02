// P5 against a model. Lives come and go at a few addresses, while a program lists them and says that they have
// restarted.
#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <random>
#include <set>

#include "faults/scene.hpp"

namespace sennit::test {
namespace {

constexpr RegionKey kKeyOfEveryLife{7};
constexpr int kPlaces = 3, kSteps = 60;

/// A process. It runs on after it has left its place, and can then still call from its other endpoint.
struct Life {
  Life(const Settings& settings, const Address& address, int number)
      : number(number), elsewhere(settings), node(settings, {.address = address, .incarnation = incarnation()}) {}

  std::uint64_t incarnation() const { return elsewhere.endpoint.incarnation(); }

  enum class Standing { rightful, suspected, replaced, unknowable };
  int number;
  Standing standing = Standing::rightful;
  Node elsewhere, node;
  std::uint64_t memory = 0;
  MemoryRegion region{node.domain, bytes_of(memory), {.key = kKeyOfEveryLife}};
};
using enum Life::Standing;

struct Place {
  Address address;
  Life* occupant = nullptr;
  std::optional<Peer> peer{};
  Life* named = nullptr;
  Life* first_met = nullptr;  ///< By the program's vector, since the place was listed.
  Life* unknown_old_life = nullptr;
  std::set<Life*> ever_met{};
  std::array<Life*, 4> last_met{};  ///< By each endpoint.
  Life* accepted = nullptr;         ///< The occupant for which the program last forgot its keys.
  /// What becomes of each life that was said to restart here while nobody answered, once another is met.
  std::map<Life*, Life::Standing> announced{};

  Life* meant() const { return named != nullptr ? named : first_met; }
  bool is_reachable() const { return occupant != nullptr && occupant->standing == rightful; }
  bool is_in_session() const { return is_reachable() && (last_met[0] == occupant || last_met[1] == occupant); }
};

class Model {
 public:
  Model(const char* providers, int seed) : settings_(private_settings(providers)), random_(seed) {
    std::uint16_t port = 7100;  // Below those that are drawn for the other endpoints.
    for (Place& place : places_) place.address = {program_.endpoint.address().ip, ++port};
  }

  void run() {
    for (int i = 0; i < kSteps && !testing::Test::HasFailure(); ++i) step(places_[draw(kPlaces)]);
    for (Life& life : lives_) call(life, life.elsewhere, draw(4));
    EXPECT_FALSE(testing::Test::HasFailure()) << story_;
  }

 private:
  int draw(int choices) { return static_cast<int>(random_() % choices); }
  void tell(const Place& place, const std::string& what) {
    story_ += std::to_string(&place - places_.data()) + ": " + what + "\n";
  }

  void step(Place& place) {
    if (place.occupant == nullptr) return start(place);
    switch (draw(10)) {
      case 0:
        return leave(place);
      case 1:
        return insert(place);
      case 2:
        return draw(2) == 0 ? remove(place) : insert(place);
      case 3:
      case 4:
        return restarted(place, places_[draw(kPlaces)]);
      case 5:
      case 6:
        return write(place, draw(2));
      default:
        return speak(place, draw(4));
    }
  }

  void start(Place& place) {
    place.occupant = &lives_.emplace_back(settings_, place.address, lives_.size());
    tell(place, "starts life " + std::to_string(place.occupant->number));
  }

  void leave(Place& place) {
    tell(place, "its life leaves");
    if (place.occupant->standing == suspected) place.occupant->standing = unknowable;
    std::exchange(place.occupant, nullptr)->node.endpoint.close();
    // A round trip, after which every endpoint has seen the end of its session.
    for (int to = 0; to < 4; ++to) EXPECT_EQ(send(bystander_, to), Errc::ok);
  }

  void list(Place& place, Peer peer, Life* named) {
    if (!place.peer) place.first_met = place.is_in_session() ? place.occupant : nullptr;
    if (named != nullptr && place.occupant->standing == suspected) place.occupant->standing = rightful;
    place.peer = peer;
    place.unknown_old_life = nullptr;
    if (named != nullptr) place.named = named;
  }

  void insert(Place& place) {
    const bool names = draw(2) == 0;
    tell(place, names ? "inserted by name" : "inserted");
    AddressVector& peers = program_.peers;
    const std::uint64_t unless_named = place.named == nullptr ? Identity::kFirst : 0;
    list(place, peers.insert(Identity(place.address, names ? place.occupant->incarnation() : unless_named)),
         names ? place.occupant : nullptr);
  }

  void remove(Place& place) {
    if (!place.peer) return;
    tell(place, "removed");
    program_.peers.remove(*std::exchange(place.peer, {})).check();
    place.named = nullptr;
  }

  void restarted(Place& from, Place& to) {
    const bool moves = &from != &to;
    if (!from.peer || (moves && to.peer) || !to.is_reachable()) return;
    tell(from, "restarted at " + std::to_string(&to - places_.data()));
    const Peer peer = *from.peer;
    program_.peers.restarted(peer, to.address).check();

    // Where nobody was named or met by the vector, one that is all that the process has met is refused until named.
    Life* meant = from.meant();
    if (moves && meant == nullptr) from.unknown_old_life = from.occupant;
    const Life::Standing verdict = meant != nullptr ? replaced : suspected;
    if (meant == nullptr && from.ever_met.size() == 1) meant = *from.ever_met.begin();
    for (Life* life : from.ever_met) {
      if (life == meant || life == to.occupant || life->standing == replaced) continue;
      const bool is_newcomer = life == from.occupant && meant != nullptr && life->standing != unknowable;
      const bool is_known = std::ranges::count(from.last_met, life) != 0;
      if (!is_newcomer || is_known) life->standing = is_newcomer ? suspected : unknowable;
    }
    if (from.ever_met.contains(to.occupant) && !moves) from.announced.emplace(to.occupant, unknowable);
    if (meant != nullptr) from.announced[meant] = moves ? verdict : replaced;
    if (moves || to.is_in_session()) confirm_restart(from, {to.occupant});
    from.peer.reset();
    from.named = nullptr;
    list(to, peer, nullptr);
  }

  static void confirm_restart(Place& place, const std::set<Life*>& spared) {
    for (const auto& [life, standing] : std::exchange(place.announced, {})) {
      if (!spared.contains(life) && life->standing != replaced) life->standing = standing;
    }
  }

  void meet(Place& place, int endpoint) {
    if (endpoint < 2) confirm_restart(place, {place.occupant, place.named});
    place.ever_met.insert(place.last_met[endpoint] = place.occupant);
    if (endpoint < 2 && place.first_met == nullptr) place.first_met = place.occupant;
  }

  Status send(Node& from, int to) {
    endpoints_[to]->receive(kAnyPeer, 0, {}).check();
    return from.outcome(from.endpoint.send(from.peers.insert(endpoints_[to]->address()), 0, {}));
  }

  /// The first try may only find that a session has been ended.
  bool call(const Life& life, Node& from, int to) {
    const Status first = send(from, to), second = send(from, to);
    if (life.standing != unknowable) {
      EXPECT_EQ(second, life.standing == rightful ? Errc::ok : Errc::written_off) << "life " << life.number;
      EXPECT_TRUE(life.standing == rightful || !first.ok()) << "life " << life.number;
    }
    return first.ok() || second.ok();
  }

  void speak(Place& place, int to) {
    // Its call would wait out the timeout, as `Replaced.OneThatWasNeitherMetNorNamed*` shows.
    const bool is_dismissed = place.occupant->standing == suspected || place.occupant->standing == replaced;
    if (to < 2 && place.occupant == place.unknown_old_life && !is_dismissed) return;
    tell(place, "its life calls endpoint " + std::to_string(to));
    if (call(*place.occupant, place.occupant->node, to)) meet(place, to);
  }

  void write(Place& place, int from) {
    if (!place.peer || !place.is_reachable()) return;
    tell(place, "written by endpoint " + std::to_string(from));
    Life& life = *place.occupant;
    if (place.named != nullptr) place.ever_met.insert(place.named);  // An introduction opens a session with it.
    const auto attempt = [&] {
      Status status =
          endpoints_[from]->write(*place.peer, life.region.remote(), bytes_of(++writes_), {.context = this});
      if (!status.ok()) return status;
      for (Completion done;;) {
        if (done = program_.next(); done.context == this) return done.status;
      }
    };
    const Status status = attempt();
    if (status.ok()) {
      EXPECT_TRUE(place.meant() == nullptr || place.meant() == &life || place.accepted == &life)
          << "a write has landed in life " << life.number << ", and nothing has told of that";
    } else {
      const bool knows_no_other =
          place.last_met[from] == nullptr && (place.meant() == nullptr || place.meant() == &life);
      EXPECT_FALSE(knows_no_other) << "a write has failed needlessly";
      EXPECT_TRUE(place.meant() == nullptr || place.meant() == &life || place.accepted == &life || !attempt().ok())
          << "a second write has landed in life " << life.number;
      program_.peers.forget_keys(*place.peer).check();
      place.accepted = &life;
      EXPECT_EQ(attempt(), Errc::ok);
    }
    meet(place, from);
  }

  const Settings settings_;
  std::mt19937 random_;
  Node program_{settings_}, other_domain_{settings_}, bystander_{settings_};
  AddressVector other_vector_{program_.domain};
  Endpoint same_vector_{program_.domain, program_.peers, program_.queue};
  Endpoint same_domain_{program_.domain, other_vector_, program_.queue};
  std::array<Endpoint*, 4> endpoints_{&program_.endpoint, &same_vector_, &same_domain_, &other_domain_.endpoint};
  std::array<Place, kPlaces> places_;
  std::deque<Life> lives_;
  std::uint64_t writes_ = 0;
  std::string story_;
};

class Lives : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Over, Lives, testing::Values("shm", "udp"), [](const auto& each) { return each.param; });

TEST_P(Lives, TheReplacedStayRefusedTheRightfulGetInAndNoAccessLandsInAnother) {
  for (int seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model(GetParam(), seed).run();
  }
}

}  // namespace
}  // namespace sennit::test
