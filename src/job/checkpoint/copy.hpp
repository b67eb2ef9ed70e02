// One copy of one part: all of a rank's buffers in one block of memory, which travels as it is.
//
//   version (8) | part (4) | slot (4) | buffers (8) |
//   for each buffer: name bytes (8), data bytes (8) | names | data ... | CRC-64 (8)
//
// Each buffer's data starts at a multiple of 64 bytes. The checksum comes last, so that the start of a copy can be on
// its way while the rest is still being written. Copies are also stored on disk, so this layout is part of that format.
#pragma once

#include <map>
#include <optional>

#include "sennit/checkpoint.hpp"

namespace sennit::checkpoint {

/// A `Rank` is a member's number in the job as it is now. A `Part` is the number that a member had when it saved.
using Rank = std::uint32_t;
using Part = std::uint32_t;
/// The number that the launcher gave a member. It stays when the job shrinks, and a replacement has the same.
using Slot = std::uint32_t;
/// Stands for the saver of a part that a larger job has left on disk, and that is no rank's own.
inline constexpr Slot kNoSlot = UINT32_MAX;

/// A version's number and its count of parts share one word in a vote.
inline constexpr unsigned kPartsBits = 24;
inline constexpr std::uint64_t kMostParts = (1U << kPartsBits) - 1, kMostVersion = (UINT64_MAX >> kPartsBits) - 1;

/// No process has the addresses for a larger copy. Sums of such sizes do not overflow.
inline constexpr std::uint64_t kMostCopyBytes = std::uint64_t{1} << 47;

/// Throws `protocol_error` unless what other ranks have said holds together.
inline void require_of_peers(bool holds) {
  if (!holds) throw Error(Errc::protocol_error, "what the ranks say about the checkpoint does not fit together");
}

/// For messages: "rank 3", or "ranks 3, 5" and so on, with a count in place of all but the first few.
std::string ranks_in_words(std::span<const Part> parts);

struct SavedBuffer {
  std::string_view name;
  ConstBytes bytes;
};

class Copy {
 public:
  Copy() = default;
  /// Allocates a copy of this size, whose bytes are uninitialised.
  explicit Copy(std::size_t size_bytes);
  Copy(Copy&&) = default;
  Copy& operator=(Copy&&) = default;

  /// The same memory, which `resize` then leaves alone. One thread must make and destroy all that share it.
  Copy share() const { return {*this}; }
  Bytes bytes() const { return {memory_.get(), size_bytes_}; }
  /// Changes the size, and leaves the bytes uninitialised. It keeps the memory if that is about the right size, since
  /// touching new pages costs more than copying to them.
  void resize(std::size_t size_bytes);

 private:
  Copy(const Copy&) = default;

  std::shared_ptr<std::byte> memory_;
  std::size_t size_bytes_ = 0, capacity_bytes_ = 0;
};

/// Whether the bytes are a well-formed copy of this part of this version, with the right checksum.
bool is_intact(ConstBytes copy, std::uint64_t version, Part part);
/// The slot of the member that saved an intact copy.
Slot saver_of(ConstBytes copy);
/// Gives an intact copy another saver, and the checksum to match.
void set_saver(Bytes copy, Slot saver);
/// The named buffers in a copy, or nothing if it is malformed. The checksum is not looked at.
std::optional<std::vector<SavedBuffer>> buffers_in(ConstBytes copy);

/// Finds a copy's buffers by their names. It refers to the copy's memory.
class BufferIndex {
 public:
  explicit BufferIndex(std::span<const SavedBuffer> buffers);
  std::optional<ConstBytes> find(std::string_view name) const;

 private:
  std::map<std::string_view, ConstBytes> by_name_;  ///< A tree, since a peer could choose names whose hashes collide.
};

/// Some adjoining bytes of a copy.
struct Extent {
  std::size_t end() const { return offset + size_bytes; }

  std::size_t offset = 0, size_bytes = 0;
};

/// Calls `work` once with each number below `count`, in any order and on any threads, and returns when all calls have.
using ForEach = std::function<void(std::size_t count, const std::function<void(std::size_t)>& work)>;

inline void one_by_one(std::size_t count, const std::function<void(std::size_t)>& work) {
  for (std::size_t index = 0; index < count; ++index) work(index);
}

/// Writes a copy from front to back, a stretch at a time.
class CopyWriter {
 public:
  /// The buffers' memory must stay as it is until all is written.
  explicit CopyWriter(const NamedBuffers& buffers);

  std::size_t size_bytes() const { return size_bytes_; }
  /// Sets the version, the part and its saver in the copy's header. Call it before `write_until`.
  void label(std::uint64_t version, Part part, Slot saver);
  /// Writes on until at least the first `end` bytes of the copy are done. Pass the same `copy` in every call.
  void write_until(Bytes copy, std::size_t end);
  /// Writes the whole copy, in place of `write_until`. Returns a digest of each buffer's size and data.
  std::vector<std::uint64_t> write_at_once(Bytes copy, const ForEach& for_each);
  /// Where each buffer's data lies in the copy.
  const std::vector<Extent>& places() const { return places_; }

 private:
  std::vector<std::byte> table_;  ///< The start of the copy: its header, and the sizes and names of the buffers.
  /// The stretches of bytes that make up the copy, without its checksum. Those from `next_source_` on are still to be
  /// written.
  std::vector<ConstBytes> sources_;
  std::vector<Extent> places_;
  std::size_t next_source_ = 0;
  std::size_t size_bytes_ = 0, written_bytes_ = 0;
  std::uint64_t checksum_ = 0;  ///< The CRC-64 of the bytes that have been written so far.
};

}  // namespace sennit::checkpoint
