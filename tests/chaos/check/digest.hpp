// A digest is what the checks across incarnations need of one incarnation's record: a few kilobytes, however many
// operations it has. The checks that need no other incarnation are made on the way, on every operation.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "chaos/check/spans.hpp"
#include "chaos/check/verdict.hpp"
#include "chaos/record/record.hpp"
#include "chaos/record/tiny.hpp"

namespace sennit::chaos {

/// A run of messages from one incarnation to one rank that fared alike.
struct MessageRun {
  enum class Fate : std::uint8_t {
    posted,
    injected,
    succeeded,
    did_not_happen,
    taken,              ///< Found whole in the receiver's memory, or discarded by it.
    perhaps_discarded,  ///< Its discard did not succeed.
  };

  IncarnationId sender = 0;
  Span numbers;
  Rank to = 0;
  Fate fate = Fate::posted;
};

/// How the buffer of a receive began when a kill left it pending. It may hold a tiny message, which need not name
/// itself.
struct Scrap {
  TinyBytes bytes{};
  Peer from = kAnyPeer;
};

/// Of a sample of messages: when the send succeeded, or when the receive that took it was posted.
struct MessageTime {
  IncarnationId sender = 0;
  Instant time = 0;
  std::uint32_t sequence = 0;
  Rank to = 0;
  bool at_receiver = false;
};

/// Operations of one kind with one rank that ended alike and together, and not soon and well.
struct Wait {
  Span posted, ended;        ///< The first and the last.
  Instant proved = 0;        ///< When a send or access was posted that had succeeded before the last of these was.
  IncarnationId target = 0;  ///< Of accesses.
  std::uint32_t count = 0;
  std::uint32_t half_received = 0;
  Rank rank = 0;
  Kind kind = Kind::send;
  Errc code = Errc::ok;
  Instant claimed = 0;  ///< When a peek was posted that claimed their message, if one did.
};

/// What was delivered from one incarnation.
struct Source {
  IncarnationId incarnation = 0;
  Instant earliest_posted = 0;  ///< By the sender's clock.
  Span delivered;
  Instant last_sought = 0;  ///< When the last receive or peek was posted that found one of its messages.
  Instant given_up = 0;     ///< The last time, before the last delivery, that its rank was reported unreachable.
};

/// One of the last deliveries from an incarnation. The earliest that is listed stands for all before it.
struct LastDelivery {
  Source as_source;                       ///< What the source would be, had it only this.
  std::optional<std::uint32_t> sequence;  ///< If it is one message.
};

/// Bounds on how many additions were applied.
struct Tally {
  std::uint64_t least = 0, most = 0;
};

/// What was done to one incarnation's region.
struct Target {
  IncarnationId incarnation = 0;
  Instant last_success_posted = 0;
  Tally own, shared;
  std::array<std::uint32_t, kCells> last_write{};  ///< That succeeded.
};

/// A neighbour, and what our memory held of its doing in the end.
struct Remains {
  struct Written {
    IncarnationId incarnation = 0;
    std::uint64_t guard = 0;
    std::uint32_t sequence = 0;  ///< 0 unless the cell holds a whole write.
  };

  Neighbour neighbour;
  std::uint64_t counter = 0;
  std::array<Written, kCells> cells{};
};

/// A time in which messages, or accesses, to a rank kept succeeding, or in which a fence held them back.
struct Traffic {
  enum class State : std::uint8_t { messages_flow, accesses_flow, fenced };

  Span time;
  Rank rank = 0;
  State state = State::messages_flow;
};

struct Digest {
  static constexpr std::string_view kExtension = ".digest";

  struct Totals {
    IncarnationFacts facts;
    std::array<std::uint64_t, kKinds> posted{}, succeeded{};
    std::uint64_t bytes = 0;
    std::uint64_t tiny = 0, huge = 0;     ///< Among the sends, writes and reads that succeeded.
    std::uint64_t found_after_death = 0;  ///< Whole messages in receives that had not completed.
    Tally shared;                         ///< The lowest and the highest of its shared counters.
  };

  /// Keeps the times of one message in `sample`.
  static Digest of(const Record& record, std::uint32_t sample);
  static Digest load(const std::filesystem::path& file);
  void save(const std::filesystem::path& folder) const;

  IncarnationId incarnation() const { return totals.facts.incarnation; }
  Spans noted(std::initializer_list<Note::Topic> topics) const;

  Totals totals;
  Verdict verdict;
  std::vector<Note> notes;
  std::vector<MessageRun> runs;
  std::vector<Scrap> scraps;
  std::vector<MessageTime> times;
  std::vector<Wait> waits;
  std::vector<Source> sources;
  std::vector<LastDelivery> last_deliveries;
  std::vector<Target> targets;
  std::vector<Remains> remains;
  std::vector<Traffic> traffic;
};

// The parts of `Digest::of`.
void digest_messages(const Record& record, std::uint32_t sample, Digest& digest);
void digest_sources(const Record& record, Digest& digest);
void digest_accesses(const Record& record, Digest& digest);
void digest_waits(const Record& record, Digest& digest);
void digest_fences(const Record& record, Digest& digest);

/// The files with this extension anywhere under the folders, in order.
std::vector<std::filesystem::path> files_under(std::span<const std::string> folders, std::string_view extension);

/// Writes a digest of each record under the folders into `destination`. Their workers must have ended.
void digest_all(std::span<const std::string> folders, const std::filesystem::path& destination, std::uint32_t sample);

}  // namespace sennit::chaos
