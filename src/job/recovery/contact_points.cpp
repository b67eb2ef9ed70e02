#include "job/recovery/contact_points.hpp"

#include "job/bootstrap/hosts.hpp"

namespace sennit::recovery {

using namespace bootstrap;
using bootstrap::Request;

namespace {

using membership::Membership;

// How often the job calls for a replacement.
constexpr Duration kRoundGap = std::chrono::milliseconds(100);
// A contact point answers as soon as it can. So a replacement inquires again only in case that has restarted, or all
// the members that it named are gone.
constexpr Duration kInformedRoundGap = kRepeatPeriod;
// Each replacement fetches the view from one of these, so they share that work when many come at once.
constexpr std::size_t kMembersAnnounced = 32;
// A running elastic job calls at so many of the machines that it has last lost, so often.
constexpr std::size_t kMachinesRecalled = 64;
constexpr Duration kRecallGap = ContactPoints::kTimeToBeCalled / 4;  // A lookup takes a round, and the call another.

}  // namespace

ContactPoints::ContactPoints(Fabric& fabric, Mailbox& mailbox, Membership& membership, const Options& options)
    : fabric_(fabric),
      mailbox_(mailbox),
      membership_(membership),
      root_(options.root),
      local_{mailbox.address().ip, root_.port},
      is_root_elsewhere_(root_.ip != Address{}.ip && !is_this_machine(root_)),
      slots_(options.slots),
      name_(options.name),
      shape_(options.shape),
      record_(options.record),
      named_root_(options.named_root, local_),
      root_machine_(is_this_machine(root_) ? local_.ip : root_.ip) {
  mailbox_.expect(std::nullopt, kAnswerTag, max_answer_bytes(kMembersAnnounced));
  if (const auto last = record_.read()) follow(last->referral);
  if (!is_this_machine(root_))
    try_to_open();  // There, the port is for the job's own server, which may be yet to start.
}

void ContactPoints::take(const TransferResult& transfer) {
  if (transfer.sent(kRequestTag)) busy_.erase(busy_.find(*transfer.peer));
  if (transfer.sent(kRequestTag) && !transfer.status.ok()) inquiry_gap_ = kShortestInquiryGap;
  // The process that had the contact point is gone, and the job may be calling there.
  const bool lost_local = transfer.sent(kRequestTag) && transfer.peer == local_ && !transfer.status.ok();
  if (lost_local && membership_.standing() == Membership::Standing::candidate && !is_this_machine(root_)) try_to_open();
  if (transfer.sent(kRequestTag) && transfer.peer == root_) root_answers_ = transfer.status.ok();
  if (transfer.received(kWatchTag)) return root_failed(transfer.status.code());
  if (!transfer.received(kAnswerTag) || !mailbox_.endpoint().is_open()) return;
  mailbox_.expect(std::nullopt, kAnswerTag, max_answer_bytes(kMembersAnnounced));
  const std::optional<Answer> answer = decode_answer(*transfer.message);
  if (!answer) return;
  if (const auto* notice = std::get_if<bootstrap::Notice>(&*answer)) take_notice(*notice, transfer.sender);
  if (const auto* refusal = std::get_if<Refusal>(&*answer)) refusal_ = *refusal;
  if (const auto* referral = std::get_if<Rejoined>(&*answer)) {
    const bool had_proxy = wants_proxy();
    referred_ |= follow(*referral);
    if (had_proxy && referred_) last_inquiry_ = now();  // These members have a round's time, before the root is asked.
  }
}

bool ContactPoints::wants_proxy() const {
  return inquires_at_root_ && job_ == 0 && is_root_elsewhere_ && shape_.first_size != 0 &&
         membership_.self().slot >= shape_.first_size;
}

void ContactPoints::take_notice(const bootstrap::Notice& notice, const Address& sender) {
  using enum bootstrap::Notice::Reason;
  const bool is_from_proxy = sender == local_ && wants_proxy();
  has_met_root_ |= sender == root_;
  if ((sender == root_ || is_from_proxy) && (notice.reason == admitted || notice.reason == abandoned))
    has_start_failed_ = notice.reason == abandoned;
  if (!is_from_proxy) return;
  if (notice.reason == other_job) {
    if (std::exchange(asks_root_itself_at_, Time{}) != Time{}) last_inquiry_ = {};
    return;
  }
  asks_root_itself_at_ = kNever;
  root_answers_ = notice.reason == admitted;
  has_met_root_ |= root_answers_;
}

bool ContactPoints::follow(const Rejoined& referral) {
  const auto fits = [this](const bootstrap::Member& member) { return member.fits(slots_); };
  if (referral.members.empty() || !std::ranges::all_of(referral.members, fits)) return false;
  if (membership_.standing() != Membership::Standing::candidate || (job_ != 0 && referral.job != job_)) return false;
  if (referral.epoch < referred_view_) return false;
  std::vector<membership::Member> members;
  for (const bootstrap::Member& member : referral.members)
    members.push_back(to_member(member.rank, member.rank_address));
  membership_.introduce_to(std::move(members), referral.job);
  job_ = referral.job;
  referred_view_ = referral.epoch;
  return true;
}

void ContactPoints::record(const Request& current) {
  if (!current.members.empty()) record_.write({root_, local_.ip, {current.epoch, current.members, current.job}});
}

// Its restart can then find out that the members are gone, when no contact point is left either. A founder may yet
// start over in a later job, and so may a spare that has taken a loopback address by mistake.
void ContactPoints::record_as_spare() {
  const membership::View* const view = membership_.view().get();
  if (view == nullptr || !view->is_elastic() || membership_.self().slot < shape_.first_size) return;
  if (view->members.empty() || is_loopback(local_) != is_loopback(view->members.front().monitor)) return;
  if (std::exchange(recorded_view_, view->number) != view->number) record(announcement());
}

void ContactPoints::enter_view() {
  const membership::View& view = *membership_.view();
  const Request current = announcement();
  record(current);
  using enum bootstrap::RankRecord::Standing;
  if (view.is_elastic()) record_.note(view.phase == membership::Phase::halted ? halted : running);
  if (view.number == 0) root_machine_ = view.members.front().monitor.ip;
  const bool speaks_for_machine = membership_.leads_machine();
  if (speaks_for_machine && view.phase != membership::Phase::finished) try_to_open();
  if (server_) server_->belong_to(view.job);
  if (speaks_for_machine) send(local_, current);
  if (view.members.front() == membership_.self() && root_ != local_ && has_root_machine()) send(root_, current);
  watch_root();
}

Time ContactPoints::keep_pulse(Time now) {
  if (shape_.first_size == 0) return kNever;
  if (now < next_pulse_) return next_pulse_;
  record_.note_pulse(pulse_ += 2);
  return next_pulse_ = now + kRepeatPeriod;
}

Time ContactPoints::run(Time now) {
  if (membership_.standing() == Membership::Standing::candidate) {
    record_as_spare();
    // The job's own server says in answer to an arrival whether the job is running. It has enough to do while all
    // start.
    if (local_ == root_ && !inquires_at_root_) return kNever;
    const Time due = last_inquiry_ + (referred_ ? kInformedRoundGap : inquiry_gap_);
    if (now < due) return due;
    last_inquiry_ = now;
    inquiry_gap_ = next_inquiry_gap(inquiry_gap_);
    inquire(local_);
    // The process that has the contact point may be paused, or the port may be something else's.
    if (wants_proxy()) asks_root_itself_at_ = std::min(asks_root_itself_at_, now + kRepeatPeriod);
    const bool has_proxy = wants_proxy() && now < asks_root_itself_at_;
    // Thousands of spares may wait all night, and their sponsors tell them all that the root could.
    if (inquires_at_root_ && !has_proxy && membership_.seeks_sponsor() && root_ != local_ && root_.ip != Address{}.ip)
      inquire(root_);
    return now + inquiry_gap_;
  }
  if (membership_.standing() != Membership::Standing::member) return kNever;

  const membership::View& view = *membership_.view();
  if (announced_view_ != view.number) enter_view();
  announced_view_ = view.number;
  if (membership_.leads_minority()) return call_for_proof(now);
  next_call_for_proof_ = kNever;
  if (view.is_elastic() && calls_for_replacements()) return call_for_spares(now);
  if (view.vacant.empty() || !calls_for_replacements()) return kNever;
  if (now < next_round_) return next_round_;
  next_round_ = now + kRoundGap;
  for (const membership::Slot slot : view.vacant) {
    const Address machine{membership_.last_running_view()->find(slot)->monitor.ip, root_.port};
    if (!busy_.contains(machine)) announce(machine);
  }
  return next_round_;
}

Time ContactPoints::call_for_spares(Time now) {
  const membership::View& view = *membership_.view();
  if (view.former.empty() || membership_.finished()) return kNever;
  const bool is_halted = view.phase == membership::Phase::halted;
  next_round_ = std::min(next_round_, now + (is_halted ? kRoundGap : kRecallGap));
  if (now < next_round_) return next_round_;
  std::set<Address> machines;
  for (const membership::Member& lost : view.former | std::views::reverse) {
    const bool has_room = is_halted || machines.size() < kMachinesRecalled;
    if (has_room && view.find(lost.slot) == nullptr) machines.insert({lost.monitor.ip, root_.port});
  }
  if (view.find(0) == nullptr && now >= next_lookup_) {
    next_lookup_ = now + kRecallGap;
    if (const std::optional<Address> root = named_root_.look()) machines.insert(*root);
  }
  for (const Address& machine : machines) {
    if (!busy_.contains(machine)) announce(machine);
  }
  return next_round_ = now + (is_halted ? kRoundGap : kRecallGap);
}

// Replacements bring the last words of their predecessors, but a machine that was started anew must first hear of us.
Time ContactPoints::call_for_proof(Time now) {
  next_call_for_proof_ = std::min(next_call_for_proof_, now + kInformedRoundGap);
  if (now < next_call_for_proof_) return next_call_for_proof_;
  for (const membership::Member& member : membership_.view()->members) {
    const Address machine{member.monitor.ip, root_.port};
    if (membership_.lacks_words_of(member) && !busy_.contains(machine)) announce(machine);
  }
  return next_call_for_proof_ = now + kInformedRoundGap;
}

// No detour leads to a contact point, so two machines call, of which one may be cut off from it.
bool ContactPoints::calls_for_replacements() const {
  const Table<membership::Member>& members = membership_.view()->members;
  const auto second =
      std::ranges::find_if(members, [&](const auto& each) { return !each.shares_machine(members.front()); });
  return members.front() == membership_.self() || (second != members.end() && *second == membership_.self());
}

void ContactPoints::try_to_open() try {
  if (!server_) server_.emplace(fabric_, local_, slots_, name_, RootProxy::Options{root_, slots_, name_, shape_});
} catch (const Error&) {
  return;  // Another process of this machine has it.
}

// Once its slots have gone elsewhere, that machine may start other jobs.
bool ContactPoints::has_root_machine() const {
  return std::ranges::any_of(membership_.last_running_view()->members,
                             [this](const membership::Member& member) { return member.monitor.ip == root_machine_; });
}

void ContactPoints::watch_root() {
  const Table<membership::Member>& members = membership_.view()->members;
  const auto watcher = std::ranges::find_if(members, [this](const auto& each) { return each.monitor.ip != root_.ip; });
  if (watcher == members.end() || *watcher != membership_.self() || membership_.finished() || !has_root_machine())
    return;
  if (!std::exchange(watching_root_, true)) mailbox_.expect(root_, kWatchTag, 0);
}

// A server that stays away is watched again only in the next view.
void ContactPoints::root_failed(Errc reason) {
  watching_root_ = false;
  const bool takes_part = membership_.standing() == Membership::Standing::member && !membership_.finished();
  if (reason != Errc::peer_restarted || !takes_part || !has_root_machine()) return;
  announce(root_);
  watch_root();
}

// A rank that is starting the job gets the first view with the address table, and should not ask members for it too.
void ContactPoints::inquire(const Address& at) {
  if (busy_.contains(at)) return;
  send(at, {.kind = Request::Kind::inquire,
            .epoch = inquires_at_root_ ? 0U : 1U,
            .members = {{membership_.self().slot, slots_, {}}},
            .job = job_,
            .name = name_,
            .reply_to = mailbox_.address(),
            .shape = shape_,
            .root = at == local_ && wants_proxy() ? root_ : Address{}});
}

// Members from all round the ring, so that some outlive the loss of a machine.
Request ContactPoints::announcement() const {
  const membership::View& view = *membership_.view();
  Request request{
      .kind = Request::Kind::announce, .epoch = view.number, .job = view.job, .name = name_, .ending = view.ending};
  const std::size_t size = view.members.size(), own = view.position_of(membership_.self().slot);
  const std::size_t count = view.phase == membership::Phase::finished ? 0 : std::min(kMembersAnnounced, size);
  for (std::size_t i = 0; i < count; ++i) {
    const membership::Member& member = view.members[(own + i * size / count) % size];
    request.members.push_back({member.slot,
                               slots_,
                               {.address = member.application(),
                                .control_port = member.collectives_port,
                                .monitor_port = member.monitor.port,
                                .incarnation = member.incarnation,
                                .machine = member.machine}});
  }
  return request;
}

void ContactPoints::send(const Address& to, const Request& request) {
  busy_.insert(to);
  mailbox_.send(to, kRequestTag, encode(request));
}

}  // namespace sennit::recovery
