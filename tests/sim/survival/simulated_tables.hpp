// The stores of tables on simulated machines. A machine finds only what its own processes hold, as a real one does. But
// equal tables of different machines lie in the same memory, so that the simulator needs little.
#pragma once

#include <map>

#include "job/tables/table.hpp"

namespace sennit::sim {

class SimulatedTables {
 public:
  explicit SimulatedTables(std::size_t smallest_bytes = TableStore::kSmallestBytes) : smallest_bytes_(smallest_bytes) {}

  TableStore& of(std::uint32_t host) { return hosts_.try_emplace(host, contents_, smallest_bytes_).first->second; }

 private:
  using Blocks = std::map<std::pair<std::uint64_t, std::size_t>, std::weak_ptr<const void>>;

  class Host final : public TableStore {
   public:
    Host(Blocks& contents, std::size_t smallest_bytes) : TableStore(smallest_bytes), contents_(contents) {}

    Block find(std::uint64_t name, std::size_t size_bytes) override { return held_[{name, size_bytes}].lock(); }
    Block add(std::uint64_t name, std::span<const std::byte> bytes) override {
      Block contents = contents_[{name, bytes.size()}].lock();
      if (!contents) {
        const auto copy = std::make_shared<const std::vector<std::byte>>(bytes.begin(), bytes.end());
        contents_[{name, bytes.size()}] = contents = {copy, copy->data()};
      }
      Block block = find(name, bytes.size());
      if (!block) held_[{name, bytes.size()}] = block = {std::make_shared<const Block>(contents), contents.get()};
      return block;
    }

   private:
    Blocks& contents_;
    Blocks held_;
  };

  const std::size_t smallest_bytes_;
  Blocks contents_;
  std::map<std::uint32_t, Host> hosts_;
};

}  // namespace sennit::sim
