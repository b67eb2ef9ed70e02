#include "top/job_view.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/random.hpp"
#include "top/blame.hpp"

namespace sennit::tool {
namespace {

using wire::RankSample;
using wire::Survey;

/// A sample is taken after one question, and comes back with the answer to the next. It is judged a round after that.
constexpr std::uint64_t kRoundsLate = 2;
/// One lost packet must not make a rank look silent.
constexpr std::uint64_t kRoundsUntilSilent = kRoundsLate + 2;
/// A silent rank is shown until no other has listed it or waited for it for so long.
constexpr std::uint64_t kRoundsUntilForgotten = 4 * JobView::kRoundsShown;
/// Exploring takes a rank time in proportion to the job, so it is done only at first and then in every so many rounds.
constexpr std::uint64_t kRoundsPerExploration = 4;
/// A search for a path to one rank has so long, before its machine's next rank is tried.
constexpr std::uint64_t kRoundsPerSearch = 8;
/// The slowest machine has this many times the blame of the next.
constexpr double kClearLead = 1.5;
/// Chance exceeds so many standard deviations about once in a hundred times. See journal/top.md.
constexpr double kDeviationsOfLead = 2.33;

/// A total starts again in each epoch.
double growth(std::uint64_t before, std::uint64_t now) { return double(now >= before ? now - before : now); }

double share(double part, double whole) { return whole > 0 ? part / whole : 0; }

}  // namespace

bool JobView::is_silent(const Rank& rank) const { return round_ - rank.heard_in > kRoundsUntilSilent; }

std::vector<JobView::Question> JobView::next_round(Time now) {
  ++round_;
  if (asked_at_.size() == kRoundsLate) {
    Round& round = shown_.emplace_back();
    tally(round, asked_at_.front());
    blame(round);
    asked_at_.pop_front();
    if (shown_.size() > kRoundsShown) shown_.pop_front();
  }
  asked_at_.push_back(now);
  forget_ranks_that_are_gone();

  const std::optional<Address> forwarder = choose_forwarder();
  std::vector<Question> questions;
  for (auto rank = ranks_.begin(); rank != ranks_.end(); rank = ranks_.upper_bound({rank->first.ip, 0xffff})) {
    const bool explores = round_ < kRoundsPerExploration || round_ % kRoundsPerExploration == 0;
    questions.push_back(question_for(machine_of(rank->first), explores));
    if (const auto second = forwarder ? by_way_of(*forwarder, questions.back()) : std::nullopt)
      questions.push_back(*second);
  }
  return questions;
}

// Paths are kept for pairs of ranks, so the choice must last. A rank of this machine needs no adapter to be reached.
std::optional<Address> JobView::choose_forwarder() const {
  std::optional<Address> elsewhere;
  for (const auto& [address, rank] : ranks_) {
    if (!rank.latest || round_ - rank.heard_in > kRoundsLate + 1) continue;
    if (address.ip == own_.ip) return address;
    const auto reach = reach_.find(machine_of(address));
    if (!elsewhere && reach != reach_.end() && round_ - reach->second.directly_in <= kRoundsLate) elsewhere = address;
  }
  return elsewhere;
}

std::optional<JobView::Question> JobView::by_way_of(const Address& forwarder, const Question& direct) {
  const Address machine = machine_of(direct.to);
  const Reach& reach = reach_.try_emplace(machine, Reach{round_, round_}).first->second;
  if (round_ - reach.directly_in <= 1 || machine.ip == forwarder.ip) return std::nullopt;
  std::vector<std::uint16_t> ports = direct.survey.ports;
  std::erase_if(ports, [&](std::uint16_t port) { return ranks_.at({machine.ip, port}).has_exited(); });
  if (ports.empty()) return std::nullopt;
  const std::uint64_t unanswered = round_ - reach.answered_in - 1;
  const auto last = static_cast<std::size_t>(std::ranges::lower_bound(ports, reach.port) - ports.begin());
  Question question{direct.survey, forwarder};
  question.survey.hop = unanswered != 0 ? Survey::Hop::forward_and_search : Survey::Hop::forward;
  question.survey.third = {machine.ip, ports[(last + unanswered / kRoundsPerSearch) % ports.size()]};
  return question;
}

void JobView::forget_ranks_that_are_gone() {
  std::set<int> answering;
  for (const auto& [address, rank] : ranks_) {
    if (rank.latest && !is_silent(rank) && rank.latest->rank != RankSample::kUnknownRank)
      answering.insert(rank.latest->rank);
  }
  std::erase_if(ranks_, [&](const auto& entry) {
    const Rank& rank = entry.second;
    const bool is_replaced = is_silent(rank) && rank.latest && answering.contains(rank.latest->rank);
    return is_replaced || round_ - std::max(rank.heard_in, rank.named_in) > kRoundsUntilForgotten;
  });
  std::erase_if(reach_, [&](const auto& entry) { return !knows_machine_of(entry.first); });
}

bool JobView::knows_machine_of(const Address& rank) const {
  const auto next = ranks_.lower_bound(machine_of(rank));
  return next != ranks_.end() && next->first.ip == rank.ip;
}

// The ranks take turns, so that each has the same small cost. If none is known to be well, any may be again.
JobView::Question JobView::question_for(const Address& machine, bool explores) const {
  Survey survey{.purpose = explores ? Survey::Purpose::exploration : Survey::Purpose::question,
                .round = static_cast<std::uint16_t>(round_),
                .from = own_};
  std::vector<std::uint16_t> well;
  for (auto rank = ranks_.lower_bound(machine); rank != ranks_.end() && rank->first.ip == machine.ip; ++rank) {
    if (survey.ports.size() < Survey::kMostPorts) survey.ports.push_back(rank->first.port);
    if (round_ - rank->second.heard_in <= kRoundsLate) well.push_back(rank->first.port);
  }
  const std::vector<std::uint16_t>& choices = well.empty() ? survey.ports : well;
  return {survey, {machine.ip, choices[mix(round_) % choices.size()]}};
}

std::vector<JobView::Question> JobView::take(const Survey& answer) {
  if (answer.purpose != Survey::Purpose::answer) return {};
  answered_in_ = round_;
  Reach& reach = reach_[machine_of(answer.from)];
  reach.answered_in = round_, reach.port = answer.from.port;
  if (answer.hop == Survey::Hop::direct) reach.directly_in = round_;
  for (const RankSample& sample : answer.samples) {
    const std::uint16_t age = static_cast<std::uint16_t>(round_) - sample.round;
    // A rank that our questions do not list yet took its sample at the last exploration.
    if (age > kRoundsPerExploration || age >= round_) continue;
    Rank& rank = ranks_.try_emplace({answer.from.ip, sample.port}, Rank{.heard_in = round_}).first->second;
    if (age <= kRoundsLate) rank.latest = sample, rank.heard_in = round_ - age;
  }
  std::vector<Question> questions;
  for (const Address& contact : answer.contacts) {
    const bool is_new = !knows_machine_of(contact);
    ranks_.try_emplace(contact, Rank{.heard_in = round_}).first->second.named_in = round_;
    if (is_new) questions.push_back(question_for(machine_of(contact), true));
  }
  return questions;
}

std::vector<JobView::Question> JobView::knocks() const {
  std::map<Address, std::vector<Address>> unheard;
  for (const auto& [address, rank] : ranks_) {
    if (round_ - rank.heard_in > kRoundsLate && !rank.has_exited()) unheard[machine_of(address)].push_back(address);
  }
  const Survey call{.purpose = Survey::Purpose::call, .round = static_cast<std::uint16_t>(round_), .from = own_};
  std::vector<Question> calls;
  calls.reserve(unheard.size());
  for (const auto& [machine, ranks] : unheard) calls.push_back({call, ranks[round_ % ranks.size()]});
  return calls;
}

void JobView::take_bounce(const Address& from) {
  const auto found = ranks_.find(from);
  if (found != ranks_.end() && !found->second.has_exited()) found->second.bounced_in = round_;
}

void JobView::tally(Round& round, Time taken_at) {
  for (auto& [address, rank] : ranks_) {
    Tally& tally = round[machine_of(address)];
    if (!rank.latest || rank.latest == rank.judged) continue;
    const RankSample& sample = *rank.latest;
    ++tally.samples;
    tally.waiting += sample.is_waiting != 0;
    if (sample.is_waiting != 0 && sample.waits_for.port != 0 && sample.waits_for.ip != address.ip)
      ++tally.waited_for[machine_of(sample.waits_for)];
    if (const std::optional<RankSample> before = std::exchange(rank.judged, sample)) {
      const double seconds = to_seconds(taken_at - rank.judged_at);
      tally.sent += share(growth(before->bytes_sent, sample.bytes_sent), seconds);
      tally.received += share(growth(before->bytes_received, sample.bytes_received), seconds);
      tally.shared += share(growth(before->shm_bytes_sent, sample.shm_bytes_sent), seconds);
      tally.packets += growth(before->packets_sent, sample.packets_sent);
      tally.retransmissions += growth(before->retransmissions, sample.retransmissions);
    }
    rank.judged_at = taken_at;
  }
}

void JobView::blame(Round& round) {
  std::map<Address, RankSample> samples;
  for (auto [address, sample, is_silent] : ranks()) {
    if (is_silent) sample.is_waiting = 0;
    samples.emplace_hint(samples.end(), address, sample);
  }
  // A machine bounces only about one packet a second, so its other silent ranks may be next.
  std::set<Address> bouncing, ended;
  for (const auto& [address, rank] : ranks_) {
    if (rank.has_exited() && round_ - rank.bounced_in < kRoundsShown) bouncing.insert(machine_of(address));
  }
  for (const auto& [address, rank] : ranks_) {
    if (rank.has_exited() || (is_silent(rank) && bouncing.contains(machine_of(address)))) ended.insert(address);
  }
  for (const auto& [address, blame] : share_blame(samples, ended)) {
    Rank& rank = ranks_.at(address);
    Tally& tally = round[machine_of(address)];
    tally.blame += blame.share;
    if (round_ - rank.heard_in > kRoundsLate && !is_silent(rank)) tally.stale_blame += blame.share;
    if (blame.is_awaited) rank.named_in = round_;
  }
}

// A paired test: if the two were alike, each round's difference would as soon have had the other sign.
bool JobView::leads_beyond_chance(const Address& leader, const Address& other) const {
  double sum = 0, squares = 0;
  for (const Round& round : shown_) {
    const auto ours = round.find(leader), theirs = round.find(other);
    double lead = theirs != round.end() ? -theirs->second.blame : 0;
    if (ours != round.end() && ours->second.blame > 0) {
      // A sample that is used again is no further evidence.
      lead = (lead + ours->second.blame) * (1 - ours->second.stale_blame / ours->second.blame);
    }
    sum += lead, squares += lead * lead;
  }
  return sum > kDeviationsOfLead * std::sqrt(squares);
}

std::optional<Address> JobView::slowest() const {
  const std::vector<MachineRow> rows = machines();
  if (rows.size() < 2 || rows[0].blame <= kClearLead * rows[1].blame) return std::nullopt;
  const auto is_behind = [&](const MachineRow& row) { return leads_beyond_chance(rows[0].machine, row.machine); };
  return std::all_of(rows.begin() + 1, rows.end(), is_behind) ? std::optional(rows[0].machine) : std::nullopt;
}

std::vector<MachineRow> JobView::machines() const {
  std::map<Address, MachineRow> rows;
  for (const RankRow& rank : ranks()) {
    MachineRow& row = rows[machine_of(rank.address)];
    ++row.ranks;
    row.silent_ranks += rank.is_silent;
    row.rtt_us += rank.sample.rtt_us;
    if (unsigned(rank.sample.rank) < unsigned(row.lowest_rank)) row.lowest_rank = rank.sample.rank;
  }
  std::vector<MachineRow> sorted;
  for (auto& [machine, row] : rows) {
    Tally sum;
    for (const Round& round : shown_) {
      const auto found = round.find(machine);
      if (found == round.end()) continue;
      const Tally& tally = found->second;
      sum.sent += tally.sent, sum.received += tally.received, sum.shared += tally.shared;
      sum.packets += tally.packets, sum.retransmissions += tally.retransmissions;
      sum.samples += tally.samples, sum.waiting += tally.waiting, sum.blame += tally.blame;
      for (const auto& [other, times] : tally.waited_for) sum.waited_for[other] += times;
    }
    const auto rounds = double(shown_.size());
    row.machine = machine;
    row.sent_per_second = share(sum.sent, rounds);
    row.received_per_second = share(sum.received, rounds);
    row.shared_per_second = share(sum.shared, rounds);
    row.loss = share(sum.retransmissions, sum.packets);
    row.rtt_us /= double(row.ranks);
    row.waiting = share(sum.waiting, sum.samples);
    row.blame = share(sum.blame, rounds);
    const auto most = std::ranges::max_element(sum.waited_for, {}, [](const auto& each) { return each.second; });
    if (most != sum.waited_for.end()) row.waits_for = most->first;
    sorted.push_back(row);
  }
  std::ranges::stable_sort(sorted, std::greater{}, &MachineRow::blame);
  return sorted;
}

std::vector<RankRow> JobView::ranks() const {
  std::vector<RankRow> rows;
  for (const auto& [address, rank] : ranks_) {
    if (rank.latest || is_silent(rank)) rows.push_back({address, rank.latest.value_or(RankSample{}), is_silent(rank)});
  }
  return rows;
}

}  // namespace sennit::tool
