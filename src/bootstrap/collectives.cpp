#include "bootstrap/collectives.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/byte_order.hpp"
#include "bootstrap/rank_tree.hpp"

namespace sennit::bootstrap {
namespace {

constexpr Tag kAlarmTag = tag_on(Channel::collectives, 0);
// One for each neighbour: an alarm that is not matched on arrival is lost when its sender exits.
constexpr std::size_t kAlarmReceives = 2 * RankTree::kFanOut + 1;

}  // namespace

Collectives::Collectives(Mailbox& mailbox, Rank rank) : mailbox_(mailbox), rank_(rank) {
  for (std::size_t i = 0; i < kAlarmReceives; ++i) mailbox_.expect(std::nullopt, kAlarmTag, sizeof(Alarm));
}

void Collectives::reset(const AddressTable& address_table, std::optional<Rank> restarted) {
  const RankTree tree(address_table.rank_addresses);
  job_size_ = address_table.rank_addresses.size();
  parent_.reset();
  if (const auto parent = tree.parent(rank_))
    parent_ = {*parent, address_table.rank_addresses[*parent].control(), job_size_};
  children_.clear();
  for (const Rank child : tree.children(rank_)) {
    children_.push_back({child, address_table.rank_addresses[child].control(), tree.subtree(child).size()});
  }
  if (!parent_) gathered_order_ = tree.subtree(rank_);

  epoch_ = address_table.epoch;
  round_ = 0;
  received_.clear();
  sending_ = 0;
  sounded_ = false;
  if (alarm_ && alarm_->epoch < epoch_) alarm_.reset();
  // Neighbours that are still in an earlier epoch would wait for us for ever.
  if (restarted) sound({epoch_ - 1, 0, *restarted, static_cast<std::uint32_t>(Errc::peer_restarted)});
}

Message Collectives::all_gather(ConstBytes mine) {
  throw_if_failed();
  if (parent_) mailbox_.expect(parent_->address, data_tag(), job_size_ * mine.size());
  Message gathered = gather_up(mine);
  std::shared_ptr<Message> all;
  if (parent_) {
    ++sending_;
    mailbox_.send(parent_->address, data_tag(), std::move(gathered));
    all = receive(*parent_, job_size_ * mine.size());
  } else {
    all = std::make_shared<Message>(in_rank_order(gathered));
  }
  // This collective has succeeded here. What fails from now on fails the next.
  ++round_;
  send_down(all);
  return std::move(*all);
}

Message Collectives::gather_up(ConstBytes mine) {
  for (const Neighbour& child : children_)
    mailbox_.expect(child.address, data_tag(), child.subtree_ranks * mine.size());
  Message gathered(mine.begin(), mine.end());
  for (const Neighbour& child : children_) {
    const auto shares = receive(child, child.subtree_ranks * mine.size());
    gathered.insert(gathered.end(), shares->begin(), shares->end());
  }
  return gathered;
}

Message Collectives::in_rank_order(const Message& gathered) const {
  const std::size_t share = gathered.size() / job_size_;
  Message all(gathered.size());
  for (std::size_t i = 0; i < job_size_; ++i) {
    std::copy_n(gathered.data() + i * share, share, all.data() + gathered_order_[i] * share);
  }
  return all;
}

std::shared_ptr<Message> Collectives::receive(const Neighbour& from, std::size_t size_bytes) {
  while (!received_.contains(from.address)) {
    throw_if_failed();
    if (auto transfer = mailbox_.next(Channel::collectives, kNever)) take(std::move(*transfer));
  }
  auto message = std::move(received_.extract(from.address).mapped());
  if (message->size() != size_bytes) {
    note({epoch_, round_, from.rank, static_cast<std::uint32_t>(Errc::truncated)});
    throw_if_failed();
  }
  return message;
}

void Collectives::send_down(const std::shared_ptr<Message>& all) {
  for (const Neighbour& child : children_) mailbox_.send(child.address, data_tag(), all);
  // Every child has its receive posted, so these end soon; and then the caller is free to exit in any way.
  for (sending_ += children_.size(); sending_ > 0;) {
    if (auto transfer = mailbox_.next(Channel::collectives, kNever)) take(std::move(*transfer));
  }
}

void Collectives::take(TransferResult transfer) {
  if (transfer.received(kAlarmTag)) {
    mailbox_.expect(std::nullopt, kAlarmTag, sizeof(Alarm));
    if (transfer.message->size() == sizeof(Alarm)) note(load<Alarm>(transfer.message->data()));
  }
  if (transfer.tag != data_tag()) return;
  if (transfer.operation == Operation::send) --sending_;
  if (transfer.status.ok()) {
    if (transfer.operation == Operation::receive) received_[*transfer.peer] = std::move(transfer.message);
    return;
  }
  for (const Neighbour& neighbour : neighbours()) {
    if (neighbour.address != transfer.peer) continue;
    note({epoch_, round_, neighbour.rank, static_cast<std::uint32_t>(transfer.status.code())});
  }
}

void Collectives::note(const Alarm& alarm) {
  if (alarm.epoch < epoch_ || alarm.code > static_cast<std::uint32_t>(Errc::system)) return;
  if (!alarm_ || alarm.epoch > alarm_->epoch || (alarm.epoch == alarm_->epoch && alarm.round < alarm_->round)) {
    alarm_ = alarm;
  }
}

void Collectives::throw_if_failed() {
  if (!alarm_ || (alarm_->epoch == epoch_ && alarm_->round > round_)) return;
  if (!std::exchange(sounded_, true)) sound(*alarm_);
  const auto code = static_cast<Errc>(alarm_->code);
  if (code == Errc::truncated) {
    throw Error(
        Errc::invalid_argument,
        fmt::format("rank {} and a neighbour gave different numbers of bytes to a collective", alarm_->culprit));
  }
  throw Error(code, fmt::format("rank {} failed in a collective: {}", alarm_->culprit, explain(code)));
}

void Collectives::sound(const Alarm& alarm) {
  const ConstBytes bytes = bytes_of(alarm);
  for (const Neighbour& neighbour : neighbours()) {
    const bool silent = neighbour.rank == alarm.culprit && static_cast<Errc>(alarm.code) == Errc::peer_unreachable;
    if (!silent) mailbox_.send(neighbour.address, kAlarmTag, Message(bytes.begin(), bytes.end()));
  }
}

std::vector<Collectives::Neighbour> Collectives::neighbours() const {
  std::vector<Neighbour> all = children_;
  if (parent_) all.push_back(*parent_);
  return all;
}

}  // namespace sennit::bootstrap
