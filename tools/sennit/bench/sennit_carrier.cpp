#include "bench/carrier.hpp"
#include "bench/station.hpp"

namespace sennit::tool::bench {
namespace {

class SennitCarrier final : public Carrier {
 public:
  SennitCarrier(PeerGroup& group, const Payloads& payloads, bool first_contact)
      : rank_(group.rank()),
        payloads_(payloads),
        first_contact_(first_contact),
        host_(group.host()),
        station_(std::in_place, payloads, host_),
        addresses_(group.job().all_gather(station_->endpoint().address())) {}

  void prepare(const Part& part) override {
    if (first_contact_ && !part.receives && !part.partners.empty()) {
      earlier_.merge(station_->take_tally());
      station_.emplace(payloads_, host_);
    }
    receives_posted_ = 0;
    post_receives(part, station_->most_receives());
  }

  void move(const Part& part) override {
    post_receives(part, SIZE_MAX);
    if (!part.receives && !part.partners.empty()) {
      const Peer to = station_->insert(addresses_[part.partners[0]]);
      for (std::size_t number = 0; number < part.messages; ++number) {
        station_->send(to, part.tag(rank_, number), part.size);
      }
    }
    station_->complete_all();
  }

  Tally take_tally() override {
    earlier_.merge(station_->take_tally());
    return std::exchange(earlier_, {});
  }

 private:
  /// Goes on where the last call stopped.
  void post_receives(const Part& part, std::size_t most) {
    const std::size_t all = part.receives ? part.partners.size() * part.messages : 0;
    for (; receives_posted_ < std::min(all, most); ++receives_posted_) {
      const std::size_t partner = receives_posted_ / part.messages, number = receives_posted_ % part.messages;
      const int sender = part.partners[partner];
      const Peer from = first_contact_ ? kAnyPeer : station_->insert(addresses_[sender]);
      station_->receive(from, part.tag(sender, number), part.buffer(partner, number));
    }
  }

  int rank_;
  const Payloads& payloads_;
  bool first_contact_;
  Address host_;
  std::optional<Station> station_;
  std::vector<Address> addresses_;
  std::size_t receives_posted_ = 0;
  Tally earlier_;  ///< Of stations that have been replaced.
};

}  // namespace

std::unique_ptr<Carrier> make_sennit_carrier(PeerGroup& group, const Payloads& payloads, bool first_contact) {
  return std::make_unique<SennitCarrier>(group, payloads, first_contact);
}

}  // namespace sennit::tool::bench
