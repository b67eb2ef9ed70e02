// What the processes of one machine tell each other about paths, so that the machine finds a broken one only once.
//
// It is a cache in memory that they share. Each note is one word, which is read and written with single relaxed
// operations. There is no lock and no owner, so a process that is paused or killed holds up nobody. Every note is only
// a hint: one that is lost or wrong costs a trial, and no session moves without an exchange of its own.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

class MachineNotes {
 public:
  static constexpr std::size_t kSharedWords = 8192;

  /// The way by which a remote machine last answered any process of this one.
  struct Answer {
    Time at;
    std::uint16_t relay = 0;  ///< Its `short_name`, or 0 if the answer came directly.
  };
  enum class Turn : std::uint8_t { direct_trial = 1, detour_trial, forwarded_trial };

  /// `open` is called when a note is first needed. It returns words that were zero at first, shared with processes that
  /// have the same clock. If it returns none, or is empty itself, this process keeps notes of its own.
  explicit MachineNotes(std::function<std::span<std::uint64_t>()> open) : open_(std::move(open)) {}

  void note_answer(Machine machine, const Answer& answer);
  std::optional<Answer> last_answer(Machine machine, Time now);

  /// Returns true to one process of the machine in each `gap`, for each kind of turn and each subject. After a rest
  /// it does so `burst` times at once.
  bool take_turn(Turn turn, std::uint64_t subject, Duration gap, Time now, int burst = 1);
  /// As if those turns had long been resting.
  void rest(Turn turn, std::uint64_t subject);

  /// The silence that working paths have lately been seen to keep. It fades steadily to zero.
  Duration patience(Time now);
  void set_patience(Duration patience, Time now);
  /// When a process of this machine last proved a path broken.
  void note_proof(Time now) { write(kProof, {.at = now}); }
  std::optional<Answer> last_proof(Time now) { return read(kProof, now); }

 private:
  static constexpr std::uint64_t kProof = ~std::uint64_t{0};

  std::atomic_ref<std::uint64_t> word(std::size_t index);
  std::atomic_ref<std::uint64_t> word_for(std::uint64_t key);
  void write(std::uint64_t key, const Answer& note);
  std::optional<Answer> read(std::uint64_t key, Time now);

  std::function<std::span<std::uint64_t>()> open_;
  /// When the patience will have faded, and then a direct-mapped table of the other notes.
  std::span<std::uint64_t> words_;
  std::vector<std::uint64_t> own_words_;
};

/// Stands for a relay in a note. It is never 0.
inline std::uint16_t short_name(const Address& relay) {
  return static_cast<std::uint16_t>(mix(AddressHash{}(relay)) | 1);
}

}  // namespace sennit::paths
