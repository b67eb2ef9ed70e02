#pragma once

#include "chaos/record/stamp.hpp"
#include "chaos/worker/workshop.hpp"

namespace sennit::chaos {

/// Reads, writes and atomics on one neighbour's region. Each cell goes round: name a write in the guard, write, and
/// read back, either at once or after the write has completed.
class Accessor {
 public:
  Accessor(Workshop& shop, const Contact& contact, Desk& desk) : shop_(shop), contact_(contact), desk_(desk) {}

  /// Each returns false if there is no room for another.
  bool advance_a_cell();
  bool count();
  void complete(Entry& entry, const Completion& done);

 private:
  struct Round {
    enum class Step : std::uint8_t { guard, write, read, done };

    Step next = Step::guard;
    int pending = 0;
    bool failed = false;
    bool read_at_once = false;
    IncarnationId target = 0;
    RegionKey key{};
    Stamp stamp;
    std::optional<std::uint64_t> known_guard;
    Entry* read = nullptr;
    std::size_t cleared_bytes = 0;  ///< Of the read buffer.
  };

  bool advance(std::uint8_t cell);
  Status call(Entry& entry, Round& round);
  void finish(std::uint8_t cell);

  Workshop& shop_;
  const Contact& contact_;
  Desk& desk_;
  std::array<Round, kCells> rounds_{};
  std::uint32_t writes_ = 0;
  int counting_ = 0;
};

/// Looks in our own region for the write that a completion announces.
void inspect_landing(Workshop& shop, const Completion& done, const Plot& plot);

}  // namespace sennit::chaos
