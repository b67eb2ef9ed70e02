#pragma once

#include <vector>

#include "chaos/prng.hpp"
#include "chaos/record/record.hpp"
#include "chaos/worker/library.hpp"

namespace sennit::chaos {

inline constexpr Instant kRestAfterFailure = 300 * kMillisecond;

/// What a worker knows of one neighbour.
struct Contact {
  Rank rank = 0;
  std::size_t plot = 0;           ///< Ours, in its region.
  IncarnationId incarnation = 0;  ///< The latest that introduced itself.
  RegionKey key{};
  bool reachable = false;  ///< Nothing has failed since an introduction got through.
  std::uint32_t next_sequence = 0;

  Peer peer() const { return Peer(rank); }
  std::uint64_t plot_offset() const { return offsetof(Region, plots) + plot * sizeof(Plot); }
};

/// What all parts of a worker share. Every operation goes through here, so none goes unrecorded.
class Workshop {
 public:
  Workshop(Record& own_record, Library& on_trial, Prng seeded, std::size_t largest_payload, bool untagged_lane)
      : record(own_record),
        library(on_trial),
        features(on_trial.features()),
        has_untagged_lane(untagged_lane),
        prng(seeded),
        largest_payload_(largest_payload) {}

  IncarnationId incarnation() const { return record.facts().incarnation; }
  std::uint64_t offset_of(Bytes buffer) const { return buffer.data() - reinterpret_cast<std::byte*>(&record.memory()); }

  /// Records the operation and then calls `call(entry)`; the entry's address is to be the context. Returns null if
  /// the library says to try again. Any other refusal is treated as a completion.
  template <class Call>
  Entry* post(Entry operation, Call call) {
    operation.posted = wall_clock();
    Entry& entry = record.add(operation);
    const Status status = call(entry);
    if (status == Errc::try_again) {
      record.remove_last_entry();
      return nullptr;
    }
    if (status.ok()) return &entry;
    entry.fenced = false;  // A refused operation never happened, and neither did its fence.
    refused.push_back({.context = &entry, .peer = Peer(entry.rank), .status = status, .buffer_released = true});
    return &entry;
  }

  /// Marks the entry as ended. All else in it must be final, and its buffer not yet cleared: a kill can come at once.
  void end(Entry& entry, Status status);
  /// Records something wrong in our own memory that belongs to no operation of ours.
  void report(Flaw flaw);

  /// Mostly small, so that operations are many; but most bytes are in large ones.
  std::uint32_t draw_size(std::size_t largest);
  /// As that, up to `kLargePayload`; but huge once in `odds`, if this worker was asked for those.
  std::uint32_t draw_any_size(std::uint64_t odds);
  SendOptions draw_options(Entry& entry);

  Record& record;
  Library& library;
  const Features features;
  const bool has_untagged_lane;  ///< If not, `kUntagged` is a tag like any other.
  Prng prng;
  std::vector<Completion> refused;

 private:
  std::size_t largest_payload_;
  Instant last_end_ = 0;
};

/// A buffer as one piece or, now and then, as a list of three.
template <class Byte>
class Pieces {
 public:
  Pieces(Byte* data, std::size_t size, Prng& prng) : count_(size > 0 && prng.one_in(8) ? 3 : 1) {
    const std::size_t first = count_ == 1 ? size : prng.below(std::min<std::size_t>(size, 3000));
    const std::size_t reach = count_ == 1 || prng.one_in(8) ? size : std::min(size, kLargePayload);
    const std::size_t second = count_ == 1 ? 0 : prng.below(reach - first);
    pieces_ = {{{data, first}, {data + first, second}, {data + first + second, size - first - second}}};
  }

  operator BufferList<Byte>() const { return std::span(pieces_.data(), count_); }

 private:
  std::size_t count_;
  std::array<std::span<Byte>, 3> pieces_;
};

}  // namespace sennit::chaos
