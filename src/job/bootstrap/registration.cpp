#include "job/bootstrap/registration.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "job/bootstrap/table_delivery.hpp"

namespace sennit::bootstrap {
namespace {

using namespace std::chrono_literals;

// How often the relay looks for its machine's ranks. Those that come in one period share a message.
constexpr Duration kRelayPeriod = 20ms;
constexpr Duration kRetryPause = 100ms;

template <class Expected>
Expected open_answer(const TransferResult& transfer) {
  auto answer = decode_answer(*transfer.message);
  if (const auto* refusal = answer ? std::get_if<Refusal>(&*answer) : nullptr) {
    throw Error(refusal->code, "cannot join the job: " + refusal->text);
  }
  if (!answer || !std::holds_alternative<Expected>(*answer)) {
    throw Error(Errc::protocol_error,
                "the bootstrap server's answer makes no sense: do all ranks run one version of Sennit?");
  }
  return std::get<Expected>(std::move(*answer));
}

}  // namespace

Registration::Registration(Mailbox& mailbox, const Address& root, const Member& self, Request::Kind kind)
    : mailbox_(mailbox), root_(root), self_(self), kind_(kind), unreported_{self} {
  mailbox_.expect(std::nullopt, kAnswerTag, max_answer_bytes(self.job_size));
}

void Registration::use_relay(Domain& domain) {
  relay_ = Relay::try_open(domain, root_);
  if (relay_) return;
  mailbox_.expect(Relay::address_for(root_), kConfirmationTag, 0);
  mailbox_.send(Relay::address_for(root_), kRequestTag, encode(Request{.members = std::exchange(unreported_, {})}));
}

AddressTable Registration::run(const JoinWait& wait) {
  if (auto address_table = work_until(wait.deadline(), wait)) return std::move(*address_table);
  if (std::ranges::count(unreported_, self_) > 0) throw_unanswered();
  mailbox_.send(root_, kRequestTag, encode(Request{.kind = Request::Kind::give_up, .members = {self_}}));
  if (auto address_table = work_until(now() + kPeerTimeout, wait)) return std::move(*address_table);
  throw_unanswered();
}

std::optional<AddressTable> Registration::work_until(Time deadline, const JoinWait& wait) {
  while (now() < deadline) {
    if (relay_) std::ranges::copy(relay_->collect(), std::back_inserter(unreported_));
    report();
    const bool must_look_again = relay_ || (in_flight_ == 0 && !unreported_.empty());
    const auto transfer = mailbox_.next(std::min(deadline, must_look_again ? now() + kRelayPeriod : wait.next_check()));
    if (!transfer) {
      still_waiting(wait);
      continue;
    }
    if (transfer->received(kAnswerTag)) {
      if (transfer->status.ok()) return accept(*transfer);
      mailbox_.expect(std::nullopt, kAnswerTag, max_answer_bytes(self_.job_size));
    }
    if (transfer->sent(kRequestTag) && transfer->peer == root_) report_ended(transfer->status);
    // The relay has failed us, so go to the bootstrap server directly.
    if (transfer->received(kConfirmationTag) && !transfer->status.ok()) unreported_.push_back(self_);
  }
  return std::nullopt;
}

// At the default level, a large job says this once for each machine. The bootstrap server names the missing ranks.
void Registration::still_waiting(const JoinWait& wait) const {
  const bool unanswered = std::ranges::count(unreported_, self_) > 0;
  const std::string_view what = unanswered ? "an answer from" : "the other ranks to report to";
  wait.still_waiting(fmt::format("{} the bootstrap server at {} (this is rank {} of {})", what, root_.to_string(),
                                 self_.rank, self_.job_size),
                     unanswered || relay_ ? LogLevel::warn : LogLevel::info);
}

void Registration::report() {
  if (in_flight_ > 0 || unreported_.empty() || now() < retry_at_) return;
  in_flight_ = std::min(unreported_.size(), Request::kMaxMembers);
  const Request request{.kind = kind_, .members = {unreported_.data(), unreported_.data() + in_flight_}};
  mailbox_.send(root_, kRequestTag, encode(request));
}

void Registration::report_ended(Status status) {
  const std::span reported(unreported_.data(), std::exchange(in_flight_, 0));
  if (status == Errc::version_mismatch) {
    throw Error(status.code(), fmt::format("cannot join the job at {}: {}", root_.to_string(), explain(status.code())));
  }
  if (status == Errc::peer_refused) {
    throw Error(status.code(),
                fmt::format("cannot join the job: the bootstrap server at {} holds another key, or disagrees "
                            "about encryption: give every machine the same SENNIT_KEY or key file",
                            root_.to_string()));
  }
  if (!status.ok()) {
    retry_at_ = now() + kRetryPause;
    return;
  }
  for (const Member& member : reported) {
    if (member != self_) relay_->confirm(member);
  }
  unreported_.erase(unreported_.begin(), unreported_.begin() + std::ssize(reported));
}

AddressTable Registration::accept(const TransferResult& transfer) {
  auto address_table = open_answer<AddressTable>(transfer);
  if (address_table.rank_addresses.size() != self_.job_size)
    throw Error(Errc::protocol_error, "the address table is of another job");
  // The address table may overtake the delivery ACK for our last report.
  if (relay_) report_ended(Errc::ok);
  if (address_table.pass_on) pass_on(address_table, transfer.message);
  return address_table;
}

void Registration::pass_on(const AddressTable& address_table, const std::shared_ptr<Message>& encoded) {
  TableDelivery delivery(mailbox_, address_table.rank_addresses, encoded);
  for (delivery.serve_children_of(self_.rank); delivery.under_way();) {
    if (const auto transfer = mailbox_.next(delivery.deadline())) delivery.take(*transfer);
  }
}

void Registration::throw_unanswered() const {
  throw Error(
      Errc::timed_out,
      fmt::format("cannot join the job: no answer from the bootstrap server at {}, so rank 0 never arrived, or has "
                  "left, or a firewall blocks that UDP port (try `sennit doctor`)",
                  root_.to_string()));
}

Rejoined ask_who_rejoined(Mailbox& mailbox, const Address& root, const Member& self, std::uint32_t epoch,
                          const OnWait& on_wait) {
  mailbox.expect(root, kAnswerTag, max_answer_bytes(self.job_size));
  mailbox.send(root, kRequestTag, encode(Request{Request::Kind::refresh, epoch, {self}}));
  while (true) {
    const auto transfer = mailbox.next(now() + kOnWaitPeriod);
    if (!transfer && on_wait) on_wait();
    if (!transfer || !transfer->received(kAnswerTag)) continue;
    if (transfer->status.ok()) return open_answer<Rejoined>(*transfer);
    throw Error(transfer->status.code(), fmt::format("cannot ask the bootstrap server at {}: {}", root.to_string(),
                                                     explain(transfer->status.code())));
  }
}

}  // namespace sennit::bootstrap
