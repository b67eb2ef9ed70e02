// Any bytes as a request to the bootstrap server or as its answer, and any series of well-formed requests.
#include "harness/target.hpp"
#include "job/bootstrap/rank_tree.hpp"
#include "job/bootstrap/registry.hpp"

namespace sennit::fuzz {
namespace {

using namespace bootstrap;

std::size_t count_subtree(const RankTree& tree, Rank root) {
  std::size_t count = 1;
  for (const Rank child : tree.children(root)) count += count_subtree(tree, child);
  return count;
}

void read_as_answer(ConstBytes bytes) {
  const auto answer = decode_answer(bytes);
  const auto* address_table = answer ? std::get_if<AddressTable>(&*answer) : nullptr;
  if (address_table == nullptr || address_table->rank_addresses.empty()) return;
  require(count_subtree(RankTree(address_table->rank_addresses), 0) == address_table->rank_addresses.size(),
          "the address table reaches every rank once");
}

/// `job` is the one that the registry last named, which no input could guess.
Request forge_request(Input& input, std::uint32_t job_size, JobId job) {
  const unsigned choice = input.get(), more = input.get();
  const Member member{
      .rank = static_cast<Rank>(input.number()),
      .job_size = job_size + (choice >> 7),
      .rank_address = {Address::ipv4(choice >> 2 & 1, choice >> 3 & 1), 1, std::uint16_t(choice & 1), 1}};
  const JobId named = (more & 8) != 0 ? job : more >> 4 & 1;
  return {Request::Kind(more & 7), choice >> 4 & 7, {member}, named, choice >> 1 & 1, Address::ipv4(1, 1)};
}

}  // namespace

void attack(Input input) {
  const unsigned choice = input.get();
  if (choice % 2 == 0) return read_as_answer(input.bytes(Request::kMaxBytes));
  const std::uint32_t job_size = 1 + choice / 2 % 6;
  Registry registry(job_size, choice >> 5 & 1);
  JobId job = 3;
  for (Time now{}; !input.empty(); now += std::chrono::seconds(1)) {
    const auto request = input.flag() ? decode_request(input.bytes(input.get())) : forge_request(input, job_size, job);
    if (!request) continue;
    for (const Registry::Reply& reply : registry.handle(*request, now)) {
      if (const auto* table = std::get_if<AddressTable>(&reply.answer)) job = table->job;
      const Message message = encode(reply.answer);
      require(message.size() <= max_answer_bytes(job_size), "an answer fits the receive that waits for it");
      require(decode_answer(message) == reply.answer, "an answer reads as it was written");
    }
  }
}

}  // namespace sennit::fuzz
