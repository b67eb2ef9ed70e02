// The lists of a job that are as long as the job and the same on every rank: the members of a view, and the trees over
// them. They never change once they are made, so the processes of a machine can all read one copy.
//
// A table has a *name*, which is a hash of its elements, or of all that they were computed from. Whoever needs a table
// looks in the machine's `TableStore` for that name, and makes it if it is not there. So nobody waits for anybody, and
// a process that shares no memory loses only the saving. See journal/tables.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "base/assert.hpp"
#include "base/random.hpp"

namespace sennit {

class TableStore {
 public:
  /// Bytes that stay in the store for as long as some process holds them.
  using Block = std::shared_ptr<const void>;

  /// Sharing costs a page, so by default smaller tables stay with their process.
  static constexpr std::size_t kSmallestBytes = 4096;

  explicit TableStore(std::size_t smallest_bytes = kSmallestBytes) : smallest_bytes_(smallest_bytes) {}
  virtual ~TableStore() = default;

  bool takes(std::size_t size_bytes) const { return size_bytes >= smallest_bytes_; }
  /// Returns null if there is no block of this name and size.
  virtual Block find(std::uint64_t name, std::size_t size_bytes) = 0;
  /// Returns the block that has this name, after copying the bytes into it if it is new.
  virtual Block add(std::uint64_t name, std::span<const std::byte> bytes) = 0;

 private:
  std::size_t smallest_bytes_;
};

/// An immutable array. Its copies share the elements. Wherever it takes a store, that may be null.
template <class T>
class Table {
 public:
  using const_iterator = const T*;

  Table() = default;
  /// A table in this process's own memory, which is named after `hash_of` each element.
  Table(std::vector<T> elements) : Table(name_of(elements), std::move(elements)) {}
  Table(std::initializer_list<T> elements) : Table(std::vector<T>(elements)) {}
  Table(std::uint64_t name, std::vector<T>&& elements) : size_(elements.size()), name_(name) {
    if (elements.empty()) return;
    const auto owner = std::make_shared<const std::vector<T>>(std::move(elements));
    block_ = {owner, owner->data()};
  }

  static std::optional<Table> find(TableStore* store, std::uint64_t name, std::size_t size) {
    TableStore::Block block = belongs_in(store, size) ? store->find(key_of(name), size * sizeof(T)) : nullptr;
    return block ? std::optional(Table(std::move(block), size, name)) : std::nullopt;
  }
  /// Finds the table, or else stores what `make` returns. The name must cover all that its result depends on.
  static Table find_or_make(TableStore* store, std::uint64_t name, std::size_t size, auto make) {
    if (std::optional<Table> found = find(store, name, size)) return *std::move(found);
    const Table made(name, make());
    SENNIT_ASSERT(made.size() == size);
    return made.kept_in(store);
  }
  /// The same table, in the store's memory if it belongs there.
  Table kept_in(TableStore* store) const {
    if (!belongs_in(store, size_)) return *this;
    return {store->add(key_of(name_), std::as_bytes(std::span(data(), size_))), size_, name_};
  }
  static bool belongs_in(const TableStore* store, std::size_t size) {
    return store != nullptr && size != 0 && store->takes(size * sizeof(T));
  }

  std::uint64_t name() const { return name_; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const T* data() const { return static_cast<const T*>(block_.get()); }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size_; }
  const T& operator[](std::size_t index) const { return data()[index]; }
  const T& at(std::size_t index) const { return index < size_ ? data()[index] : throw std::out_of_range("Table::at"); }
  const T& front() const { return data()[0]; }
  const T& back() const { return data()[size_ - 1]; }
  bool operator==(const Table& other) const {
    return size_ == other.size_ && (data() == other.data() || std::ranges::equal(*this, other));
  }

 private:
  static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= alignof(std::uint64_t));

  Table(TableStore::Block block, std::size_t size, std::uint64_t name)
      : block_(std::move(block)), size_(size), name_(name) {}

  static std::uint64_t key_of(std::uint64_t name) { return name + sizeof(T); }
  static std::uint64_t name_of(std::span<const T> elements) {
    std::uint64_t name = elements.size();
    for (const T& element : elements) {
      if constexpr (std::is_integral_v<T>) {
        name = mix(name) + element;
      } else {
        name = mix(name) + hash_of(element);
      }
    }
    return mix(name);
  }

  TableStore::Block block_;
  std::size_t size_ = 0;
  std::uint64_t name_ = 0;
};

/// The name of a table that is computed from others, whose names are among the `parts`.
std::uint64_t table_name(std::string_view kind, auto... parts) {
  std::uint64_t name = 0;
  for (const char letter : kind) name = mix(name + static_cast<std::uint8_t>(letter));
  ((name = mix(name + parts)), ...);
  return name;
}

}  // namespace sennit
