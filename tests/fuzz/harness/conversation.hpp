// Two whole stacks, messaging over the reliable layer, on virtual time. Their packets wait on a wire that the fuzz
// target may tamper with.
#pragma once

#include "harness/application.hpp"
#include "harness/mailslot.hpp"
#include "reliable/reliable_transport.hpp"

namespace sennit::fuzz {

class Conversation final : paths::Directory {
 public:
  struct Party {
    Party(unsigned side, unsigned adapters, const reliable::Options& options, bool trusting);

    std::vector<Data> sent;  ///< On the wire.
    Mailslot slot;
    PeerTable peers;
    Application application;
    std::unique_ptr<Transport> transport;
  };

  /// A side that has a crew uses lanes for all that it can.
  Conversation(Input& input, bool encrypted, bool trusting, std::array<lanes::Crew*, 2> crews = {});

  /// The sides from 2 up to this are named in the job, as possible relays, and only a fuzz target speaks for them.
  static constexpr unsigned kNamedSides = 4;

  static const Secret& key();
  Party& operator[](unsigned side) { return *parties_[side]; }
  Time now() const { return now_; }

  /// One of `kHonestDeeds` things that an application or a plain network does. None of them ends a session.
  void act(unsigned deed, unsigned side, Input& input);
  static constexpr unsigned kHonestDeeds = 8;

  void wait(Duration time) { now_ += time; }
  /// Lets both sides work, and carries all their packets, so many times.
  void run(int rounds);
  void restart(unsigned side);
  void step(unsigned side, Moment moment);
  /// Hands over all that this side has sent.
  void carry(unsigned side);

 private:
  std::size_t count() const override { return kNamedSides; }
  bool contains(const Address& address) const override;
  void for_each(const std::function<void(const Address&)>& visit) const override;

  reliable::Options options_;
  unsigned adapters_ = 1;  ///< Of each side.
  bool trusting_;
  std::array<lanes::Crew*, 2> crews_;
  unsigned informed_ = 0;  ///< A bit for each side that is told the other's incarnation as it starts.
  std::array<std::uint64_t, 2> incarnations_{1, 2};  ///< The next of each side.
  Time now_{std::chrono::hours(1)};
  std::array<std::optional<Party>, 2> parties_;
};

}  // namespace sennit::fuzz
