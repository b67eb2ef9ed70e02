#include "job/checkpoint/copy.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "job/checkpoint/crc64.hpp"
#include "job/checkpoint/digest.hpp"

namespace sennit::checkpoint {
namespace {

struct Header {
  std::uint64_t version;
  Part part;
  Slot saver;
  std::uint64_t buffers;
};

struct TableEntry {
  std::uint64_t name_bytes, data_bytes;
};

constexpr std::size_t kAlignment = 64, kChecksumBytes = 8, kHugePage = 2 << 20;
// So much is copied at a time, so that the checksum finds it in the nearest cache. See journal/checkpoints.md.
constexpr std::size_t kStretchBytes = 4 << 10;
constexpr std::array<std::byte, kAlignment> kPadding{};

constexpr std::size_t padding_after(std::size_t offset) { return -offset % kAlignment; }

/// Copies the bytes, and returns the checksum extended by them.
std::uint64_t copy_stretches(ConstBytes from, std::byte* to, std::uint64_t checksum, Digest* digest = nullptr) {
  for (std::size_t at = 0; at < from.size(); at += kStretchBytes) {
    const Bytes stretch(to + at, std::min(from.size() - at, kStretchBytes));
    std::memcpy(stretch.data(), &from[at], stretch.size());
    checksum = extend_checksum(checksum, stretch);
    if (digest != nullptr) digest->add(stretch);
  }
  return checksum;
}

}  // namespace

Copy::Copy(std::size_t size_bytes) { resize(size_bytes); }

void Copy::resize(std::size_t size_bytes) {
  if (size_bytes > capacity_bytes_ || size_bytes < capacity_bytes_ / 2 || memory_.use_count() != 1) {
    *this = {};
    if (size_bytes > kMostCopyBytes) throw std::bad_alloc();
    // The room to grow costs nothing until it is touched.
    const std::size_t capacity = size_bytes + size_bytes / 8;
    void* memory = nullptr;
    if (::posix_memalign(&memory, capacity < kHugePage ? kAlignment : kHugePage, capacity) != 0) throw std::bad_alloc();
    if (capacity >= kHugePage) ::madvise(memory, capacity - capacity % kHugePage, MADV_HUGEPAGE);  // Only a hint.
    memory_.reset(static_cast<std::byte*>(memory), [](std::byte* bytes) { std::free(bytes); });
    capacity_bytes_ = capacity;
  }
  size_bytes_ = size_bytes;
}

std::string ranks_in_words(std::span<const Part> parts) {
  constexpr std::size_t kMostNamed = 8;
  const std::size_t named = std::min(parts.size(), kMostNamed);
  return fmt::format("rank{} {}{}", parts.size() > 1 ? "s" : "", fmt::join(parts.first(named), ", "),
                     parts.size() > named ? fmt::format(" and {} more", parts.size() - named) : "");
}

bool is_intact(ConstBytes copy, std::uint64_t version, Part part) {
  if (!buffers_in(copy)) return false;
  const auto header = load<Header>(copy.data());
  const ConstBytes body = copy.first(copy.size() - kChecksumBytes);
  return header.version == version && header.part == part &&
         extend_checksum(0, body) == load<std::uint64_t>(copy.data() + body.size());
}

Slot saver_of(ConstBytes copy) { return load<Header>(copy.data()).saver; }

void set_saver(Bytes copy, Slot saver) {
  if (saver_of(copy) == saver) return;
  store(copy.data() + offsetof(Header, saver), saver);
  const ConstBytes body = copy.first(copy.size() - kChecksumBytes);
  store(copy.data() + body.size(), extend_checksum(0, body));
}

std::optional<std::vector<SavedBuffer>> buffers_in(ConstBytes copy) {
  if (copy.size() < sizeof(Header) + kChecksumBytes) return std::nullopt;
  const ConstBytes body = copy.first(copy.size() - kChecksumBytes);
  std::size_t offset = sizeof(Header);
  const auto take = [&](std::uint64_t size_bytes) -> std::optional<ConstBytes> {
    if (size_bytes > body.size() - offset) return std::nullopt;
    offset += size_bytes;
    return body.subspan(offset - size_bytes, size_bytes);
  };
  const std::uint64_t count = load<Header>(body.data()).buffers;
  const std::optional<ConstBytes> table = count <= body.size() ? take(sizeof(TableEntry) * count) : std::nullopt;
  if (!table) return std::nullopt;
  const auto entry = [&](std::size_t index) { return load<TableEntry>(table->data() + index * sizeof(TableEntry)); };

  std::vector<SavedBuffer> buffers(count);
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    const std::optional<ConstBytes> name = take(entry(index).name_bytes);
    if (!name) return std::nullopt;
    buffers[index].name = {reinterpret_cast<const char*>(name->data()), name->size()};
  }
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    const std::optional<ConstBytes> data = take(padding_after(offset)) ? take(entry(index).data_bytes) : std::nullopt;
    if (!data) return std::nullopt;
    buffers[index].bytes = *data;
  }
  if (offset != body.size()) return std::nullopt;
  return buffers;
}

BufferIndex::BufferIndex(std::span<const SavedBuffer> buffers) {
  for (const auto& [name, bytes] : buffers) by_name_.emplace(name, bytes);
}

std::optional<ConstBytes> BufferIndex::find(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? std::optional(found->second) : std::nullopt;
}

CopyWriter::CopyWriter(const NamedBuffers& buffers) {
  const auto append = [this](ConstBytes bytes) { table_.insert(table_.end(), bytes.begin(), bytes.end()); };
  const Header header{.version = 0, .part = 0, .saver = 0, .buffers = buffers.size()};
  append(bytes_of(header));
  for (const NamedBuffer& buffer : buffers) {
    const TableEntry entry{buffer.name().size(), buffer.bytes().size()};
    append(bytes_of(entry));
  }
  for (const NamedBuffer& buffer : buffers) append(std::as_bytes(std::span(buffer.name())));

  const auto add_source = [this](ConstBytes bytes) {
    if (!bytes.empty()) sources_.push_back(bytes);
    size_bytes_ += bytes.size();
  };
  add_source(table_);
  for (const NamedBuffer& buffer : buffers) {
    add_source(std::span(kPadding).first(padding_after(size_bytes_)));
    places_.push_back({size_bytes_, buffer.bytes().size()});
    add_source(buffer.bytes());
  }
  size_bytes_ += kChecksumBytes;
}

void CopyWriter::label(std::uint64_t version, Part part, Slot saver) {
  store(table_.data(), Header{version, part, saver, load<Header>(table_.data()).buffers});
}

void CopyWriter::write_until(Bytes copy, std::size_t end) {
  while (written_bytes_ < end && next_source_ < sources_.size()) {
    ConstBytes& source = sources_[next_source_];
    const ConstBytes stretch = source.first(std::min(source.size(), kStretchBytes));
    checksum_ = copy_stretches(stretch, &copy[written_bytes_], checksum_);
    written_bytes_ += stretch.size();
    source = source.subspan(stretch.size());
    if (source.empty()) ++next_source_;
  }
  if (next_source_ < sources_.size() || written_bytes_ == size_bytes_) return;
  store(copy.data() + written_bytes_, checksum_);
  written_bytes_ = size_bytes_;
}

std::vector<std::uint64_t> CopyWriter::write_at_once(Bytes copy, const ForEach& for_each) {
  struct Piece {
    ConstBytes from;
    std::size_t offset;
    std::optional<std::size_t> buffer;  ///< None for the table and for padding.
    std::uint64_t checksum = 0;
    std::optional<std::uint64_t> digest{};
  };
  // Pieces are cut from their buffer's start, which lies elsewhere in each rank's copy. A turn has about a huge page.
  std::vector<std::vector<Piece>> turns(size_bytes_ / kHugePage + 1);
  std::size_t next = 0;
  for (ConstBytes source : std::exchange(sources_, {})) {
    while (next < places_.size() && places_[next].end() <= written_bytes_) ++next;
    const bool is_data = next < places_.size() && places_[next].offset == written_bytes_;
    while (!source.empty()) {
      const ConstBytes from = source.first(std::min(source.size(), kHugePage));
      turns[written_bytes_ / kHugePage].push_back({from, written_bytes_, is_data ? std::optional(next) : std::nullopt});
      source = source.subspan(from.size());
      written_bytes_ += from.size();
    }
  }
  for_each(turns.size(), [&](std::size_t turn) {
    for (Piece& piece : turns[turn]) {
      std::optional<Digest> digest;
      piece.checksum = copy_stretches(piece.from, &copy[piece.offset], 0, piece.buffer ? &digest.emplace() : nullptr);
      if (digest) piece.digest = digest->finish();
    }
  });

  std::vector<std::uint64_t> digests(places_.size());
  for (const std::vector<Piece>& pieces : turns) {
    for (const Piece& piece : pieces) {
      checksum_ = join_checksums(checksum_, piece.checksum, piece.from.size());
      if (!piece.buffer) continue;
      if (!piece.digest) throw std::bad_alloc();
      digests[*piece.buffer] = mix(digests[*piece.buffer]) ^ *piece.digest;
    }
  }
  write_until(copy, size_bytes_);
  return digests;
}

}  // namespace sennit::checkpoint
