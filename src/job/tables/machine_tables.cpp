#include "job/tables/machine_tables.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "fabric/stack/machine_memory.hpp"

namespace sennit {
namespace {

// A stray write of one program must not reach its neighbours. And a forked child may still read its inert objects.
void seal(std::span<std::uint64_t> words) {
  const std::size_t before = reinterpret_cast<std::uintptr_t>(words.data()) % getpagesize();
  std::byte* const first_page = reinterpret_cast<std::byte*>(words.data()) - before;
  mprotect(first_page, before + words.size_bytes(), PROT_READ);
  madvise(first_page, before + words.size_bytes(), MADV_DOFORK);
}

TableStore::Block attach(std::uint64_t topic, std::size_t size_bytes, const std::byte* contents) {
  const auto memory = std::make_shared<const fabric::MachineMemory>(topic, 2 + size_bytes / sizeof(std::uint64_t));
  const std::span<std::uint64_t> words = memory->words();
  if (words.empty()) return nullptr;
  if (const std::atomic_ref is_complete(words[0]); is_complete == 0) {
    if (contents == nullptr) return nullptr;
    std::memcpy(&words[1], contents, size_bytes);
    is_complete = 1;
  }
  seal(words);
  return {memory, &words[1]};
}

}  // namespace

MachineTables::MachineTables(const Secret& job_key, std::string_view job_name)
    : topic_(job_key.derive("job tables 1", {std::as_bytes(std::span(job_name))})) {}

TableStore::Block MachineTables::open(std::uint64_t name, std::size_t size_bytes, const std::byte* contents) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(held_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const void>& held = held_[{name, size_bytes}];
  Block block = held.lock();
  if (!block) block = attach(mix(topic_ + name), size_bytes, contents);
  if (!block && contents != nullptr) {
    const auto copy = std::make_shared<const std::vector<std::byte>>(contents, contents + size_bytes);
    block = {copy, copy->data()};
  }
  held = block;
  return block;
}

}  // namespace sennit
