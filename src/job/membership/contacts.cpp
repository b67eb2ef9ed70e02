#include "job/membership/contacts.hpp"

namespace sennit::membership {
namespace {

using collectives::Transfer;
using namespace std::chrono_literals;

constexpr Tag kReportTag = Contacts::kFirstTag, kNeverSentTag = Contacts::kFirstTag + 1;
// Some failures are reported at once, so trying again must not become a spin.
constexpr Duration kRetryGap = 100ms;
// When a rack is lost, hundreds of accusations are made within a second. They are flooded in batches.
constexpr Duration kFloodGap = 50ms;
// A slot has a member and a few candidates. Further strangers are not heard until some of those have gone.
constexpr std::size_t kMostContactsPerSlot = 4;

}  // namespace

Contacts::Contacts(collectives::Channel& channel, Membership& membership, std::size_t slots,
                   std::function<void(std::uint64_t)> keep_words)
    : channel_(channel),
      membership_(membership),
      slots_(slots),
      report_bytes_(max_report_bytes(slots)),
      keep_words_(std::move(keep_words)) {
  leave_last_words();
}

void Contacts::leave_last_words() {
  const std::uint64_t words = membership_.last_words();
  if (std::exchange(last_words_, words) == words) return;
  if (keep_words_) keep_words_(words);
  channel_.leave_last_words(words);
}

void Contacts::completed(const Completion& completion, Time now) {
  now_ = now;
  static_cast<collectives::Listener*>(completion.context)->completed(completion);
}

void Contacts::ReportReceive::completed(const Completion& completion) {
  posted = false;
  if (!completion.status.ok()) return;
  const auto report = decode_report({buffer.get(), completion.size}, owner->slots_);
  if (!report) return;
  const auto& view = owner->membership_.view();
  const bool is_known = owner->contacts_.contains(report->sender) || (view && view->contains(report->sender));
  if (!is_known && owner->contacts_.size() >= kMostContactsPerSlot * owner->slots_) return;
  owner->membership_.take(*report);
  Contact& sender = owner->contact_for(report->sender);
  sender.met = true;
  if (report->news != owner->membership_.news()) return;
  // The end is told both ways, so that neither waits for an acknowledgement from a process that has exited.
  sender.knows_end = owner->membership_.finished();
  if (!sender.knows_end) sender.news = owner->membership_.news_for(sender.member);
}

void Contacts::Contact::completed(const Completion& completion) {
  if (completion.operation == Operation::send) {
    sending = {};
    met = met || completion.status.ok();
  } else {
    watching = false;
  }
  if (!completion.status.ok() && completion.status != Errc::canceled) failed(completion.status.code());
}

void Contacts::Contact::failed(Errc reason) {
  news = votes = 0;
  resting_until = owner.now_ + kRetryGap;
  // A session may be left over from an earlier owner of the port. Its end says nothing of this one.
  if (reason == Errc::try_again || (reason == Errc::peer_restarted && !met)) return;
  if (reason != Errc::session_reset) reply.reset();
  if (reason != Errc::session_reset && owner.membership_.finished()) news = owner.membership_.news_for(member);
  if (reason == Errc::peer_unreachable && owner.membership_.finished() && !knows_end) owner.missed_one_ = true;
  owner.membership_.contact_failed(member, reason, owner.last_words_of(member));
}

// Where the port has a new owner nobody answers for the member, but its machine may have told us unasked.
std::optional<std::uint64_t> Contacts::last_words_of(const Member& member) {
  const std::optional<std::uint64_t> answer = channel_.last_words_of(member.monitor);
  if (answer.value_or(0) != 0 || !membership_.view()) return answer;
  const std::optional<std::uint64_t> told = channel_.words_left_at(member.monitor);
  return told && Minority::are_words_of(member, *told, *membership_.view()) ? told : answer;
}

void Contacts::look_for_silence() {
  Duration wait = membership_.patience();
  // This process has been paused, and would take all its contacts for overdue before they could answer.
  if (next_look_ != Time{} && now_ - next_look_ > wait / 4) {
    next_look_ = now_ + wait / 2;
    return;
  }
  for (const auto& [member, contact] : contacts_) {
    if (!contact.watching) continue;
    const Duration left = membership_.patience() - channel_.silence_of(member.monitor);
    if (left <= Duration::zero()) membership_.contact_overdue(member);
    if (left > Duration::zero()) wait = std::min(wait, std::max(left, kFloodGap));
  }
  next_look_ = now_ + wait;
}

Time Contacts::run(Time now) {
  now_ = now;
  if (now >= next_look_) look_for_silence();
  Time next = std::min(membership_.run(now), next_look_);
  leave_last_words();
  listen();
  if (const std::uint64_t news = membership_.news().digest(); news != flooded_) {
    if (now < next_flood_) return std::min(next, next_flood_);
    flooded_ = news;
    next_flood_ = membership_.news().suspicions.by_counter.empty() ? now : now + kFloodGap;
  }
  Membership::Links links = membership_.links();
  for (const auto& [member, link] : links) contact_for(member);
  for (const auto& [member, with_view] : membership_.take_replies()) {
    Contact& contact = contact_for(member);
    contact.reply = with_view || contact.reply.value_or(false);
  }
  all_told_ = membership_.finished();
  for (auto entry = contacts_.begin(); entry != contacts_.end();) {
    auto& [member, contact] = *entry;
    const bool linked = links.contains(member);
    const Time due = serve(contact, links[member]);
    const bool owed = due != kNever || !contact.sending.empty();
    next = std::min(next, due);
    if (owed && linked && !contact.knows_end) all_told_ = false;
    entry = linked || owed || contact.watching ? std::next(entry) : contacts_.erase(entry);
  }
  return next;
}

Time Contacts::serve(Contact& contact, const Membership::Link& link) {
  if (contact.watching && !link.watched) channel_.cancel(contact);
  const std::uint64_t news = membership_.news_for(contact.member);
  const bool lacks = (link.gets_news && news != contact.news) || (link.votes != 0 && link.votes != contact.votes);
  const bool must_watch = link.watched && !contact.watching,
             must_send = (lacks || contact.reply) && contact.sending.empty();
  if (!must_watch && !must_send) return kNever;
  if (now_ < contact.resting_until) return contact.resting_until;

  const auto post = [&](Transfer::Kind kind, Tag tag, Bytes bytes) {
    return channel_.post(
        {.kind = kind, .peer = &contact.member.monitor, .tag = tag, .bytes = bytes, .listener = &contact});
  };
  Status status;
  if (must_watch) contact.watching = (status = post(Transfer::Kind::receive, kNeverSentTag, {})).ok();
  if (must_send && status.ok()) {
    contact.sending = encode(membership_.report_for(contact.member, contact.reply.value_or(false)));
    status = post(Transfer::Kind::send, kReportTag, contact.sending);
    if (!status.ok()) contact.sending = {};
    if (status.ok()) std::tie(contact.news, contact.votes, contact.reply) = std::tuple(news, link.votes, std::nullopt);
  }
  if (status.ok()) return kNever;
  contact.failed(status.code());
  return now_;
}

void Contacts::listen() {
  for (ReportReceive& slot : receives_) {
    if (slot.posted) continue;
    slot.owner = this;
    if (!slot.buffer) slot.buffer = std::make_unique_for_overwrite<std::byte[]>(report_bytes_);
    const Transfer receive{.kind = Transfer::Kind::receive,
                           .tag = kReportTag,
                           .bytes = {slot.buffer.get(), report_bytes_},
                           .listener = &slot};
    const Status status = channel_.post(receive);
    if (status == Errc::out_of_resources) throw std::bad_alloc();  // The endpoint has stopped, and will hear no more.
    slot.posted = status.ok();
  }
}

}  // namespace sennit::membership
