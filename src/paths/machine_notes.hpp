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

  /// When, and by which way, a remote machine last answered any process of this one.
  struct Answer {
    Time at;
    std::uint16_t relay = 0;  ///< The `short_name` of the relay that the answer came through, or 0 if it came directly.
  };
  enum class Turn : std::uint8_t { direct_trial = 1, detour_trial, forwarded_trial };
  /// How a limit on the size of packets came to be known.
  enum class MtuSource : std::uint8_t { route = 16, black_hole, confirmed_black_hole };

  /// `open` is called when a note is first needed. It returns words that were zero at first, shared with processes that
  /// have the same clock. If it returns none, or is empty itself, this process keeps notes of its own.
  explicit MachineNotes(std::function<std::span<std::uint64_t>()> open) : open_(std::move(open)) {}

  void note_answer(Machine machine, const Answer& answer);
  std::optional<Answer> last_answer(Machine machine, Time now);

  void note_packet_bytes(Machine machine, MtuSource source, std::uint16_t bytes, Time now);
  /// What has been noted so within the last `lifetime`, if anything.
  std::optional<std::uint16_t> packet_bytes(Machine machine, MtuSource source, Duration lifetime, Time now);

  /// A rate limit that the machine's processes share: returns true to one of them in each `gap`, for each kind of turn
  /// and each subject. After a pause it does so `burst` times at once.
  bool take_turn(Turn turn, std::uint64_t subject, Duration gap, Time now, int burst = 1);
  /// Refills the rate limit of `take_turn` for this kind and subject, so that a whole burst is allowed at once.
  void rest(Turn turn, std::uint64_t subject);

  /// How long to wait before suspecting a silent path, judged from silences that have lately ended by themselves. It
  /// fades steadily to zero.
  Duration patience(Time now);
  void set_patience(Duration patience, Time now);
  /// Records that a process of this machine has just proved a path broken.
  void note_proof(Time now) { write(kProof, {.at = now}); }
  std::optional<Answer> last_proof(Time now) { return read(kProof, now); }

 private:
  static constexpr std::uint64_t kProof = ~std::uint64_t{0};

  std::atomic_ref<std::uint64_t> word(std::size_t index);
  std::atomic_ref<std::uint64_t> word_for(std::uint64_t key);
  void write(std::uint64_t key, const Answer& note);
  std::optional<Answer> read(std::uint64_t key, Time now);

  std::function<std::span<std::uint64_t>()> open_;
  /// The shared memory. Its first word is the time at which the patience will have faded; a direct-mapped table of the
  /// other notes follows.
  std::span<std::uint64_t> words_;
  std::vector<std::uint64_t> own_words_;
};

/// A 16-bit hash of a relay's address, which stands for it in a note. It is never 0.
inline std::uint16_t short_name(const Address& relay) {
  return static_cast<std::uint16_t>(mix(AddressHash{}(relay)) | 1);
}

}  // namespace sennit::paths
