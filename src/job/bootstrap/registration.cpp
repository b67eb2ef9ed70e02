#include "job/bootstrap/registration.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/interface.hpp"
#include "fabric/objects/endpoint_state.hpp"
#include "job/bootstrap/hosts.hpp"
#include "job/bootstrap/rank_tree.hpp"

namespace sennit::bootstrap {
namespace {

using namespace std::chrono_literals;
using Kind = Request::Kind;
using Reason = Notice::Reason;

constexpr Duration kRetryPause = 100ms;
// How long the rank above in the tree has to get our acknowledgement of the table.
constexpr Duration kLinger = 500ms;

[[noreturn]] void throw_nonsense() {
  throw Error(Errc::protocol_error,
              "the bootstrap server's answer makes no sense: do all ranks run one version of Sennit?");
}

std::vector<Ip> own_adapters(const Settings& settings) {
  const std::vector<std::string> entries = split_interfaces(without_adapters_that_are_down(settings.interface));
  std::vector<Ip> ips;
  if (entries.size() < 2) return ips;
  const std::vector<Interface> interfaces = list_interfaces();
  for (const std::string& entry : entries)
    add_adapters(ips, std::array<Ip, 1>{choose_interface(interfaces, entry).address.ip});
  return ips;
}

}  // namespace

Registration::Registration(JobState& job, const Member& self, Options options)
    : job_(job),
      mailbox_(*job.joining),
      self_(self),
      options_(std::move(options)),
      request_{.name = job.name,
               .reply_to = mailbox_.address(),
               .adapters = own_adapters(job.fabric.settings()),
               .shape = job.launch.shape},
      target_(job.root),
      arriving_{{self.rank, self}},
      next_repeat_(now() + kRepeatPeriod) {
  if (const auto last = job.record.read()) request_.job = last->referral.job;
  if (options_.rejoins != nullptr) {
    request_.kind = Kind::rejoin;
    request_.epoch = options_.rejoins->epoch;
    request_.job = options_.rejoins->job;
  }
  mailbox_.expect(std::nullopt, kAnswerTag, max_answer_bytes(self.job_size));
  if (has_had_job() || is_this_machine(job.root)) return;
  const Address relay = Relay::address_for(job.root, request_.name);
  relay_ = Relay::try_open(job.domain, relay);
  if (!relay_) target_ = relay;
}

// A surviving job may yet announce itself to a new server. A rank that knows its members waits as long as they live.
bool Registration::has_lost_its_job() const {
  if (!has_had_job()) return false;
  return !options_.on_unserved || (request_.job == 0 && now() - heard_since_ >= job_.fabric.settings().peer_timeout);
}

AddressTable Registration::run(const JoinWait& wait) {
  if (auto address_table = work_until(wait.deadline(), wait)) return std::move(*address_table);
  if (heard_ ? heard_ != Reason::admitted : target_ == job_.root) throw_unserved();
  request_.kind = Kind::give_up;
  target_ = job_.root;
  arriving_ = {{self_.rank, self_}};
  relay_.reset();
  in_flight_.reset();
  retry_at_ = {};
  if (auto address_table = work_until(now() + kPeerTimeout, wait)) return std::move(*address_table);
  heard_.reset();
  throw_unserved();
}

std::optional<AddressTable> Registration::work_until(Time deadline, const JoinWait& wait) {
  while (now() < deadline) {
    collect_from_relay();
    const Time retry_at = now() < retry_at_ ? retry_at_ : kNever;
    report();
    const Time next_look = std::min(relay_ ? now() + kRelayPeriod : wait.next_check(), retry_at);
    const auto transfer = mailbox_.next(std::min({deadline, next_look, next_repeat_}));
    if (!mailbox_.endpoint().is_open()) throw Error(Errc::out_of_resources, "cannot join the job: memory has run out");
    if (!transfer) {
      still_waiting(wait);
      look_for_older_version();
      if (now() >= next_repeat_) repeat();  // Only now that nothing is left to read, as after a pause.
    } else if (transfer->message == in_flight_) {
      report_ended(transfer->status);
    } else if (transfer->received(kAnswerTag)) {
      if (auto address_table = take(*transfer)) return address_table;
      mailbox_.expect(std::nullopt, kAnswerTag, max_answer_bytes(self_.job_size));
      wait.interrupt();
    }
  }
  return std::nullopt;
}

// At the default level, a large job says this once for each machine. The bootstrap server names the missing ranks.
void Registration::still_waiting(const JoinWait& wait) const {
  const std::string_view what = !heard_                      ? "an answer from"
                                : heard_ == Reason::admitted ? "the other ranks to report to"
                                : heard_ == Reason::running  ? "a rank of the running job, which is known to"
                                                             : "another job to end, which has";
  const bool speaks = relay_ || (heard_ != Reason::admitted && target_ == job_.root);
  wait.still_waiting(
      fmt::format("{} the bootstrap server at {} (this is rank {} of {} in '{}'){}", what, job_.root.to_string(),
                  self_.rank, self_.job_size, job_.launch.name, heard_ ? "" : obstacle_to_root(job_.root)),
      speaks ? LogLevel::warn : LogLevel::info);
}

// A rank that finds no room here is heard when it repeats its request.
void Registration::collect_from_relay() {
  for (std::size_t taken = 0; relay_ && taken < self_.job_size; ++taken) {
    const std::optional<Request> request = relay_->next();
    if (!request) return;
    add_adapters(request_.adapters, request->adapters);
    Members& members = request->kind == Kind::repeat ? repeating_ : arriving_;
    for (const Member& member : request->members) {
      if (members.size() <= self_.job_size) members.insert_or_assign(member.rank, member);
    }
  }
}

void Registration::repeat() {
  const bool admitted = heard_ == Reason::admitted && request_.kind == Kind::arrive;
  (admitted ? repeating_ : arriving_).insert_or_assign(self_.rank, self_);
  repeat_due_ = true;
  next_repeat_ = now() + kRepeatPeriod;
}

// The server of version 0.3 is in epoch 0, and is silent to any other. This sends it nothing but hellos, and ever more
// rarely, since a silent server is more likely to be overloaded.
void Registration::look_for_older_version() {
  if (heard_ || target_ != job_.root) return in_epoch_0_.reset();
  if (in_epoch_0_) {
    const auto watch = in_epoch_0_->next(now());
    if (watch || now() >= next_repeat_) in_epoch_0_.reset();
    if (watch && watch->status == Errc::version_mismatch) report_ended(watch->status);
  } else if (now() >= next_repeat_ && std::has_single_bit(++unanswered_repeats_)) {
    try {
      in_epoch_0_.emplace(job_.domain, Address{job_.address.ip}, 0, 0).expect(job_.root, kWatchTag, 0);
    } catch (const Error&) {
      in_epoch_0_.reset();  // A link of ours is down.
    }
  }
}

void Registration::report() {
  repeat_due_ = repeat_due_ && !repeating_.empty();
  if (in_flight_ || now() < retry_at_ || (arriving_.empty() && !repeat_due_)) return;
  Request request = request_;
  if (arriving_.empty()) request.kind = Kind::repeat;
  Members& members = arriving_.empty() ? repeating_ : arriving_;
  while (!members.empty() && request.members.size() < Request::kMaxMembers)
    request.members.push_back(members.extract(members.begin()).mapped());
  in_flight_ = std::make_shared<Message>(encode(request));
  mailbox_.send(target_, kRequestTag, in_flight_);
}

// The relay's ranks repeat their own requests, so only ours needs sending again.
void Registration::report_ended(Status status) {
  in_flight_.reset();
  if (status.ok()) return gone_since_.reset();
  repeat();
  if (std::exchange(target_, job_.root) != job_.root) {
    // The relay has gone, so go to the server directly. But it has most likely gone with the table, which is then on
    // its way to all ranks of this machine, and of every other.
    if (heard_ == Reason::admitted) retry_at_ = now() + time_for_table(job_.launch.founders()) - kRepeatPeriod;
    return;
  }
  retry_at_ = now() + kRetryPause;
  const std::string root = job_.root.to_string();
  if (status == Errc::version_mismatch)
    throw Error(status.code(), fmt::format("cannot join the job at {}: {}", root, explain(status.code())));
  if (status == Errc::peer_refused) {
    throw Error(
        status.code(),
        fmt::format(
            "cannot join the job: the bootstrap server at {} holds another key, or disagrees "
            "about encryption: give all ranks the same ~/.sennit/key, or set the same SENNIT_KEY on each machine",
            root));
  }
  const bool has_answered = status == Errc::session_reset || status == Errc::peer_restarted;
  const bool stays_away =
      !has_answered && heard_ == Reason::admitted && now() - heard_at_ >= job_.fabric.settings().peer_timeout;
  if (stays_away && options_.replaces_server) return replace_server();
  if (options_.on_unserved) options_.on_unserved();
  if (stays_away || options_.rejoins != nullptr || has_outlived_server()) {
    throw Error(status.code(), fmt::format("cannot join the job: the bootstrap server at {} has gone: {}", root,
                                           explain(status.code())));
  }
}

// To a rank that has been in a job, the root is not late. But silence may be a partition, and a new server may yet
// come.
bool Registration::has_outlived_server() {
  if (request_.job == 0 || options_.on_unserved) return false;
  if (!mailbox_.endpoint().last_words_of(mailbox_.peers().insert(job_.root))) {
    gone_since_.reset();
    return false;
  }
  if (!gone_since_) gone_since_ = now();
  return now() - *gone_since_ >= job_.fabric.settings().peer_timeout;
}

// A running job finds its replacements through the new server. A job that has yet to start fails, unless rank 0
// returns.
void Registration::replace_server() {
  job_.try_to_host_root();
  if (!job_.server) return;  // Another rank has done so, or the server is only paused.
  mailbox_.send(job_.root, kRequestTag,
                encode(Request{.kind = Kind::ended, .members = {{0, self_.job_size, {}}}, .name = request_.name}));
}

std::optional<AddressTable> Registration::take(const TransferResult& transfer) {
  if (!transfer.status.ok() && transfer.status != Errc::truncated) return std::nullopt;
  std::optional<Answer> answer = decode_answer(*transfer.message);
  if (!answer || std::holds_alternative<Rejoined>(*answer)) throw_nonsense();
  if (const auto* refusal = std::get_if<Refusal>(&*answer))
    throw Error(refusal->code, "cannot join the job: " + refusal->text);
  if (const auto* notice = std::get_if<Notice>(&*answer)) {
    take(*notice);
    return std::nullopt;
  }
  auto& table = std::get<AddressTable>(*answer);
  if (table.rank_addresses.size() != job_.launch.founders()) throw_nonsense();
  // Only a first request is answered with the rank's predecessor, and only in a job that does not survive failures.
  const bool lists_us = table.rank_addresses[self_.rank] == self_.rank_address;
  if (!lists_us && (table.pass_on || options_.rejoins != nullptr)) return std::nullopt;
  if (!lists_us && options_.on_running)
    throw Error(Errc::invalid_argument, "cannot join the job: it is running already, and without `survive`");
  note_adapters(table.adapters);
  job_.end_waiting_epoch();  // Passing the table on may take as long as the others' patience.
  if (table.pass_on) pass_on(table, transfer.message);
  if (lists_us) mailbox_.endpoint().close(kLinger);
  return std::move(table);
}

void Registration::take(const Notice& notice) {
  for (const Member& member : notice.members) {
    if (relay_ && member != self_) relay_->tell(member, notice);
  }
  if (std::ranges::count(notice.members, self_) == 0) return;
  if (notice.reason == Reason::admitted && !std::exchange(was_admitted_, true)) job_.record.note_admission();
  heard_at_ = now();
  if (std::exchange(heard_, notice.reason) != notice.reason) heard_since_ = heard_at_;
  if (heard_ == Reason::other_job && (!job_.launch.follows_other_jobs || has_lost_its_job())) throw_unserved();
  if (heard_ == Reason::other_job && options_.on_unserved) options_.on_unserved();
  if (heard_ != Reason::running) return;
  if (options_.on_running) return options_.on_running();
  throw Error(Errc::invalid_argument,
              "cannot join the job: it is running already, and takes a replacement only if that sets `survive` too");
}

// A child that is slow to take the table, and the children of one that is dead, get it from the server.
void Registration::pass_on(const AddressTable& address_table, const std::shared_ptr<Message>& encoded) {
  const std::vector<Rank> children = RankTree(address_table.rank_addresses).children(self_.rank);
  for (const Rank child : children) mailbox_.send(address_table.rank_addresses[child].joining(), kAnswerTag, encoded);
  const Time deadline = now() + kPeerTimeout;
  for (std::size_t ended = 0; ended < children.size() && now() < deadline;) {
    if (const auto transfer = mailbox_.next(deadline)) ended += transfer->message == encoded ? 1 : 0;
  }
}

void Registration::throw_unserved() const {
  const std::string root = job_.root.to_string();
  if (heard_ == Reason::running)
    throw Error(Errc::timed_out, "cannot join the job: waited in vain for a running rank to answer");
  if (heard_ == Reason::other_job) {
    throw Error(job_.launch.follows_other_jobs ? Errc::timed_out : Errc::written_off,
                fmt::format("cannot join the job: the one at {} has finished, or is another: its name is not '{}', its "
                            "size is not {}, or its rank {} has ended in order. Give all ranks of a job the same name",
                            root, job_.launch.name, self_.job_size, self_.rank));
  }
  throw Error(
      Errc::timed_out,
      fmt::format("cannot join the job: no answer from the bootstrap server at {}, so rank 0 never arrived, or has "
                  "left, or a firewall blocks that port (try `sennit doctor`){}",
                  root, obstacle_to_root(job_.root)));
}

Inquiry::Inquiry(Mailbox& mailbox, const Address& root, const RefreshQuestion& question)
    : mailbox_(mailbox), root_(root), question_(question) {
  mailbox.expect(root, kAnswerTag, max_answer_bytes(question.job_size));
  mailbox.send(root, kRequestTag,
               encode(Request{.kind = Kind::refresh,
                              .epoch = question.since,
                              .members = question.recovering,
                              .job = question.job,
                              .reply_to = mailbox.address(),
                              .question = number_}));
}

// The server drops a question for which it has no memory, so the answer has a deadline once the question has arrived.
std::optional<Rejoined> Inquiry::await(Time until) {
  while (const auto transfer = mailbox_.next(until)) {
    if (transfer->sent(kRequestTag)) deadline_ = now() + kPeerTimeout;
    if (!transfer->received(kAnswerTag)) continue;
    if (auto rejoined = take(*transfer)) return rejoined;
    mailbox_.expect(root_, kAnswerTag, max_answer_bytes(question_.job_size));
  }
  if (now() >= deadline_) fail(Errc::timed_out, "it has not answered");
  return std::nullopt;
}

std::optional<Rejoined> Inquiry::take(const TransferResult& transfer) const {
  // Bounces are scarce, so an early one counts too: a server that has once lost its port has lost the job.
  if (transfer.status == Errc::peer_unreachable &&
      fabric::Access::state(mailbox_.endpoint())->has_bounced(root_, began_))
    throw ServerGone(Errc::peer_unreachable,
                     fmt::format("cannot ask the bootstrap server at {}: its port is closed", root_.to_string()));
  if (!transfer.status.ok()) fail(transfer.status.code(), explain(transfer.status.code()));
  std::optional<Answer> answer = decode_answer(*transfer.message);
  if (!answer) throw_nonsense();
  const auto* refusal = std::get_if<Refusal>(&*answer);
  if (refusal != nullptr && (refusal->code == Errc::closed || refusal->code == Errc::try_again))
    throw Error(refusal->code, refusal->text);
  if (refusal != nullptr) fail(refusal->code, refusal->text);
  auto* rejoined = std::get_if<Rejoined>(&*answer);
  if (rejoined == nullptr || rejoined->question != number_) return std::nullopt;  // It is for the port's last user.
  const auto fits = [&](const Member& member) { return member.fits(question_.job_size); };
  if (rejoined->job != question_.job || !std::ranges::all_of(rejoined->members, fits) ||
      rejoined->epoch < question_.since || (rejoined->epoch == question_.since && !rejoined->members.empty()))
    throw_nonsense();
  note_adapters(rejoined->adapters);
  return std::move(*rejoined);
}

void Inquiry::fail(Errc code, std::string_view why) const {
  throw Error(code, fmt::format("cannot ask the bootstrap server at {}: {}", root_.to_string(), why));
}

}  // namespace sennit::bootstrap
