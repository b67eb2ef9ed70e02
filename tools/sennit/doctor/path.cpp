#include "doctor/path.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/obstacles.hpp"
#include "doctor/prober.hpp"
#include "providers/burst_cutter.hpp"
#include "providers/tcp/tcp_provider.hpp"
#include "providers/udp/socket.hpp"
#include "providers/udp/udp_provider.hpp"
#include "sennit/status.hpp"

namespace sennit::tool::doctor {
namespace {

constexpr std::size_t kLossProbes = 500;
/// Enough that even 30% loss each way does not look like a size that never passes.
constexpr std::size_t kTriesPerSize = 24;
constexpr double kNotableLossPercent = 0.5, kHeavyLossPercent = 10;

constexpr Duration kContactTurn = std::chrono::milliseconds(200), kWaitForUdp = std::chrono::seconds(3);

struct FellSilent {};

class PathExamination {
 public:
  PathExamination(const Settings& settings, const Address& other)
      : settings_(settings),
        prober_(udp::make_provider, settings, other),
        here_(prober_.provider().address()),
        other_(other),
        limits_(prober_.provider().limits()) {}

  Findings run(Duration patience) {
    if (!make_contact(patience)) return {tcp_passes_ ? explain_blocked_udp() : explain_silence()};
    Findings findings{{"path", Grade::ok,
                       fmt::format("UDP passes both ways between {} and {}", here_.to_string(), other_.to_string())},
                      check_key()};
    try {
      findings.push_back(check_loss());
      const std::size_t packet_bytes = largest_packet();
      findings.push_back(check_mtu(packet_bytes));
      findings.push_back(check_bursts(packet_bytes));
    } catch (const FellSilent&) {
      findings.push_back({"path", Grade::problem, "the other side fell silent in mid-test",
                          "if it was not stopped, look for a flapping link or a firewall that limits the rate of UDP"});
    }
    prober_.finish();
    return findings;
  }

 private:
  /// Returns whether UDP passes. Meanwhile it tries TCP, which shows that the other doctor runs.
  bool make_contact(Duration patience) {
    std::optional<Prober> by_tcp;
    try {
      by_tcp.emplace(tcp::make_provider, settings_, other_);
    } catch (const Error&) {
      return prober_.make_contact(patience);  // Something else listens at that TCP port.
    }
    for (Time end = deadline_after(now(), patience); now() < end;) {
      if (prober_.make_contact(kContactTurn) || prober_.was_answered()) return true;
      by_tcp->make_contact(kContactTurn / 10);
      if (by_tcp->was_answered() && !std::exchange(tcp_passes_, true)) end = now() + kWaitForUdp;
    }
    return false;
  }

  Finding explain_blocked_udp() const {
    const std::string text =
        fmt::format("TCP passes between {} and {}, but UDP does not", here_.to_string(), other_.to_string());
    if (tcp::is_selected(settings_)) return {"path", Grade::ok, text + "; SENNIT_PROVIDERS names tcp"};
    const std::string obstacle = describe_obstacle(other_);
    return {"path", Grade::problem, fmt::format("{}. {}", obstacle.empty() ? explain_silence().text : obstacle, text),
            "a firewall blocks UDP: set SENNIT_PROVIDERS=shm,tcp on every machine, or allow a range of ports and name "
            "that in SENNIT_PORT"};
  }

  Finding explain_silence() const {
    const std::string firewall =
        "allow UDP on a range of ports and name that in SENNIT_PORT, or set SENNIT_PROVIDERS=shm,tcp";
    if (prober_.heard()) {
      return {"path", Grade::problem,
              fmt::format("packets from {} arrive here, but ours do not get there", other_.to_string()),
              "a firewall here or there blocks that direction: " + firewall};
    }
    return {"path", Grade::problem, fmt::format("nothing came from {}", other_.to_string()),
            fmt::format("run `sennit doctor {}` there at the same time, with that address as its interface. If you "
                        "did, a firewall blocks the port: {}",
                        here_.to_string(), firewall)};
  }

  Finding check_key() const {
    if (prober_.keys_match()) return {"path key", Grade::ok, "both sides hold the same key"};
    return {"path key", Grade::problem, "the other side holds a different key, so each will refuse the other",
            "set the same SENNIT_KEY on both, or copy ~/.sennit/key from one to the other"};
  }

  Finding check_loss() {
    std::vector<Duration> times = answers({.bursts = kLossProbes});
    std::ranges::sort(times);
    const double percent = 100.0 * (kLossProbes - times.size()) / kLossProbes;
    std::string text = fmt::format("{:.1f}% of {} round trips lost", percent, kLossProbes);
    if (!times.empty()) text += fmt::format("; the median took {:.0f} us", times[times.size() / 2].count() / 1e3);
    if (percent < kNotableLossPercent) return {"path loss", Grade::ok, text};
    return {"path loss", percent < kHeavyLossPercent ? Grade::note : Grade::problem, text,
            "lost packets are retransmitted, but cost time: look for errors in `ip -s link` on both machines, and at "
            "the switch"};
  }

  std::size_t largest_packet() {
    std::size_t passes = 0, fails = limits_.packet_bytes + 1;
    for (std::size_t size = limits_.packet_bytes; fails - passes > 1; size = (passes + fails) / 2) {
      (answers({.packet_bytes = size, .bursts = kTriesPerSize}).empty() ? fails : passes) = size;
    }
    return passes;
  }

  Finding check_mtu(std::size_t packet_bytes) const {
    const std::size_t headers = udp::header_bytes(here_);
    const std::size_t mtu = packet_bytes + headers, wanted = limits_.packet_bytes + headers;
    if (mtu == wanted) return {"path MTU", Grade::ok, fmt::format("packets of {} bytes pass", mtu)};
    return {
        "path MTU", Grade::problem,
        fmt::format("packets of {} bytes pass, but larger ones are dropped, though the MTU here is {}", mtu, wanted),
        fmt::format("set SENNIT_MTU={} on both machines, or raise the MTU of the switch or tunnel between them", mtu)};
  }

  Finding check_bursts(std::size_t packet_bytes) {
    const std::size_t each = packets_in_burst(limits_, limits_.packet_bytes);
    const auto alone = answers({.packet_bytes = packet_bytes, .bursts = 4 * each});
    const auto together = answers({.packet_bytes = packet_bytes, .bursts = 4, .packets_per_burst = each});
    const std::string text = fmt::format("{} of {} packets sent in bursts were answered, and {} sent one by one",
                                         together.size(), 4 * each, alone.size());
    if (2 * together.size() >= alone.size()) return {"path bursts", Grade::ok, text};
    if (together.empty())
      return {"path bursts", Grade::problem, text, "segmentation is broken here: set SENNIT_OFFLOAD=off"};
    return {"path bursts", Grade::note, text,
            "a queue on the path is very shallow: give the switch's ports more buffer"};
  }

  std::vector<Duration> answers(const Prober::Trial& trial) {
    auto times = prober_.run(trial);
    if (!times) throw FellSilent{};
    return std::move(*times);
  }

  Settings settings_;
  bool tcp_passes_ = false;
  Prober prober_;
  Address here_, other_;
  ProviderLimits limits_;
};

}  // namespace

Findings examine_path(const Settings& settings, const Address& other, Duration patience) {
  return PathExamination(settings, other).run(patience);
}

}  // namespace sennit::tool::doctor
