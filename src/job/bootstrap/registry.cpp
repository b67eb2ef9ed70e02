#include "job/bootstrap/registry.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace sennit::bootstrap {
namespace {

using Kind = Request::Kind;
using Reason = Notice::Reason;

constexpr std::size_t kMissingListLetters = 400;

Refusal also_claimed(Rank rank, const RankAddress& by) {
  return {Errc::invalid_argument,
          fmt::format("rank {} was also claimed by the process at {}; give each process a rank of its own", rank,
                      by.address.to_string())};
}

Refusal other_shape(Rank rank, membership::Shape given, membership::Shape others) {
  return {Errc::invalid_argument,
          fmt::format("rank {} gives a first size of {} and a team size of {}, but another has given {} and {}", rank,
                      given.first_size, given.team_size, others.first_size, others.team_size)};
}

}  // namespace

std::vector<Registry::Reply> Registry::handle(const Request& request, Time now) {
  switch (request.kind) {
    case Kind::announce:
      return take_announcement(request, now);
    case Kind::ended:
      take_ended(request, now);
      return {};
    case Kind::failed:
      take_failed(request);
      return {};
    case Kind::inquire:
      return take_inquiry(request, now);
    case Kind::refresh:
      return {{request.reply_to, answer_refresh(request)}};
    default:
      return take_arrivals(request, now);
  }
}

void Registry::belong_to(JobId job) {
  if (started() || job == job_) return;
  forget_arrivals();
  announced_.reset();
  job_ = job;
}

bool Registry::is_for_our_job(const Request& request) const {
  const auto fits = [this](const Member& member) { return member.fits(size()); };
  return request.name == name_ && std::ranges::all_of(request.members, fits) &&
         (request.job == 0 || request.job == job_);
}

std::vector<Registry::Reply> Registry::take_announcement(const Request& request, Time now) {
  const auto fits = [this](const Member& member) { return member.fits(size()); };
  std::vector<Reply> replies;
  if (request.name != name_ || request.job == 0 || !std::ranges::all_of(request.members, fits)) return replies;
  if (request.job != job_ && open() && !request.members.empty()) {
    for (Rank rank = 0; rank < size(); ++rank) {
      const Member waiter{rank, static_cast<std::uint32_t>(size()), rank_addresses_[rank]};
      if (registered(rank)) replies.push_back({waiter.rank_address.joining(), Notice{Reason::running, {waiter}}});
    }
    belong_to(request.job);
  }
  if (request.job != job_ || (announced_ && request.epoch < announced_->epoch)) return replies;
  announced_ = {request.epoch, request.members, job_};
  ending_ = request.ending;
  for (const auto& [rank, asker] : std::exchange(inquirers_, {})) {
    const bool still_asks = now - asker.asked_at <= kInquiryLifetime && request.epoch >= asker.first_view;
    if (still_asks && (asker.job == 0 || asker.job == job_)) replies.push_back({asker.address, referral()});
  }
  return replies;
}

void Registry::take_ended(const Request& request, Time now) {
  if (request.name != name_ || request.job != (started() ? job_ : 0)) return;
  for (const Member& member : request.members) {
    if (member.fits(size())) ended_.try_emplace(member.rank, now);
  }
}

void Registry::take_failed(const Request& request) {
  if (!started() || request.job != job_ || !is_for_our_job(request)) return;
  for (const Member& member : request.members) {
    if (rank_addresses_[member.rank].incarnation == member.rank_address.incarnation) failed_.insert(member.rank);
  }
}

std::vector<Registry::Reply> Registry::take_inquiry(const Request& request, Time now) {
  if (request.name != name_ || request.members.size() != 1 || !request.members[0].fits(size())) return {};
  const Rank rank = request.members[0].rank;
  // It takes itself for a spare, while the others wait for it.
  if (waiting() && request.job == 0 && request.shape != shape_ && rank < founders())
    return {{request.reply_to, other_shape(rank, request.shape, shape_)}};
  if (is_for_our_job(request) && (announced_ || (started() && survives()))) return {{request.reply_to, referral()}};
  const bool is_new = !inquirers_.contains(rank) || inquirers_.at(rank).address != request.reply_to;
  inquirers_.insert_or_assign(rank, Inquirer{request.reply_to, request.job, request.epoch, now});
  const bool is_spare = request.shape.first_size != 0 && rank >= request.shape.first_size;
  if (is_new && is_spare && request.job == 0 && request.root == Address{})
    return {{request.reply_to, Notice{Reason::admitted, request.members}}};
  return {};
}

Answer Registry::referral() const {
  if (!announced_) return some_founders();
  if (finished()) return Refusal{Errc::written_off, "it has finished", ending_};
  return *announced_;
}

// They may all have died before one could announce the job.
Rejoined Registry::some_founders() const {
  Rejoined referral{.job = job_};
  const std::size_t count = std::min(founders(), Request::kMaxMembers);
  for (std::size_t i = 0; i < count; ++i) {
    const auto rank = static_cast<Rank>(i * founders() / count);
    referral.members.push_back({rank, static_cast<std::uint32_t>(size()), rank_addresses_[rank]});
  }
  return referral;
}

Registry::Rejoins Registry::rejoins() const {
  Rejoins all;
  for (const auto& [rank, epoch] : rejoined_in_)
    all.emplace_back(epoch, Member{rank, static_cast<std::uint32_t>(size()), rank_addresses_[rank]});
  return all;
}

Answer Registry::answer_refresh(const Request& request) {
  if (!started() || request.job != job_)
    return Refusal{Errc::peer_restarted, "it has restarted and does not know this job, so no rank can rejoin"};
  if (request.epoch >= recovered_in_ && request.members.size() == 1 && request.members[0].fits(size())) {
    if (!ended_.empty())
      return Refusal{Errc::closed, fmt::format("rank {} has ended, so the job cannot recover", ended_.begin()->first)};
    if (!failed_.empty())
      return Refusal{Errc::try_again,
                     fmt::format("rank {} has failed, and its launcher has no restart left", *failed_.begin())};
    recovering_.insert(request.members[0].rank);
    if (recovering_.size() == size()) {
      recovering_.clear();
      recovered_in_ = ++epoch_;
      ++recoveries_;
      at_recovery_ = rejoins();
    }
  }
  // A rank that asks late is told what the others were. It meets any later restart in the next recovery, as they do.
  const auto is_listed = [this](const Member& member) {
    return member.fits(size()) && rank_addresses_[member.rank].incarnation == member.rank_address.incarnation;
  };
  const bool is_late = request.epoch < recovered_in_ && std::ranges::any_of(request.members, is_listed);
  Rejoined rejoined{
      .epoch = is_late ? recovered_in_ : epoch_, .job = job_, .question = request.question, .recoveries = recoveries_};
  for (const auto& [epoch, member] : is_late ? at_recovery_ : rejoins()) {
    if (epoch <= request.epoch) continue;
    rejoined.members.push_back(member);
    list_adapters(member.rank, rejoined.adapters);
  }
  rejoined.replaced = replaced_from(replaced_.upper_bound(request.epoch));
  return rejoined;
}

std::vector<Registry::Reply> Registry::take_arrivals(const Request& request, Time now) {
  std::vector<Reply> replies;
  std::map<Reason, std::vector<Member>> must_wait;
  for (const Member& member : request.members) {
    if (member.rank_address.joining_port == 0) continue;
    const auto reason = open() ? admit(request, member, now, replies) : answer_late(request, member, now, replies);
    if (reason) must_wait[*reason].push_back(member);
  }
  const bool hopeless = request.kind == Kind::give_up || (request.kind == Kind::repeat && awaits_ended_rank(now));
  if (hopeless && must_wait.contains(Reason::admitted) && waiting()) return abandon();
  for (auto& [reason, members] : must_wait) {
    if (request.reply_to != Address{}) replies.push_back({request.reply_to, Notice{reason, std::move(members)}});
  }
  return replies;
}

bool Registry::awaits_ended_rank(Time now) const {
  return waiting() && std::ranges::any_of(ended_, [&](const auto& entry) {
           return entry.first < founders() && !registered(entry.first) && now - entry.second >= kTimeToRelaunch;
         });
}

std::optional<Reason> Registry::admit(const Request& request, const Member& member, Time now,
                                      std::vector<Reply>& replies) {
  if (request.name != name_) return Reason::other_job;
  // A restart whose job this server has never had may have the input of an earlier job than the server's launch.
  if (request.job != 0 && request.job != job_ && request.kind != Kind::rejoin) return Reason::other_job;
  const auto refuse = [&](const RankAddress& whom, Refusal refusal) {
    replies.push_back({whom.joining(), std::move(refusal)});
    return std::nullopt;
  };
  if (request.kind == Kind::rejoin)
    return refuse(member.rank_address, {Errc::peer_restarted, "the bootstrap server has restarted"});
  if (!member.fits(size())) {
    return refuse(
        member.rank_address,
        {Errc::invalid_argument, fmt::format("this is rank {} of {}, but the bootstrap server is for a job of {} ranks",
                                             member.rank, member.job_size, size())});
  }
  if (arrived_ == 0 && request.shape.first_size <= size()) shape_ = request.shape;
  if (request.shape != shape_ || member.rank >= founders())
    return refuse(member.rank_address, other_shape(member.rank, request.shape, shape_));
  RankAddress& listed = rank_addresses_[member.rank];
  if (listed == member.rank_address) return Reason::admitted;
  if (registered(member.rank) && request.kind != Kind::arrive)
    return refuse(member.rank_address, also_claimed(member.rank, listed));
  keep_adapters(member.rank, request);
  if (registered(member.rank)) {
    // If this is a restart, nobody hears it. If it is a mistake, the earlier process must not wait for ever.
    if (listed.joining() != member.rank_address.joining())
      refuse(listed, also_claimed(member.rank, member.rank_address));
  } else if (arrived_ + 1 == founders()) {
    std::vector<RankAddress> all = rank_addresses_;
    all.resize(founders());
    all[member.rank] = member.rank_address;
    job_ = job_of(all);  // Before anything has changed, since it needs memory.
  }
  if (!registered(member.rank)) ++arrived_;
  listed = member.rank_address;
  ended_.erase(member.rank);
  if (!started()) return Reason::admitted;
  started_at_ = now;
  ended_.clear();
  announced_.reset();
  replies.push_back({rank_addresses_[0].joining(), table(true)});
  return Reason::admitted;
}

std::optional<Reason> Registry::answer_late(const Request& request, const Member& member, Time now,
                                            std::vector<Reply>& replies) {
  const Address to = member.rank_address.joining();
  if (member.fits(size()) && rank_addresses_[member.rank] == member.rank_address) {
    // If its table is late, a rank above it in the tree may have died. The lowest of a machine serves the others there.
    const bool overdue = now - started_at_ >= time_for_table(founders()) && replies.empty();
    if (!overdue && request.kind != Kind::give_up) return Reason::admitted;
    replies.push_back({to, table(request.kind != Kind::give_up && epoch_ == 0)});
    return std::nullopt;
  }
  if (!is_for_our_job(request) || finished()) return Reason::other_job;
  // A replacement gets the view from some member, so that this one machine need not send every one of them a table.
  if (survives()) return Reason::running;
  if (ended_.contains(member.rank)) return Reason::other_job;
  if (request.kind == Kind::rejoin) {
    std::uint32_t& rejoined_in = rejoined_in_[member.rank];
    if (rejoined_in > request.epoch) {
      replies.push_back({to, also_claimed(member.rank, rank_addresses_[member.rank])});
      return std::nullopt;
    }
    keep_adapters(member.rank, request);
    const std::uint64_t earlier = std::exchange(rank_addresses_[member.rank], member.rank_address).incarnation;
    if (earlier != member.rank_address.incarnation) replaced_.emplace(epoch_ + 1, earlier);
    rejoined_in = ++epoch_;
    recovering_.erase(member.rank);
    failed_.erase(member.rank);
  }
  replies.push_back({to, table(false)});
  return std::nullopt;
}

AddressTable Registry::table(bool pass_on) const {
  const auto latest = std::prev(replaced_.end(), static_cast<int>(std::min(replaced_.size(), most_replaced(size()))));
  AddressTable table{epoch_, pass_on, rank_addresses_, job_, replaced_from(latest), {}, recoveries_};
  table.rank_addresses.resize(founders());
  for (const auto& entry : adapters_) list_adapters(entry.first, table.adapters);
  return table;
}

void Registry::list_adapters(Rank rank, MachineAdapters& machines) const {
  const auto found = adapters_.find(rank);
  if (found == adapters_.end()) return;
  const Ip& first = rank_addresses_[rank].address.ip;
  std::vector<Ip> others = found->second;
  std::erase(others, first);
  add_adapters(machines[first], others);
}

void Registry::keep_adapters(Rank rank, const Request& request) {
  if (request.adapters.empty()) {
    adapters_.erase(rank);
  } else {
    adapters_.insert_or_assign(rank, request.adapters);
  }
}

std::vector<std::uint64_t> Registry::replaced_from(Replaced::const_iterator each) const {
  std::vector<std::uint64_t> page;
  for (; each != replaced_.end() && page.size() < most_replaced(size()); ++each) page.push_back(each->second);
  return page;
}

void Registry::forget_arrivals() {
  std::ranges::fill(rank_addresses_, RankAddress{});
  adapters_.clear();
  arrived_ = 0;
}

std::vector<Registry::Reply> Registry::abandon() {
  if (started() || (arrived_ == 0 && ended_.empty())) return {};
  const Refusal refusal{Errc::timed_out, fmt::format("{} never arrived ({} of {} did): see that they started, hold the "
                                                     "job's key and reach the bootstrap server over UDP",
                                                     missing_ranks(), arrived_, founders())};
  std::vector<Reply> replies;
  for (Rank rank = 0; rank < rank_addresses_.size(); ++rank) {
    if (registered(rank)) replies.push_back({rank_addresses_[rank].joining(), refusal});
  }
  for (const auto& [rank, asker] : inquirers_) {
    if (asker.job == 0 && asker.first_view == 0) replies.push_back({asker.address, Notice{Reason::abandoned, {}}});
  }
  forget_arrivals();
  return replies;
}

std::string Registry::missing_ranks() const {
  std::string list;
  for (Rank first = 0; first < founders(); ++first) {
    if (registered(first)) continue;
    if (!list.empty()) list += ", ";
    if (list.size() > kMissingListLetters) {
      list += "...";
      break;
    }
    Rank last = first;
    while (last + 1 < founders() && !registered(last + 1)) ++last;
    list += first == last ? fmt::format("{}", first) : fmt::format("{}-{}", first, last);
    first = last;
  }
  return fmt::format("rank{} {}", founders() - arrived_ > 1 ? "s" : "", list);
}

}  // namespace sennit::bootstrap
