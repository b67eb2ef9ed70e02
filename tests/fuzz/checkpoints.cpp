// Any bytes as a copy of a checkpoint, and any list of holdings as what the ranks say in a restore.
#include <algorithm>
#include <set>

#include "harness/target.hpp"
#include "job/checkpoint/repair_plan.hpp"

namespace sennit::fuzz {
namespace {

using namespace checkpoint;

void read_as_copy(ConstBytes given) {
  const Data bytes(given.begin(), given.end());  // Of the exact size, so that reading past it is noticed.
  is_intact(bytes, 1, 0);
  for (const SavedBuffer& buffer : buffers_in(bytes).value_or(std::vector<SavedBuffer>())) {
    for (const ConstBytes piece : {buffer.bytes, std::as_bytes(std::span(buffer.name))})
      require(piece.data() >= bytes.data() && piece.data() + piece.size() <= bytes.data() + bytes.size(),
              "within the copy");
  }
}

void write_and_damage(Input& input) {
  NamedBuffers buffers;
  for (unsigned count = input.below(4); count > 0; --count) {
    const ConstBytes data = input.bytes(input.below(80));
    buffers.emplace_back(std::string(input.below(20), 'n'), data.data(), data.size());
  }
  CopyWriter writer(buffers);
  Data copy(writer.size_bytes());
  writer.label(1, 0, 0);
  writer.write_until(copy, copy.size());
  require(is_intact(copy, 1, 0) && buffers_in(copy).value().size() == buffers.size(), "a copy reads as it was written");
  const Data before = copy;
  const std::uint64_t word = input.number();
  std::memcpy(&copy[input.get() % (copy.size() - 7)], &word, sizeof word);
  require(is_intact(copy, 1, 0) == (copy == before), "damage is noticed");
  read_as_copy(copy);
}

void plan_a_repair(Input& input) try {
  std::vector<Address> addresses(1 + input.below(8));
  for (Address& address : addresses) address = Address::ipv4(input.below(4), 1);
  const Placement placement(addresses, static_cast<int>(input.below(4)));
  const std::uint32_t parts = 1 + input.below(10);
  std::vector<Holding> holdings;
  while (!input.empty()) holdings.push_back({input.below(9), input.below(11), input.below(4) == 1});

  const RepairPlan plan(placement, parts, holdings);
  if (!plan.lost.empty()) return;
  std::vector<std::set<Rank>> holders(parts);
  for (const Holding& holding : holdings) holders[holding.part].insert(holding.rank);
  for (const auto& move : plan.moves) require(holders[move.part].contains(move.from), "a copy comes from its holder");
  for (const auto& move : plan.moves) require(holders[move.part].insert(move.to).second, "no rank gets a copy twice");
  for (Part part = 0; part < parts; ++part) {
    std::set<Address> machines;
    for (const Rank rank : holders[part]) machines.insert(addresses[rank]);
    require(holders[part].contains(plan.reader[part]), "the reader of a part has a copy");
    require(static_cast<int>(machines.size()) > placement.protection().machines, "every part is protected");
  }
} catch (const Error& error) {
  require(error.code() == Errc::protocol_error, "nonsense is a protocol error");
}

}  // namespace

void attack(Input input) {
  const unsigned choice = input.below(3);
  if (choice == 0) return read_as_copy(input.bytes(SIZE_MAX));
  choice == 1 ? write_and_damage(input) : plan_a_repair(input);
}

}  // namespace sennit::fuzz
