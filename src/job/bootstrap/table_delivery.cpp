#include "job/bootstrap/table_delivery.hpp"

namespace sennit::bootstrap {

TableDelivery::TableDelivery(Mailbox& mailbox, std::vector<RankAddress> rank_addresses,
                             std::shared_ptr<Message> encoded)
    : mailbox_(mailbox), rank_addresses_(std::move(rank_addresses)), encoded_(std::move(encoded)) {}

void TableDelivery::serve(Rank rank) {
  unserved_[rank_addresses_[rank].control()] = rank;
  mailbox_.send(rank_addresses_[rank].control(), kAnswerTag, encoded_);
  deadline_ = now() + kPeerTimeout;
}

void TableDelivery::serve_children_of(Rank parent) {
  for (const Rank child : tree_.children(parent)) serve(child);
}

// A rank may have died while it waited for the others, or its machine's first packets may be very late. Then we serve
// its children, and leave a copy on its way to it that it need not pass on.
void TableDelivery::take(const TransferResult& transfer) {
  if (transfer.message != encoded_) return;
  const auto rank = unserved_.extract(*transfer.peer);
  if (!rank || transfer.status.ok()) return;
  serve_children_of(rank.mapped());
  mailbox_.send(rank.key(), kAnswerTag, encode(AddressTable{.rank_addresses = rank_addresses_}));
}

}  // namespace sennit::bootstrap
