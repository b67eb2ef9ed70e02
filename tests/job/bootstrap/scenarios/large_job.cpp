#include <unistd.h>

#include <fstream>

#include "job/bootstrap/mailbox.hpp"
#include "job/checkpoint/procedure.hpp"
#include "job/checkpoint/repair_plan.hpp"
#include "sennit/job.hpp"

using namespace sennit;

namespace {

constexpr std::uint32_t kRanks = 65536;

double mib_of(const std::string& field) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != field) continue;
  double kib = 0;
  status >> kib;
  return kib / 1024;
}

double cpu_ms() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

/// Works out what a restore would move, after the loss of 5% of the ranks.
std::size_t plan_restore(Job& job) {
  const checkpoint::Seat seat(
      0, job.rank(),
      [&] {
        std::vector<Address> addresses(kRanks);
        for (std::uint32_t rank = 0; rank < kRanks; ++rank)
          addresses[rank] = job.peers().address_of(Peer(rank)).value();
        return checkpoint::Placement(addresses, 1);
      }(),
      kRanks);
  std::vector<checkpoint::Holding> holdings;
  holdings.reserve(2UL * kRanks);
  for (std::uint32_t rank = kRanks / 20; rank < kRanks; ++rank)
    holdings.insert(holdings.end(), {{rank, rank}, {rank, (rank + kRanks / 2) % kRanks}});
  return checkpoint::RepairPlan(seat.placement, kRanks, holdings).moves.size();
}

/// Gives the first two ranks that arrive a table in which nobody else exists.
void serve(std::uint32_t per_machine) {
  using namespace bootstrap;
  Fabric fabric(Settings::from_environment());
  Domain domain(fabric);
  Mailbox mailbox(domain, Address::ipv4(0x7f000001, 7000));
  AddressTable table{.pass_on = true};
  for (std::uint32_t left = kRanks; left-- > 0;) {
    const auto port = [&](int use) { return static_cast<std::uint16_t>(10000 + left % per_machine * 4 + use); };
    table.rank_addresses.push_back(
        {Address::ipv4(0x7f000001 + left / per_machine, port(0)), port(1), 0, port(3), left + 1});
  }
  for (int arrivals = 0; arrivals < 2; ++arrivals) {
    mailbox.expect(std::nullopt, kRequestTag, bootstrap::Request::kMaxBytes);
    const Member member = decode_request(*mailbox.next(kNever).value().message).value().members.at(0);
    table.rank_addresses.at(member.rank) = member.rank_address;
  }
  for (RankAddress& rank : table.rank_addresses) {
    if (rank.monitor_port == 0 && table.rank_addresses.back().monitor_port != 0)
      rank.monitor_port = rank.address.port + 2;
  }
  table.job = job_of(table.rank_addresses);
  for (const RankAddress& rank : std::span(table.rank_addresses).last(2)) mailbox.answer(rank.joining(), table);
  mailbox.finish_sending(kNever);
}

/// Joins, plans a restore, and prints the most memory that it can have had of its own.
void weigh(bool survive) {
  const double before = mib_of("RssAnon:"), began = cpu_ms();
  Job job = Job::join({.survive = survive});
  const double joined = cpu_ms(), kept = mib_of("RssAnon:") - before;
  const std::size_t moves = plan_restore(job);
  std::printf(
      "own %.1f MiB at most, %.1f after joining, and %.1f shared; joining took %.0f ms of CPU, and planning %zu moves "
      "%.0f ms\n",
      mib_of("VmHWM:") - mib_of("RssFile:") - mib_of("RssShmem:") - before, kept, mib_of("RssShmem:"), joined - began,
      moves, cpu_ms() - joined);
  std::fflush(stdout);
  pause();
}

}  // namespace

// large_job survive|plain is a rank, and large_job RANKS_PER_MACHINE is their server.
int main(int, char** argv) {
  const std::string role = argv[1];
  role == "survive" || role == "plain" ? weigh(role == "survive") : serve(std::stoi(role));
}
