#include "bootstrap/registry.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::bootstrap {
namespace {

constexpr std::size_t kMissingListLetters = 400;

}  // namespace

std::vector<Registry::Reply> Registry::handle(const Request& request) {
  std::vector<Reply> replies;
  for (const Member& member : request.members) {
    if (member.job_size != seats_.size() || member.rank >= seats_.size() || member.seat == Seat{}) {
      const std::string text = fmt::format("this is rank {} of {}, but the rendezvous is for a job of {} ranks",
                                           member.rank, member.job_size, seats_.size());
      replies.push_back({member.seat.control(), Refusal{Errc::invalid_argument, text}});
    } else if (started()) {
      if (auto answer = answer_late(request, member)) replies.push_back({member.seat.control(), std::move(*answer)});
    } else {
      admit(member, replies);
      if (request.kind != Request::Kind::arrive) std::ranges::move(abandon(), std::back_inserter(replies));
    }
  }
  return replies;
}

void Registry::admit(const Member& member, std::vector<Reply>& replies) {
  if (!seated(member.rank)) ++arrived_;
  seats_[member.rank] = member.seat;
  if (started()) replies.push_back({seats_[0].control(), Roster{.pass_on = true, .seats = seats_}});
}

std::optional<Answer> Registry::answer_late(const Request& request, const Member& member) {
  const bool known = seats_[member.rank] == member.seat;
  if (request.kind == Request::Kind::refresh) {
    Rejoined rejoined{.epoch = epoch_};
    for (const auto& [rank, epoch] : rejoined_in_) {
      if (epoch > request.epoch) rejoined.members.push_back({rank, member.job_size, seats_[rank]});
    }
    return rejoined;
  }
  // A repeat: its roster is on the way.
  if (known && request.kind != Request::Kind::give_up) return std::nullopt;
  if (request.kind == Request::Kind::rejoin) {
    seats_[member.rank] = member.seat;
    rejoined_in_[member.rank] = ++epoch_;
  }
  return Roster{.epoch = epoch_, .seats = seats_};
}

std::vector<Registry::Reply> Registry::abandon() {
  if (started() || arrived_ == 0) return {};
  const Refusal refusal{Errc::timed_out, missing()};
  std::vector<Reply> replies;
  for (Rank rank = 0; rank < seats_.size(); ++rank) {
    if (seated(rank)) replies.push_back({seats_[rank].control(), refusal});
  }
  *this = Registry(seats_.size());
  return replies;
}

std::string Registry::missing() const {
  std::string list;
  for (Rank first = 0; first < seats_.size(); ++first) {
    if (seated(first)) continue;
    if (!list.empty()) list += ", ";
    if (list.size() > kMissingListLetters) {
      list += "...";
      break;
    }
    Rank last = first;
    while (last + 1 < seats_.size() && !seated(last + 1)) ++last;
    list += first == last ? fmt::format("{}", first) : fmt::format("{}-{}", first, last);
    first = last;
  }
  return fmt::format(
      "rank{} {} never arrived ({} of {} did): see that they started, hold the job's key and reach the "
      "rendezvous over UDP",
      seats_.size() - arrived_ > 1 ? "s" : "", list, arrived_, seats_.size());
}

}  // namespace sennit::bootstrap
