#include "job/membership/contacts.hpp"

namespace sennit::membership {
namespace {

using collectives::Transfer;
using namespace std::chrono_literals;

constexpr Tag kReportTag = Contacts::kFirstTag;
// Some failures are reported at once, so trying again must not become a spin.
constexpr Duration kRetryGap = 100ms;
// A slot has a member and a few candidates. Further strangers are not heard until some of those have gone.
constexpr std::size_t kMostContactsPerSlot = 4;
constexpr std::size_t kFirstReportBytes = 2048;
// Each receive that is posted may truncate a report once, and others' reports may take the longer ones.
constexpr std::size_t kMostTruncations = 64;

}  // namespace

Contacts::Contacts(collectives::Channel& channel, Membership& membership, std::size_t slots,
                   std::function<void(std::uint64_t)> keep_words)
    : channel_(channel),
      membership_(membership),
      slots_(slots),
      report_bytes_(kFirstReportBytes),
      keep_words_(std::move(keep_words)),
      flood_pace_(slots) {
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
  if (completion.status == Errc::truncated)
    owner->report_bytes_ =
        std::clamp<std::size_t>(completion.data, owner->report_bytes_, max_report_bytes(owner->slots_));
  if (!completion.status.ok()) return;
  const auto decoded = decode_report({buffer.get(), completion.size}, owner->slots_, owner->membership_.store());
  if (completion.size > kFirstReportBytes) owner->report_bytes_ = kFirstReportBytes;
  if (!decoded) return;
  const Report& report = decoded->report;
  const auto& view = owner->membership_.view();
  const bool is_known = owner->contacts_.contains(report.sender) || (view && view->contains(report.sender));
  if (!is_known && owner->contacts_.size() >= kMostContactsPerSlot * owner->slots_) return;
  if (decoded->lack == Lack::nothing) owner->membership_.take(report);
  Contact& sender = owner->contact_for(report.sender);
  sender.met = true;
  sender.our_lack = decoded->lack;
  sender.its_lack = std::max(sender.its_lack, report.lack);
  if (sender.our_lack != Lack::nothing || sender.its_lack != Lack::nothing)
    sender.reply = sender.reply.value_or(false) || (sender.its_lack == Lack::view && view);
  if (decoded->lack != Lack::nothing || report.news != owner->membership_.news()) return;
  // The end is told both ways, so that neither waits for an acknowledgement from a process that has exited.
  sender.knows_end = owner->membership_.finished();
  if (!sender.knows_end) sender.news = owner->membership_.news_for(sender.member);
}

void Contacts::Contact::completed(const Completion& completion) {
  if (completion.operation == Operation::send) {
    const bool needs_room = completion.status == Errc::truncated && ++truncations < kMostTruncations;
    if (needs_room && post(Transfer::Kind::send, kReportTag, sending).ok()) return;
    truncations = 0;
    sending = std::vector<std::byte>();  // Unlike `{}`, this frees its memory.
    met = met || completion.status.ok();
  } else {
    watching = false;
  }
  if (!completion.status.ok() && completion.status != Errc::canceled) failed(completion.status.code());
}

Status Contacts::Contact::post(Transfer::Kind kind, Tag tag, Bytes bytes) {
  if (doubt == Doubt::raised) doubt = Doubt::settled;
  return owner.channel_.post(
      {.kind = kind, .peer = &member.monitor, .tag = tag, .bytes = bytes, .data = bytes.size(), .listener = this});
}

bool Contacts::Contact::may_have_others_session() const {
  const auto& view = owner.membership_.view();
  return !met && doubt != Doubt::settled && view && view->contains(member) &&
         std::ranges::count(view->former, member.monitor, &Member::monitor) != 0;
}

void Contacts::Contact::failed(Errc reason) {
  news = votes = 0;
  resting_until = owner.now_ + kRetryGap;
  // A session may be left over from an earlier owner of the port. Its end says nothing of this one.
  if (reason == Errc::try_again || (reason == Errc::peer_restarted && !met)) return;
  if ((reason == Errc::peer_exited || reason == Errc::peer_closed) && may_have_others_session()) {
    doubt = Doubt::raised;
    return;
  }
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

// What a contact's machine says of it may be older than our patience. So it is sent a report first, which it has the
// last quarter to acknowledge.
void Contacts::look_for_silence() {
  const Duration patience = membership_.patience(), grace = patience / 4;
  // If this process has been paused, it would take its contacts for overdue before it has read their answers.
  const bool was_paused = now_ - next_look_ > grace;
  Duration wait = patience - grace;
  bool hears_another_machine = false;
  std::vector<const Member*> doubted;
  for (auto& [member, contact] : contacts_) {
    const Duration silence = contact.watching ? channel_.silence_of(member.monitor) : Duration();
    const Duration left = patience - grace - silence;
    if (left > Duration::zero()) {
      if (contact.watching && membership_.news().suspicions.suspected(member.slot))
        membership_.contact_in_touch(member, channel_.last_local_proof_of(member.monitor), now_);
      hears_another_machine |= contact.watching && contact.met && !member.shares_machine(membership_.self());
      contact.overdue_at = kNever;
      wait = std::min(wait, std::max(left, grace / 4));
      continue;
    }
    if (contact.overdue_at == kNever) contact.reply = contact.reply.value_or(false);
    if (contact.overdue_at == kNever || was_paused) contact.overdue_at = now_ + (was_paused ? patience : grace);
    if (now_ >= contact.overdue_at) membership_.contact_overdue(member);
    if (now_ < contact.overdue_at) wait = std::min({wait, contact.overdue_at - now_, grace});
    if (now_ >= contact.overdue_at && membership_.doubts_machine_of(member, silence)) doubted.push_back(&member);
  }
  // In a large job, a machine that is cut off takes long to suspect so many that it misses its quorum.
  if (!hears_another_machine && !membership_.is_machine_a_quorum()) last_isolated_ = now_;
  for (const Member* member : doubted)
    membership_.machine_unheard(*member, std::min(channel_.press_machine_of(member->monitor), now_ - last_isolated_));
  next_look_ = now_ + (doubted.empty() ? wait : std::min(wait, grace / 4));
}

Time Contacts::run(Time now) {
  now_ = now;
  if (now >= next_look_) look_for_silence();
  if (const Member* predecessor = membership_.unheard_predecessor()) {
    if (const auto words = last_words_of(*predecessor)) membership_.take_last_words({predecessor->slot, *words});
  }
  Time next = std::min(membership_.run(now), next_look_);
  leave_last_words();
  listen();
  if (const std::uint64_t news = membership_.news().digest(); news != flooded_) {
    const News& flood = membership_.news();
    const Time due = flood.revoked ? next_flood_ : std::max(next_flood_, next_flood_of_spares_);
    if (now < due) return std::min(next, due);
    flooded_ = news;
    const Time paced = flood_pace_.note_flood(now, membership_.members_on_machine(), membership_.patience());
    next_flood_ = flood.suspicions.by_counter.empty() ? now : paced;
    next_flood_of_spares_ = flood.spares.empty() ? now : paced;
  }
  Membership::Links links = membership_.links();
  for (const auto& [member, link] : links) contact_for(member);
  for (const auto& [member, with_view] : membership_.take_replies()) {
    Contact& contact = contact_for(member);
    contact.reply = with_view || contact.reply.value_or(false);
  }
  const bool is_out = membership_.is_out();
  all_told_ = membership_.finished() || is_out;
  for (auto entry = contacts_.begin(); entry != contacts_.end();) {
    auto& [member, contact] = *entry;
    const bool linked = links.contains(member);
    const Time due = serve(contact, links[member]);
    const bool owed = due != kNever || !contact.sending.empty();
    next = std::min(next, due);
    if (owed && (linked || is_out) && !contact.knows_end) all_told_ = false;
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

  Status status;
  if (must_watch) contact.watching = (status = contact.post(Transfer::Kind::watch)).ok();
  if (must_send && status.ok()) {
    Report report = membership_.report_for(contact.member, contact.reply.value_or(false));
    report.lack = contact.our_lack;
    const bool names_tables = std::exchange(contact.its_lack, Lack::nothing) == Lack::nothing;
    contact.sending = encode(std::move(report), names_tables ? membership_.store() : nullptr);
    status = contact.post(Transfer::Kind::send, kReportTag, contact.sending);
    if (!status.ok()) contact.sending = {};
    if (status.ok()) std::tie(contact.news, contact.votes, contact.reply) = std::tuple(news, link.votes, std::nullopt);
  }
  if (status.ok()) return kNever;
  contact.failed(status.code());
  return now_;
}

void Contacts::listen() {
  for (ReportReceive& slot : receives_) {
    if (slot.posted && slot.size_bytes < report_bytes_) channel_.cancel(slot);
    if (slot.posted) continue;
    slot.owner = this;
    if (std::exchange(slot.size_bytes, report_bytes_) != report_bytes_ || !slot.buffer)
      slot.buffer = std::make_unique_for_overwrite<std::byte[]>(report_bytes_);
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
