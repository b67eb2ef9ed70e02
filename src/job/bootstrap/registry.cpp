#include "job/bootstrap/registry.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::bootstrap {
namespace {

constexpr std::size_t kMissingListLetters = 400;

Refusal already_running() {
  return {Refusal::kAlreadyRunning, "it is running already, and takes a replacement only if that sets `survive` too"};
}

}  // namespace

std::vector<Registry::Reply> Registry::handle(const Request& request) {
  if (request.kind == Request::Kind::announce) return take_announcement(request);
  std::vector<Reply> replies;
  for (const Member& member : request.members) {
    if (member.job_size != rank_addresses_.size() || member.rank >= rank_addresses_.size() ||
        member.rank_address == RankAddress{}) {
      const std::string text = fmt::format("this is rank {} of {}, but the bootstrap server is for a job of {} ranks",
                                           member.rank, member.job_size, rank_addresses_.size());
      replies.push_back({member.rank_address.control(), Refusal{Errc::invalid_argument, text}});
    } else if (request.kind == Request::Kind::inquire) {
      if (announced_) replies.push_back({member.rank_address.control(), referral()});
    } else if (announced_ && !started()) {
      replies.push_back({member.rank_address.control(), already_running()});
    } else if (started()) {
      if (auto answer = answer_late(request, member))
        replies.push_back({member.rank_address.control(), std::move(*answer)});
    } else {
      admit(member, replies);
      if (request.kind != Request::Kind::arrive) std::ranges::move(abandon(), std::back_inserter(replies));
    }
  }
  return replies;
}

std::vector<Registry::Reply> Registry::take_announcement(const Request& request) {
  std::vector<Reply> replies = abandon();
  for (Reply& reply : replies) reply.answer = already_running();
  if (!announced_ || request.epoch >= announced_->epoch) announced_ = {request.epoch, request.members};
  return replies;
}

Answer Registry::referral() const {
  if (announced_->members.empty()) return Refusal{Errc::written_off, "it has finished"};
  return *announced_;
}

void Registry::admit(const Member& member, std::vector<Reply>& replies) {
  const RankAddress& earlier = rank_addresses_[member.rank];
  if (!registered(member.rank)) {
    ++arrived_;
  } else if (earlier.control() != member.rank_address.control()) {
    // If this is a restart, nobody hears it. If it is a mistake, the earlier process must not wait for ever.
    const std::string text =
        fmt::format("rank {} was also claimed by the process at {}; give each process a rank of its own", member.rank,
                    member.rank_address.address.to_string());
    replies.push_back({earlier.control(), Refusal{Errc::invalid_argument, text}});
  }
  rank_addresses_[member.rank] = member.rank_address;
  if (started())
    replies.push_back({rank_addresses_[0].control(), AddressTable{.pass_on = true, .rank_addresses = rank_addresses_}});
}

std::optional<Answer> Registry::answer_late(const Request& request, const Member& member) {
  const bool known = rank_addresses_[member.rank] == member.rank_address;
  if (request.kind == Request::Kind::refresh) {
    Rejoined rejoined{.epoch = epoch_};
    for (const auto& [rank, epoch] : rejoined_in_) {
      if (epoch > request.epoch) rejoined.members.push_back({rank, member.job_size, rank_addresses_[rank]});
    }
    return rejoined;
  }
  // A replacement gets the view from some member, so that this one machine need not send every one of them a table.
  if (!known && announced_) return already_running();
  // A repeat: its address table is on the way.
  if (known && request.kind != Request::Kind::give_up) return std::nullopt;
  if (request.kind == Request::Kind::rejoin) {
    rank_addresses_[member.rank] = member.rank_address;
    rejoined_in_[member.rank] = ++epoch_;
  }
  return AddressTable{.epoch = epoch_, .rank_addresses = rank_addresses_};
}

std::vector<Registry::Reply> Registry::abandon() {
  if (started() || arrived_ == 0) return {};
  const Refusal refusal{Errc::timed_out, fmt::format("{} never arrived ({} of {} did): see that they started, hold the "
                                                     "job's key and reach the bootstrap server over UDP",
                                                     missing_ranks(), arrived_, rank_addresses_.size())};
  std::vector<Reply> replies;
  for (Rank rank = 0; rank < rank_addresses_.size(); ++rank) {
    if (registered(rank)) replies.push_back({rank_addresses_[rank].control(), refusal});
  }
  *this = Registry(rank_addresses_.size());
  return replies;
}

std::string Registry::missing_ranks() const {
  std::string list;
  for (Rank first = 0; first < rank_addresses_.size(); ++first) {
    if (registered(first)) continue;
    if (!list.empty()) list += ", ";
    if (list.size() > kMissingListLetters) {
      list += "...";
      break;
    }
    Rank last = first;
    while (last + 1 < rank_addresses_.size() && !registered(last + 1)) ++last;
    list += first == last ? fmt::format("{}", first) : fmt::format("{}-{}", first, last);
    first = last;
  }
  return fmt::format("rank{} {}", rank_addresses_.size() - arrived_ > 1 ? "s" : "", list);
}

}  // namespace sennit::bootstrap
