#pragma once

#include <atomic>
#include <filesystem>
#include <span>

#include "chaos/record/entry.hpp"
#include "chaos/record/layout.hpp"

namespace sennit::chaos {

struct Neighbour {
  Rank rank = 0;
  bool same_host = false;
};

enum class Workload : std::uint8_t {
  operations,  ///< Every kind of operation, between neighbours.
  crowd,
};

struct IncarnationFacts {
  IncarnationId incarnation = 0;
  Instant ready = 0;      ///< When its endpoint was open.
  Instant last_sign = 0;  ///< When it last ran.
  Instant closing = 0;    ///< When it began to close in good order, if it did.
  /// When it called the library's `close`, and when that returned.
  Instant close_called = 0, close_returned = 0;
  std::int32_t crash_signal = 0;
  Rank machine = 0;  ///< The lowest rank that has the same IP address.
  bool closed = false;
  std::uint8_t neighbour_count = 0;
  Workload workload = Workload::operations;
  bool among_hubs = false;  ///< Whether it or a peer may have so many peers that keepalives are rarer.
  bool notes_events = false;
  bool watches_polled_peers = false;
  bool completions_in_order = true;  ///< As from a queue. Requests are found ended in any order.
};

/// As in the name of its record.
std::string incarnation_text(IncarnationId incarnation);

/// One incarnation's operations, notes and memory, in one sparse file that is mapped and so outlives SIGKILL.
class Record {
 public:
  static constexpr std::string_view kExtension = ".record";

  /// Makes a new record in the folder.
  Record(const std::filesystem::path& folder, IncarnationId incarnation);
  explicit Record(const std::filesystem::path& file);
  Record(const Record&) = delete;
  Record& operator=(const Record&) = delete;
  ~Record();

  IncarnationFacts& facts() const { return front_->facts; }
  Memory& memory() const { return front_->memory; }
  std::span<const Neighbour> neighbours() const { return {front_->neighbours.data(), facts().neighbour_count}; }
  std::span<const Note> notes() const;
  std::span<const Entry> entries() const { return {first_entry(), front_->entry_count}; }

  void add(const Neighbour& neighbour) { front_->neighbours.at(facts().neighbour_count++) = neighbour; }
  /// From any thread.
  void add(const Note& note);
  Entry& add(const Entry& entry);
  void remove_last_entry() { --front_->entry_count; }

 private:
  struct Front {
    IncarnationFacts facts;
    std::array<Neighbour, kMostNeighbours> neighbours;
    std::atomic<std::size_t> note_count;
    std::size_t entry_count;
    std::array<Note, 1 << 20> notes;
    Memory memory;
  };

  static constexpr std::size_t kMostEntries = std::size_t{1} << 30;
  static constexpr std::size_t kBytes = sizeof(Front) + kMostEntries * sizeof(Entry);

  void map(const std::filesystem::path& file, bool create);
  Entry* first_entry() const { return reinterpret_cast<Entry*>(front_ + 1); }

  Front* front_ = nullptr;
};

}  // namespace sennit::chaos
