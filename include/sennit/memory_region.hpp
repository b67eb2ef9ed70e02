#pragma once

#include <memory>
#include <optional>

#include "sennit/buffers.hpp"
#include "sennit/fabric.hpp"
#include "sennit/operation.hpp"

namespace sennit {

namespace fabric {
class RegionState;
}

/// What peers may do to a region. An atomic needs `write` unless it only reads, and `read` if it fetches.
enum class Rights : std::uint8_t { none = 0, read = 1, write = 2, read_write = 3 };

struct RegionOptions {
  Rights rights = Rights::read_write;
  std::uint64_t base = 0;  ///< The offset by which peers name the region's first byte, such as its virtual address.
  /// A key of your choosing. By default it is random, and so unguessable. A restarted process may choose it again, so
  /// only a peer that has inserted this endpoint's `Identity` can use it.
  std::optional<RegionKey> key{};
  Counter* write_counter = nullptr;  ///< A counter of the remote writes and atomics that land in the region.
  /// Whether the range, which must be one piece, may have unmapped pages: `{nullptr, SIZE_MAX}` is the whole address
  /// space. An access to a page that is unmapped or protected fails with `out_of_bounds`, perhaps after the bytes
  /// before it have been moved. Each access costs a system call. A page must stay mapped while an
  /// access to it is pending at its initiator.
  /// It makes a bad address an error and not a crash; no gain in speed was measured. It is off for that system call.
  /// Turn it on to register memory that is not all mapped, as MPICH's dynamic windows and OpenSHMEM do. See "The whole
  /// address space" in journal/libfabric.md.
  bool sparse = false;
};

/// Memory that peers with its key may access through any endpoint of the domain. Local buffers need not be
/// registered.
///
/// `Domain::allocate` makes one that owns its memory. Prefer that, unless the data must stay where it is.
class SENNIT_API MemoryRegion {
 public:
  /// Lends memory of your own, which you must not free or protect until the region is closed, even at exit. Throws
  /// `Error` if the CPU cannot read all of it or, with the right to write, write it.
  [[nodiscard]] MemoryRegion(Domain& domain, IoVec memory, const RegionOptions& options = {});
  MemoryRegion(MemoryRegion&&) noexcept;
  MemoryRegion& operator=(MemoryRegion&&) noexcept;
  /// Closes the region. Once it returns, no remote operation touches the memory, and those under way fail with
  /// `bad_key`, or in a job perhaps with `revoked` (docs/internals/exits.md). Memory that it owns is then freed.
  ~MemoryRegion();

  RegionKey key() const&;
  /// The region's first byte, as peers name it.
  RemoteAddress remote() const&;
  RegionKey key() const&& = delete;  // A temporary region is closed before any peer could use its key.
  RemoteAddress remote() const&& = delete;

  /// The memory that the region owns. It is empty if the memory was lent.
  Bytes bytes() const&;
  /// The same, as values of one type.
  template <class T>
    requires std::is_trivially_copyable_v<T>
  std::span<T> as() const& {
    const Bytes all = bytes();
    return {reinterpret_cast<T*>(all.data()), all.size() / sizeof(T)};
  }
  Bytes bytes() const&& = delete;  // A temporary region's memory is freed at the end of the statement.
  template <class T>
  std::span<T> as() const&& = delete;
  /// Points to the first of `bytes`, and keeps them all from being freed, also after the region is closed to peers.
  std::shared_ptr<std::byte> keep_memory() const;

  /// Sets the counter of the remote writes and atomics that land in the region. Throws `Error` if it is of another
  /// domain.
  void set_write_counter(Counter* counter);

 private:
  friend fabric::Access;
  friend Domain;
  explicit MemoryRegion(std::shared_ptr<fabric::RegionState> state);

  std::shared_ptr<fabric::RegionState> state_;
};

}  // namespace sennit
