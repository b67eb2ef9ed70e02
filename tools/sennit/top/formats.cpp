#include "top/formats.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "observe/metric_families.hpp"

namespace sennit::tool {
namespace {

std::string host_of(const Address& address) {
  const std::string text = address.to_string();
  return text.substr(0, text.rfind(':'));
}

std::string rank_text(int rank) { return rank == wire::RankSample::kUnknownRank ? "" : std::to_string(rank); }

std::string verdict_on(const JobView& view) {
  const std::optional<Address> slowest = view.slowest();
  return slowest ? fmt::format(" The slowest machine is {}.", host_of(*slowest)) : " No machine stands out.";
}

}  // namespace

std::string to_table(const JobView& view, std::string_view job, std::size_t most_machines) {
  const std::vector<MachineRow> machines = view.machines();
  std::size_t ranks = 0, width = std::string_view("waits for").size();
  for (const MachineRow& row : machines) ranks += row.ranks, width = std::max(width, host_of(row.machine).size());
  std::string name(job);
  std::ranges::replace_if(name, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, '?');
  std::string text = fmt::format("{}: {} ranks on {} machines.{}\n", name, ranks, machines.size(),
                                 machines.size() > 1 ? verdict_on(view) : "");
  const auto add_line = [&](const auto&... cells) {
    text +=
        fmt::format("{1:<{0}} {2:>5} {3:>6} {4:>8} {5:>8} {6:>8} {7:>6} {8:>7} {9:>7} {10:>8}  {11}", width, cells...);
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  };
  add_line("machine", "ranks", "lowest", "MB/s out", "MB/s in", "MB/s shm", "loss", "rtt us", "waiting", "holds up",
           "waits for");
  const auto megabytes = [](double bytes) { return fmt::format("{:.1f}", bytes / 1e6); };
  const auto percent = [](double share, int digits) { return fmt::format("{:.{}f}%", 100 * share, digits); };
  for (const MachineRow& row : std::span(machines).first(std::min(machines.size(), most_machines))) {
    std::string remark = row.waits_for ? host_of(*row.waits_for) : "";
    if (row.silent_ranks != 0) remark += fmt::format("{}({} silent)", remark.empty() ? "" : " ", row.silent_ranks);
    add_line(host_of(row.machine), row.ranks, rank_text(row.lowest_rank), megabytes(row.sent_per_second),
             megabytes(row.received_per_second), megabytes(row.shared_per_second), percent(row.loss, 2),
             std::lround(row.rtt_us), percent(row.waiting, 0), percent(row.blame, 0), remark);
  }
  return text;
}

std::string to_metrics(const JobView& view, std::string_view job) {
  observe::MetricFamilies families;
  const auto labels_of = [&](const Address& address) {
    return observe::label("job", job) + ',' + observe::label("machine", host_of(address));
  };
  for (const MachineRow& row : view.machines()) {
    const std::string labels = labels_of(row.machine);
    families.add("machine_waiting_ratio", "the share of time for which its ranks have lately waited", labels,
                 row.waiting);
    families.add("machine_holds_up_ratio", "the share of the job that it has lately held up", labels, row.blame);
  }
  for (const auto& [address, sample, is_silent] : view.ranks()) {
    const std::string labels =
        fmt::format("{},rank=\"{}\",port=\"{}\"", labels_of(address), rank_text(sample.rank), address.port);
    families.add("rank_up", "whether it answers", labels, int(!is_silent));
    families.add("rank_bytes_sent_total", "bytes in packets sent", labels, sample.bytes_sent);
    families.add("rank_bytes_received_total", "bytes in packets received", labels, sample.bytes_received);
    families.add("rank_shm_bytes_sent_total", "bytes sent through shared memory", labels, sample.shm_bytes_sent);
    families.add("rank_packets_sent_total", "packets sent", labels, sample.packets_sent);
    families.add("rank_retransmissions_total", "packets that repeated data", labels, sample.retransmissions);
    families.add("rank_rtt_seconds", "the smoothed round trip to its peers", labels, sample.rtt_us / 1e6);
  }
  return families.text();
}

}  // namespace sennit::tool
