#include "mpirun/roster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <utility>

namespace sennit::tool {

void Roster::take(std::string_view news) {
  std::istringstream words{std::string(news)};
  std::string event, name, text;
  words >> event >> name;
  uses_sennit_ |= event == "opened" || event == "joined";
  if (int status = 0; event == "returned" && words >> status) returned_[name] = status;
  if (int status = 0; event == "aborted" && words >> status) abort_status_ = abort_status_.value_or(status);
  if (Rank rank; event == "joined" && words >> text >> rank.has_ulfm >> rank.wrapper) {
    rank.is_declared_failed = ranks_[name].is_declared_failed && !ranks_[name].has_exited;
    rank.is_watched = ranks_[name].is_watched && !ranks_[name].has_exited;
    ranks_[name] = std::move(rank);
    owners_[text] = name;
  }
  if (event == "failed" && std::getline(words, text)) {  // Its machine may be lost before its own news has left.
    Rank& failed = ranks_[owners_.try_emplace(name, name).first->second];
    if (!std::exchange(failed.is_declared_failed, true)) fmt::print(stderr, "sennit:{}\n", text);
    failed.has_ulfm = true;
  }
  const auto found = ranks_.find(name);
  if (found == ranks_.end()) return;
  Rank& rank = found->second;
  rank.ends_job |= event == "ended";
  rank.saw_outage |= event == "outage";
  if (event == "leaving" || event == "exited") words >> rank.has_finalized >> rank.exit_status;
  if (event == "alive") rank.alive_at = now_;
  rank.is_watched |= event == "watched";
  rank.has_exited |= event == "exited";
  rank.is_said_over |= event == "over";
}

// Signs of life are due from then on.
void Roster::note_closed(const std::string& name) {
  if (const auto found = ranks_.find(name); found != ranks_.end() && found->second.is_watched)
    found->second.alive_at = now_;
}

void Roster::note_lost_machine(std::string_view reason) {
  fmt::print(stderr, "sennit: {}.\n", reason);
  has_lost_machine_ = true;
}

void Roster::pass(Duration time) {
  now_ += time;
  for (const auto& [name, rank] : ranks_) {
    if (!abandoned_at_ && rank.saw_outage && is_over(rank)) abandoned_at_ = now_;
  }
}

bool Roster::is_long_ago(std::optional<Duration> time) const {
  constexpr std::chrono::seconds kBetweenSignsOfLife(1);
  return time && now_ - *time - kBetweenSignsOfLife > peer_timeout_;
}

bool Roster::is_over(const Rank& rank) const {
  if (rank.is_watched) return rank.is_said_over;
  if (returned_.contains(rank.wrapper)) return true;
  return (rank.wrapper == "-" || rank.has_failed()) && (rank.is_said_over || rank.exit_status >= 0);
}

bool Roster::is_fatal(const Rank& rank) const {
  return rank.ends_job || (ends_at_crash_ && !rank.has_ulfm && rank.has_crashed());
}

bool Roster::is_over() const {
  if (abort_status_) return true;
  bool has_failure = false, has_work = false, has_saver = false, is_any_told = false;
  for (const auto& [name, rank] : ranks_) {
    is_any_told |= rank.saw_outage;
    if (is_over(rank) && is_fatal(rank)) return true;
    const bool is_lost =
        !is_over(rank) && (is_long_ago(rank.alive_at) || (rank.is_declared_failed && !rank.has_exited));
    has_failure |= rank.has_failed() || is_lost;
    if (is_over(rank) || is_lost) continue;
    has_work = true;
    has_saver |= rank.saw_outage || rank.alive_at;
  }
  if (has_lost_machine_ && !is_any_told && !has_saver) return true;
  // By then, whoever waited for the silent rank has been told too. The rest may wait for ever for those that have left.
  return (has_failure && !has_work) || (is_long_ago(abandoned_at_) && !has_saver);
}

int Roster::status_of_survivor(const Rank& rank) const {
  if (rank.wrapper == "-") return rank.exit_status < 0 ? 1 : rank.exit_status;
  const auto found = returned_.find(rank.wrapper);
  return found != returned_.end() ? found->second : 1;
}

int Roster::status(int launchers) const {
  if (abort_status_) return std::max(*abort_status_, 1);
  bool is_finished = !has_lost_daemon_ && !has_lost_machine_, has_failure_under_ulfm = false;
  std::optional<int> highest;
  for (const auto& [name, rank] : ranks_) {
    if (rank.ends_job) return 1;
    if (rank.has_ulfm && rank.has_failed()) {
      has_failure_under_ulfm = true;
      continue;
    }
    is_finished &= (is_over(rank) || (!rank.is_watched && rank.has_finalized)) && !rank.saw_outage && !is_fatal(rank);
    if (rank.has_ulfm) highest = std::max(highest.value_or(0), status_of_survivor(rank));
  }
  if (has_failure_under_ulfm && is_finished && highest) return *highest;
  if (launchers != 0) return launchers;
  return is_finished && !has_failure_under_ulfm ? highest.value_or(0) : 1;
}

}  // namespace sennit::tool
