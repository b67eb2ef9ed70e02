// One copy of one part: all of a rank's buffers in one block of memory, which travels as it is.
//
//   version (8) | part (4) | buffers (4) | for each: name bytes (8), data bytes (8) | names | data ... | CRC-64 (8)
//
// Each buffer's data starts at a multiple of 64 bytes. The checksum comes last, so that the start of a copy can be on
// its way while the rest is still being written.
#pragma once

#include <optional>

#include "sennit/checkpoint.hpp"

namespace sennit::checkpoint {

/// A member's number in the job as it is now, and the number that it had when it saved.
using Rank = std::uint32_t;
using Part = std::uint32_t;

struct SavedBuffer {
  std::string_view name;
  ConstBytes bytes;
};

class Copy {
 public:
  Copy() = default;
  /// The bytes are uninitialised.
  explicit Copy(std::size_t size_bytes);

  Bytes bytes() const { return {memory_.get(), size_bytes_}; }
  /// Keeps the memory if it is about the right size, since touching new pages costs more than copying to them. The
  /// bytes are then uninitialised.
  void resize(std::size_t size_bytes);

 private:
  struct Free {
    void operator()(std::byte* memory) const;
  };

  std::unique_ptr<std::byte, Free> memory_;
  std::size_t size_bytes_ = 0, capacity_bytes_ = 0;
};

/// Whether the bytes are a well-formed copy of this part of this version, with the right checksum.
bool is_intact(ConstBytes copy, std::uint64_t version, Part part);
/// Nothing if the bytes are malformed. The checksum is not looked at.
std::optional<std::vector<SavedBuffer>> buffers_in(ConstBytes copy);
std::optional<ConstBytes> find_buffer(std::span<const SavedBuffer> buffers, std::string_view name);

/// Writes a copy from front to back, a stretch at a time.
class CopyWriter {
 public:
  /// The buffers' memory must stay as it is until all is written.
  explicit CopyWriter(const NamedBuffers& buffers);

  std::size_t size_bytes() const { return size_bytes_; }
  /// Comes before any writing.
  void label(std::uint64_t version, Part part);
  /// Goes on until at least the first `end` bytes of the copy are written. It is the same copy in every call.
  void write_until(Bytes copy, std::size_t end);

 private:
  std::vector<std::byte> table_;     ///< All that comes before the data.
  std::vector<ConstBytes> sources_;  ///< What is still to be written, apart from the checksum, from `next_source_` on.
  std::size_t next_source_ = 0;
  std::size_t size_bytes_ = 0, written_bytes_ = 0;
  std::uint64_t checksum_ = 0;  ///< Of the bytes written so far.
};

}  // namespace sennit::checkpoint
