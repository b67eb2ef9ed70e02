#include "support/team.hpp"

#include <deque>

namespace sennit::test {
namespace {

// One round of `all_gather`. Returns false if a member has ended.
bool relay(const std::deque<Process>& members) {
  std::vector<std::string> parts;
  for (const Process& member : members) {
    const std::optional<std::string> part = member.channel().get_bytes();
    if (!part) return false;
    parts.push_back(*part);
  }
  for (const Process& member : members) {
    for (const std::string& part : parts) member.channel().put_bytes(part);
  }
  return true;
}

}  // namespace

void Team::run(int size, const std::function<void(const Team&)>& body) {
  std::deque<Process> members;
  for (int rank = 0; rank < size; ++rank) {
    members.emplace_back([&](const Channel& parent) { body(Team(parent, rank, size)); });
  }
  while (relay(members)) {
  }
  for (const Process& member : members) member.channel().hang_up();
  for (Process& member : members) member.join();
}

}  // namespace sennit::test
