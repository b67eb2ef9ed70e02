// P1: what each sender was told, against what was in its receivers' memory.
#include <algorithm>
#include <set>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {
namespace {

using Fate = MessageRun::Fate;

/// All messages from one incarnation to one rank.
struct Stream {
  Spans& operator[](Fate fate) { return fates[static_cast<std::size_t>(fate)]; }

  std::array<Spans, 6> fates;
};

/// What killed incarnations left in their pending receives. Each accounts for at most one tiny message.
class Scraps {
 public:
  explicit Scraps(const History& history) {
    for (const Digest& digest : history.digests) {
      for (const Scrap& scrap : digest.scraps) left_.emplace(rank_of(digest.incarnation()), scrap.from, scrap.bytes);
    }
  }

  /// Marks as taken the messages that succeeded and are found here, and returns how many they were.
  std::uint64_t account_for(IncarnationId sender, Rank to, Stream& stream) {
    std::uint64_t found = 0;
    for (const auto& [begin, end] : stream[Fate::succeeded]) {
      for (;; ++found) {
        const Span missing = stream[Fate::taken].longest_gap({begin, end});
        if (missing.length() <= 0 || !take(sender, to, missing.begin)) break;
        stream[Fate::taken].add({missing.begin, missing.begin + 1});
      }
    }
    return found;
  }

 private:
  bool take(IncarnationId sender, Rank to, std::uint32_t sequence) {
    const std::optional<Stamp> stamp = tiny_stamp(sender, sequence);
    if (!stamp) return false;
    const TinyBytes bytes = tiny_bytes(*stamp, to);
    return left_.extract({to, Peer(rank_of(sender)), bytes}) || left_.extract({to, kAnyPeer, bytes});
  }

  std::multiset<std::tuple<Rank, Peer, TinyBytes>> left_;
};

void check_stream(const History& history, IncarnationId sender, Rank to, Stream& stream, Scraps& scraps,
                  Verdict& verdict, Figures& figures) {
  const auto report = [&](Check check, Span numbers, std::string_view what) {
    verdict.violation(check, "incarnation {} to rank {}, among messages {} to {}: {}", incarnation_text(sender), to,
                      numbers.begin, numbers.end - 1, what);
  };
  const auto& incarnations = history.lives_at(rank_of(sender));
  const bool sender_recorded = incarnations.contains(sender) && incarnations.at(sender).digest != nullptr;
  for (const auto& [begin, end] : stream[Fate::taken]) {
    if (stream[Fate::did_not_happen].overlap({begin, end}) != 0) {
      report(Check::true_reports, {begin, end}, "one that \"did not happen\" was received");
    }
    const Span invented = stream[Fate::posted].longest_gap({begin, end});
    if (sender_recorded && invented.length() > 0) report(Check::delivered, invented, "received, and never sent");
  }
  stream[Fate::taken].add(stream[Fate::perhaps_discarded]);
  figures.tiny_after_death += scraps.account_for(sender, to, stream);
  for (const auto& [begin, end] : stream[Fate::succeeded]) {
    const Span missing = stream[Fate::taken].longest_gap({begin, end});
    if (missing.length() > 0 && !history.has_lost_incarnation(to)) {
      report(Check::delivered, missing, "the sends succeeded, and the bytes never were in the receiver's memory");
    }
  }
}

void check_times(const History& history, Verdict& verdict, Figures& figures) {
  std::vector<MessageTime> times;
  for (const Digest& digest : history.digests) times.insert(times.end(), digest.times.begin(), digest.times.end());
  const auto message = [](const MessageTime& one) { return std::tuple(one.sender, one.to, one.sequence); };
  std::ranges::sort(times, {}, [&](const MessageTime& one) { return std::pair(message(one), one.at_receiver); });
  for (std::size_t index = 1; index < times.size(); ++index) {
    const MessageTime &send = times[index - 1], &receive = times[index];
    if (send.at_receiver || message(send) != message(receive)) continue;
    ++figures.timed_sends;
    if (send.time + history.skew >= receive.time) continue;
    verdict.violation(
        Check::delivered, "incarnation {} to rank {}: send {} succeeded at {}, {:.6f} s before its receive was posted",
        incarnation_text(send.sender), send.to, send.sequence, time_text(send.time), seconds(receive.time - send.time));
  }
}

}  // namespace

void check_messages(const History& history, Verdict& verdict, Figures& figures) {
  std::map<std::pair<IncarnationId, Rank>, Stream> streams;
  for (const Digest& digest : history.digests) {
    for (const MessageRun& run : digest.runs) {
      Spans& numbers = streams[{run.sender, run.to}][run.fate];
      if (run.fate == Fate::taken && numbers.overlap(run.numbers) != 0) {
        verdict.violation(Check::not_twice, "incarnation {} and another at its rank both got one of {} to {} from {}",
                          incarnation_text(digest.incarnation()), run.numbers.begin, run.numbers.end - 1,
                          incarnation_text(run.sender));
      }
      numbers.add(run.numbers);
    }
  }
  Scraps scraps(history);
  for (auto& [ends, stream] : streams) check_stream(history, ends.first, ends.second, stream, scraps, verdict, figures);
  check_times(history, verdict, figures);
}

}  // namespace sennit::chaos
