#include "recovery/contacts.hpp"

#include <algorithm>

namespace sennit::recovery {
namespace {

using collectives::Transfer;
using namespace std::chrono_literals;

constexpr Tag kReportTag = Contacts::kFirstTag, kNeverSentTag = Contacts::kFirstTag + 1;
// Some failures are reported at once, so trying again must not become a spin.
constexpr Duration kRetryGap = 100ms;
// When a rack is lost, hundreds of accusations are made within a second. They travel in batches.
constexpr Duration kGossipGap = 2ms;
// A run reads one report for each receive, and may cost a leader a pass over all members. So the receives grow with
// the contacts, and the cost of a report does not.
constexpr std::size_t kFewestReceives = 4, kContactsPerReceive = 128;

}  // namespace

Contacts::Contacts(collectives::Channel& channel, Membership& membership, std::size_t slots)
    : channel_(channel), membership_(membership), report_bytes_(max_report_bytes(slots)) {
  leave_last_words();
}

void Contacts::leave_last_words() {
  const std::uint64_t words = membership_.last_words();
  if (std::exchange(last_words_, words) != words) channel_.leave_last_words(words);
}

void Contacts::completed(const Completion& completion, Time now) {
  now_ = now;
  static_cast<collectives::Listener*>(completion.context)->completed(completion);
}

void Contacts::ReportReceive::completed(const Completion& completion) {
  posted = false;
  if (!completion.status.ok()) return;
  const auto report = decode_report({buffer.get(), completion.size});
  if (!report) return;
  if (report->last_change.phase == Phase::finished) owner->need_no_farewell_.insert(report->sender);
  owner->membership_.take(*report, owner->now_);
}

void Contacts::Contact::completed(const Completion& completion) {
  if (completion.operation == Operation::send) {
    sending = nullptr;
  } else {
    watching = false;
  }
  owner.to_serve_.push_back(member);
  if (completion.status.ok() || completion.status == Errc::canceled) return;
  if (owner.membership_.finished() && completion.status != Errc::session_reset) owner.need_no_farewell_.insert(member);
  due = wanted;
  resting_until = owner.now_ + kRetryGap;
  owner.membership_.contact_failed(member, completion.status.code(), owner.now_,
                                   owner.channel_.last_words_of(member.monitor));
}

Time Contacts::run(Time now) {
  now_ = now;
  membership_.run(now);
  leave_last_words();
  messages_ = {};
  if (vote_version_ != membership_.vote_version() || (gossip_waits() && now >= next_gossip_)) update_contacts();
  for (const auto& [member, needs_view] : membership_.take_replies()) {
    Contact& contact = contact_for(member);
    contact.due = true;
    contact.role.needs_view |= needs_view;
    to_serve_.push_back(member);
  }
  if (now >= next_retry_) {
    next_retry_ = kNever;
    for (const auto& [member, contact] : contacts_) to_serve_.push_back(member);
  }
  listen();
  for (const Member& member : std::exchange(to_serve_, {})) {
    const auto found = contacts_.find(member);
    if (found == contacts_.end()) continue;
    Contact& contact = found->second;
    serve(contact);
    if (!contact.wanted && !contact.due && !contact.watching && !contact.sending) contacts_.erase(found);
  }
  return std::min({membership_.next_deadline(), next_retry_, gossip_waits() ? next_gossip_ : kNever});
}

bool Contacts::all_told() const {
  return !gossip_waits() && std::ranges::all_of(contacts_, [this](const auto& entry) {
    const auto& [member, contact] = entry;
    return (!contact.due && !contact.sending) || need_no_farewell_.contains(member);
  });
}

Contacts::Contact& Contacts::contact_for(const Member& member) {
  return contacts_.try_emplace(member, *this, member).first->second;
}

bool Contacts::gossip_waits() const {
  return gossip_version_ != membership_.gossip_version() || contacts_version_ != membership_.contacts_version();
}

void Contacts::update_contacts() {
  if (gossip_waits()) next_gossip_ = now_ + kGossipGap;
  contacts_version_ = membership_.contacts_version();
  const bool gossip = std::exchange(gossip_version_, membership_.gossip_version()) != membership_.gossip_version();
  const bool votes = std::exchange(vote_version_, membership_.vote_version()) != membership_.vote_version();
  const Membership::Contacts wanted = membership_.contacts();
  for (auto& [member, contact] : contacts_) {
    if (!contact.wanted || wanted.contains(member)) continue;
    contact.wanted = false;
    contact.role = {.needs_view = contact.role.needs_view};
    to_serve_.push_back(member);
  }
  for (const auto& [member, role] : wanted) {
    Contact& contact = contact_for(member);
    contact.due |=
        !contact.wanted || (gossip && role.gets_gossip) || (role.gets_votes && (votes || !contact.role.gets_votes));
    contact.wanted = true;
    const bool needs_view = role.needs_view || contact.role.needs_view;
    contact.role = role;
    contact.role.needs_view = needs_view;
    to_serve_.push_back(member);
  }
}

void Contacts::serve(Contact& contact) {
  if (contact.watching && !contact.role.watched) channel_.cancel(contact);
  const bool must_watch = contact.role.watched && !contact.watching, must_send = contact.due && !contact.sending;
  if (!must_watch && !must_send) return;
  if (now_ < contact.resting_until) {
    next_retry_ = std::min(next_retry_, contact.resting_until);
    return;
  }
  const auto post = [&](Transfer::Kind kind, Tag tag, Bytes bytes) {
    const Status status = channel_.post(
        {.kind = kind, .peer = &contact.member.monitor, .tag = tag, .bytes = bytes, .listener = &contact});
    if (status.ok()) return true;
    contact.due = contact.due && (contact.wanted || status == Errc::try_again);
    if (membership_.finished() && status != Errc::try_again) need_no_farewell_.insert(contact.member);
    contact.resting_until = now_ + kRetryGap;
    next_retry_ = now_;
    membership_.contact_failed(contact.member, status.code(), now_, channel_.last_words_of(contact.member.monitor));
    return false;
  };
  if (must_watch) contact.watching = post(Transfer::Kind::receive, kNeverSentTag, {});
  if (!must_send) return;
  const Message& report = message(contact.role.needs_view);
  if (!post(Transfer::Kind::send, kReportTag, collectives::to_send(*report))) return;
  contact.sending = report;
  contact.due = contact.role.needs_view = false;
}

void Contacts::listen() {
  while (receives_.size() < kFewestReceives + contacts_.size() / kContactsPerReceive) {
    ReportReceive& slot = receives_.emplace_back();
    slot.owner = this;
    slot.buffer = std::make_unique_for_overwrite<std::byte[]>(report_bytes_);
  }
  for (ReportReceive& slot : receives_) {
    if (slot.posted) continue;
    const Transfer receive{.kind = Transfer::Kind::receive,
                           .tag = kReportTag,
                           .bytes = {slot.buffer.get(), report_bytes_},
                           .listener = &slot};
    slot.posted = channel_.post(receive).ok();
  }
}

const Contacts::Message& Contacts::message(bool with_view) {
  Message& message = messages_[with_view ? 1 : 0];
  if (!message) message = std::make_shared<const std::vector<std::byte>>(encode(membership_.report(with_view)));
  return message;
}

}  // namespace sennit::recovery
