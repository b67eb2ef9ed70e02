// The tables of one job, in memory that its processes on this machine share.
//
// Each table is a `MachineMemory`, so the kernel frees it with its last user. Its first word says that it is complete.
// Every process that finds it incomplete writes all of it. They write the same bytes, so they need no lock, and one
// that is paused or killed half way holds up nobody. From then on it is mapped read-only.
#pragma once

#include <map>
#include <mutex>

#include "base/secret.hpp"
#include "job/tables/table.hpp"

namespace sennit {

/// Any thread may use it. Its blocks may outlive it.
class MachineTables final : public TableStore {
 public:
  MachineTables(const Secret& job_key, std::string_view job_name);

  Block find(std::uint64_t name, std::size_t size_bytes) override { return open(name, size_bytes, nullptr); }
  Block add(std::uint64_t name, std::span<const std::byte> bytes) override {
    return open(name, bytes.size(), bytes.data());
  }

 private:
  Block open(std::uint64_t name, std::size_t size_bytes, const std::byte* contents);

  const std::uint64_t topic_;
  std::mutex mutex_;
  /// The blocks that this process has, by name and size. Where the system gives no shared memory they are its own.
  std::map<std::pair<std::uint64_t, std::size_t>, std::weak_ptr<const void>> held_;
};

}  // namespace sennit
