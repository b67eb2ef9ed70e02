#include "job/recovery/hand_over.hpp"

#include "base/byte_order.hpp"
#include "job/checkpoint/copy.hpp"

namespace sennit::recovery {
namespace {

using checkpoint::ParcelLabel;

constexpr Tag kOfferTag = bootstrap::kWatchTag + 1;
constexpr Tag parcel_tag(std::uint32_t serial) { return Tag{serial} << 32 | (kOfferTag + 1); }

}  // namespace

HandOver::HandOver(bootstrap::Mailbox& mailbox, const membership::Membership& membership, checkpoint::Ledger& ledger)
    : mailbox_(mailbox), membership_(membership), ledger_(ledger) {
  mailbox_.expect(std::nullopt, kOfferTag, sizeof(Offer));
}

bool HandOver::begin_giving(std::uint32_t epoch) {
  if (std::exchange(giving_in_, epoch) != epoch) {
    sent_.clear();
    under_way_.clear();
  }
  return std::ranges::none_of(arriving_, [&](const auto& entry) { return entry.second == epoch; });
}

void HandOver::send(const Address& heir, const checkpoint::Parcel& parcel) {
  const Offer offer{parcel->size(), giving_in_.value_or(0), ++serial_};
  const ConstBytes bytes = bytes_of(offer);
  mailbox_.send(heir, kOfferTag, bootstrap::Message(bytes.begin(), bytes.end()));
  mailbox_.send(heir, parcel_tag(serial_), parcel);
  under_way_.insert(parcel_tag(serial_));
  sent_.emplace(heir, load<ParcelLabel>(parcel->data()));
}

void HandOver::accept(const Address& sender, const Offer& offer) {
  const Tag tag = parcel_tag(offer.serial);
  if (offer.epoch != membership_.epoch() || giving_in_ == offer.epoch || offer.size_bytes <= sizeof(ParcelLabel) ||
      offer.size_bytes > checkpoint::kMostCopyBytes)
    return mailbox_.expect(sender, tag, 0);
  arriving_[{sender, tag}] = offer.epoch;
  try {
    mailbox_.expect(sender, tag, offer.size_bytes);
  } catch (const std::bad_alloc&) {
    mailbox_.expect(sender, tag, 0);
  }
}

void HandOver::take(const bootstrap::TransferResult& transfer) {
  const bootstrap::Message& message = *transfer.message;
  if (transfer.received(kOfferTag) && mailbox_.endpoint().is_open()) {
    mailbox_.expect(std::nullopt, kOfferTag, sizeof(Offer));
    if (message.size() == sizeof(Offer)) accept(transfer.sender, load<Offer>(message.data()));
  }
  if (!transfer.peer) return;
  if (transfer.operation == Operation::send) {
    if (under_way_.erase(transfer.tag) != 0 && !transfer.status.ok())
      sent_.erase({*transfer.peer, load<ParcelLabel>(message.data())});
  } else if (const auto offer = arriving_.extract({*transfer.peer, transfer.tag})) {
    // In a later epoch its sender has stayed after all, and the version's number may have been used again.
    if (offer.mapped() == membership_.epoch() && message.size() > sizeof(ParcelLabel))
      ledger_.keep_parcel(transfer.message);
  }
}

}  // namespace sennit::recovery
