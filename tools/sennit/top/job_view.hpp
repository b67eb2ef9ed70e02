// What `sennit top` knows of a job. It chooses whom to ask, takes the answers in, and works out who holds the others
// up. Each round takes one sample of every rank. It does no I/O.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "sennit/time.hpp"
#include "wire/survey.hpp"

namespace sennit::tool {

struct MachineRow {
  Address machine;  ///< With port 0.
  std::size_t ranks = 0, silent_ranks = 0;
  int lowest_rank = wire::RankSample::kUnknownRank;
  double sent_per_second = 0, received_per_second = 0, shared_per_second = 0;  ///< Bytes.
  double loss = 0;                                                             ///< The share of packets sent again.
  double rtt_us = 0;
  double waiting = 0;                ///< The share of its ranks' samples in which they were waiting.
  double blame = 0;                  ///< The share of the whole job's samples that it held up.
  std::optional<Address> waits_for;  ///< The other machine that its ranks most often waited for.
};

struct RankRow {
  Address address;
  wire::RankSample sample;
  bool is_silent = false;
};

class JobView {
 public:
  struct Question {
    wire::Survey survey;
    Address to;
  };

  /// The figures cover so many rounds.
  static constexpr std::size_t kRoundsShown = 12;

  /// `first` is any rank of the job.
  JobView(const Address& own, const Address& first) : own_(own) { ranks_[first]; }

  /// Judges the last round whose samples have come in, and returns the questions of the next: one for each machine,
  /// and a second, by way of another rank, for each that has stopped answering the first.
  std::vector<Question> next_round(Time now);
  /// Returns the questions to machines that the answer has revealed.
  std::vector<Question> take(const wire::Survey& answer);
  /// A call for each machine with ranks that do not answer, to one of those. It bounces if that has exited.
  std::vector<Question> knocks() const;
  void take_bounce(const Address& from);

  /// Whether no machine has answered for as many rounds as are shown.
  bool has_ended() const { return round_ - answered_in_ > kRoundsShown; }
  /// The one with the most blame comes first.
  std::vector<MachineRow> machines() const;
  /// The machine with the most blame, unless its lead over some other is small, or may be chance.
  std::optional<Address> slowest() const;
  std::vector<RankRow> ranks() const;

 private:
  struct Rank {
    std::optional<wire::RankSample> latest, judged;  ///< The second is the last that a round has counted.
    std::uint64_t heard_in = 0;                      ///< The round of `latest`, or in which the rank was first named.
    std::uint64_t named_in = 0;    ///< The last round in which another rank listed it or waited for it.
    std::uint64_t bounced_in = 0;  ///< The round in which its machine said that nobody has its port.
    Time judged_at{};

    bool has_exited() const { return bounced_in > heard_in; }
  };
  /// What one machine did in one round.
  struct Tally {
    double sent = 0, received = 0, shared = 0;  ///< Bytes a second.
    double packets = 0, retransmissions = 0, samples = 0, waiting = 0, blame = 0;
    double stale_blame = 0;  ///< The part of `blame` that went to ranks whose samples are of an earlier round.
    std::map<Address, int> waited_for;
  };
  /// When a machine last answered.
  struct Reach {
    std::uint64_t directly_in = 0, answered_in = 0;  ///< The second counts answers that a rank has forwarded too.
    std::uint16_t port = 0;                          ///< That of the rank that answered.
  };
  using Round = std::map<Address, Tally>;

  static Address machine_of(const Address& rank) { return {rank.ip}; }
  bool is_silent(const Rank& rank) const;
  bool knows_machine_of(const Address& rank) const;
  void forget_ranks_that_are_gone();
  Question question_for(const Address& machine, bool explores) const;
  std::optional<Address> choose_forwarder() const;
  std::optional<Question> by_way_of(const Address& forwarder, const Question& direct);
  bool leads_beyond_chance(const Address& leader, const Address& other) const;
  void tally(Round& round, Time taken_at);
  void blame(Round& round);

  const Address own_;
  std::map<Address, Rank> ranks_;
  std::map<Address, Reach> reach_;  ///< By machine.
  std::uint64_t round_ = 0, answered_in_ = 0;
  std::deque<Time> asked_at_;  ///< Of the last two rounds.
  std::deque<Round> shown_;
};

}  // namespace sennit::tool
