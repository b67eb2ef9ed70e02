// Carries the checkpoint copies of a rank with notice to its *heirs*, which are ranks that stay. It uses the monitors'
// endpoints, since those also work between two epochs, and the heirs' programs take no part.
//
// Each parcel follows an offer that gives its size and its tag. A send succeeds only once the parcel is in the heir's
// buffer, so it needs no answer, and an heir refuses by a receive without room. It does so once it is handing on its
// own copies, or two ranks could each leave in the belief that the other has them.
#pragma once

#include <map>
#include <set>

#include "job/bootstrap/mailbox.hpp"
#include "job/checkpoint/ledger.hpp"
#include "job/membership/membership.hpp"

namespace sennit::recovery {

/// It shares the monitor's mailbox, and is used under the monitor's lock.
class HandOver {
 public:
  HandOver(bootstrap::Mailbox& mailbox, const membership::Membership& membership, checkpoint::Ledger& ledger);

  void take(const bootstrap::TransferResult& transfer);
  /// Refuses all further offers of this epoch. Returns whether the ledger has all parcels that were accepted before.
  bool begin_giving(std::uint32_t epoch);
  /// Whether this parcel has reached the monitor at `heir` in the epoch of `begin_giving`, or is on its way.
  bool has_sent(const Address& heir, const checkpoint::ParcelLabel& label) const {
    return sent_.contains({heir, label});
  }
  void send(const Address& heir, const checkpoint::Parcel& parcel);
  bool is_sending() const { return !under_way_.empty(); }

 private:
  struct Offer {
    std::uint64_t size_bytes;
    std::uint32_t epoch, serial;
  };

  void accept(const Address& sender, const Offer& offer);

  bootstrap::Mailbox& mailbox_;
  const membership::Membership& membership_;
  checkpoint::Ledger& ledger_;
  std::optional<std::uint32_t> giving_in_;  ///< The epoch of the last `begin_giving`.
  std::uint32_t serial_ = 0;                ///< That of the last offer from here.
  std::set<std::pair<Address, checkpoint::ParcelLabel>> sent_;
  std::set<Tag> under_way_;                                    ///< The tags of those sends that have not ended.
  std::map<std::pair<Address, Tag>, std::uint32_t> arriving_;  ///< The epoch of each accepted offer, until it ends.
};

}  // namespace sennit::recovery
