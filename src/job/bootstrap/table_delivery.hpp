// Sends the address table one level down the tree of ranks, and further where a rank cannot pass it on.
#pragma once

#include <map>

#include "job/bootstrap/mailbox.hpp"
#include "job/bootstrap/rank_tree.hpp"

namespace sennit::bootstrap {

class TableDelivery {
 public:
  /// Sends nothing yet. `encoded` is the table as it travels, and asks its receiver to pass it on.
  TableDelivery(Mailbox& mailbox, std::vector<RankAddress> rank_addresses, std::shared_ptr<Message> encoded);

  void serve(Rank rank);
  void serve_children_of(Rank parent);
  /// Call with every result of the mailbox while the delivery is `under_way`.
  void take(const TransferResult& transfer);

  /// Whether a rank has yet to take the table, and still has time to.
  bool under_way() const { return !unserved_.empty() && now() < deadline_; }
  Time deadline() const { return deadline_; }

 private:
  Mailbox& mailbox_;
  const std::vector<RankAddress> rank_addresses_;
  const std::shared_ptr<Message> encoded_;
  const RankTree tree_{rank_addresses_};
  std::map<Address, Rank> unserved_;  ///< The ranks to which the table is on its way, by their control addresses.
  Time deadline_{};                   ///< When the latest of those sends will have ended, unless it never matches.
};

}  // namespace sennit::bootstrap
