#pragma once

#include <deque>
#include <map>

#include "chaos/worker/accessor.hpp"
#include "chaos/worker/annex.hpp"
#include "chaos/worker/receiver.hpp"
#include "chaos/worker/scribe.hpp"
#include "chaos/worker/sender.hpp"

namespace sennit::chaos {

/// Keeps every kind of operation going with every neighbour, and hands each completion to whoever posted it.
class Load {
 public:
  /// `rate` limits the sends and accesses that start in a second; 0 does not.
  Load(Workshop& shop, double rate) : shop_(shop), rate_(rate), doorkeeper_(shop) {}

  /// In the order of the record's neighbours. `plot` is our number among its neighbours.
  void add_neighbour(Rank rank, std::size_t plot);
  void post(Instant now);
  /// Returns how many there were.
  std::size_t take_completions(Duration timeout);
  /// Closes the library, and returns whether it says that every inject was delivered.
  bool close();
  void take_last_completions(bool delivered);

 private:
  struct Partner {
    Partner(Workshop& shop, const Contact& known, Desk& desk, const Plot& its_plot)
        : contact(known),
          sender(shop, contact, desk),
          receiver(shop, contact, desk),
          accessor(shop, contact, desk),
          scribe(shop, contact, desk),
          annex_client(shop, contact, desk),
          plot(its_plot) {}

    Contact contact;
    Sender sender;
    Receiver receiver;
    Accessor accessor;
    Scribe scribe;
    AnnexClient annex_client;
    const Plot& plot;
  };

  bool start_one(Partner& partner);
  void inject_and_flush();
  void add_locally();
  void note_events(Instant now);
  void complete(const Completion& done);
  void meet(IncarnationId incarnation, RegionKey key);
  Partner& any_partner() { return partners_[shop_.prng.below(partners_.size())]; }

  Workshop& shop_;
  double rate_;
  Doorkeeper doorkeeper_;
  double allowance_ = 0;
  Instant last_post_ = 0;
  std::deque<Partner> partners_;
  std::map<Rank, Partner*> by_rank_;
  std::vector<Entry*> injected_;
  bool flushing_ = false;
  std::uint64_t added_locally_ = 0;
  Counts taken_;  ///< Of the completions that the library has given.
  Instant last_look_for_events_ = wall_clock();
  std::array<Completion, 256> completions_;
};

}  // namespace sennit::chaos
