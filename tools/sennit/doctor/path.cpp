#include "doctor/path.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.hpp"
#include "base/obstacles.hpp"
#include "doctor/prober.hpp"
#include "job/bootstrap/hosts.hpp"
#include "providers/burst_cutter.hpp"
#include "providers/udp/socket.hpp"
#include "sennit/status.hpp"

namespace sennit::tool::doctor {
namespace {

constexpr std::size_t kLossProbes = 500;
constexpr Duration kContactTurn = std::chrono::milliseconds(200), kWaitOnceHeard = std::chrono::seconds(3);

struct FellSilent {};

const char* name_of(Network network) { return network == Network::tcp ? "TCP" : "UDP"; }
const char* providers_for(Network network) { return network == Network::tcp ? "shm,tcp" : "shm,udp"; }

class PathExamination {
 public:
  PathExamination(const Settings& settings, const Link& named)
      : settings_(settings),
        network_(network_of(settings)),
        alternative_(network_ == Network::tcp ? Network::udp : Network::tcp),
        prober_(network_, settings),
        named_(named.other) {
    try {
      by_alternative_.emplace(alternative_, settings);
    } catch (const Error&) {
      by_alternative_.reset();  // Something else has that port.
    }
    turn_to(named);
    if (bootstrap::is_this_machine(named_)) return;  // The other adapters may be the other doctor's.
    prober_.open_unlisted_adapters();
    if (by_alternative_) by_alternative_->open_unlisted_adapters();
  }

  Findings run(Duration patience) {
    const bool passes = make_contact(patience);
    Findings findings = compare_sides();
    if (cannot_understand_other()) return findings;
    if (!passes) {
      findings.push_back(explain_failure());
      return findings;
    }
    findings.insert(findings.begin(), report_contact());
    measure(findings);
    const Link first = link_;
    try_other_links(findings);
    turn_to(first);
    prober_.finish();
    return findings;
  }

 private:
  void turn_to(const Link& link) {
    link_ = link;
    here_ = prober_.addresses()[link.adapter];
    other_ = link.other;
    limits_ = prober_.limits(link.adapter);
    prober_.turn_to(link);
    if (by_alternative_) by_alternative_->turn_to(link);
  }

  void try_other_links(Findings& findings) {
    if (others_adapters().empty()) return;
    const Link tried = link_;
    const std::vector<Link> links = prober_.links_to(others_adapters());
    for (const Link& link : links) {
      if (link == tried) continue;
      turn_to(link);
      const bool passes = make_contact(kSilence);
      findings.push_back(passes ? report_contact() : explain_failure());
      if (passes) measure(findings);
    }
    for (std::size_t adapter = 0; adapter < prober_.addresses().size(); ++adapter) {
      if (adapter == tried.adapter || std::ranges::count(links, adapter, &Link::adapter) != 0) continue;
      findings.push_back({"path", Grade::note,
                          fmt::format("{} was not tried, since the other side lists no adapter for it",
                                      host_text(prober_.addresses()[adapter])),
                          "try it with a machine that does"});
    }
  }

  Finding report_contact() const {
    return {
        "path", Grade::ok,
        fmt::format("{} passes both ways between {} and {}", name_of(network_), here_.to_string(), other_.to_string())};
  }

  Finding explain_failure() const { return alternative_passes() ? explain_blocked_network() : explain_silence(); }

  void measure(Findings& findings) try {
    if (network_ == Network::tcp) {
      std::ranges::move(check_connection(), std::back_inserter(findings));
    } else {
      findings.push_back(check_loss());
      const std::size_t packet_bytes = largest_packet();
      findings.push_back(check_mtu(packet_bytes));
      findings.push_back(check_bursts(packet_bytes));
    }
  } catch (const FellSilent&) {
    findings.push_back({"path", Grade::problem, "the other side fell silent in mid-test",
                        "if it was not stopped, look for a flapping link or a firewall that limits the rate of UDP"});
  }

  /// Returns whether the job's protocol passes. Meanwhile it tries the other, which shows that the other doctor runs.
  /// If the other's jobs turn out not to use the address, it goes on with the first adapters.
  bool make_contact(Duration patience) {
    bool was_heard = false;
    for (Time end = deadline_after(now(), patience); now() < end;) {
      prober_.greet(named_);
      prober_.make_contact(kContactTurn);
      if (by_alternative_ && !prober_.was_answered()) {
        by_alternative_->greet(named_);
        by_alternative_->make_contact(kContactTurn / 10);
      }
      if (const auto listed = others_adapters(); !listed.empty() && std::ranges::count(listed, other_) == 0) {
        turn_to({0, listed.front()});
        end = now() + kSilence;
      }
      if (prober_.was_answered()) return true;
      if ((alternative_passes() || cannot_understand_other()) && !std::exchange(was_heard, true))
        end = now() + kWaitOnceHeard;
    }
    return false;
  }

  std::vector<Address> others_adapters() const { return other_side().value_or(Prober::Other{}).adapters; }

  bool alternative_passes() const { return by_alternative_ && by_alternative_->was_answered(); }

  std::optional<Prober::Other> other_side() const {
    return prober_.other() || !by_alternative_ ? prober_.other() : by_alternative_->other();
  }

  bool cannot_understand_other() const {
    const std::optional<Prober::Other> other = other_side();
    return other && (!other->has_same_version || other->network != network_);
  }

  Findings compare_sides() const {
    const std::optional<Prober::Other> other = other_side();
    if (!other) return {};
    if (!other->has_same_version) {
      return {{"path version", Grade::problem,
               "the other side has another version of Sennit, so the path cannot be tried, and jobs may be refused",
               "install the same on both; `sennit --version` shows it"}};
    }
    Findings findings{{"path key", Grade::ok, "both sides hold the same key"}};
    if (!other->has_same_key) {
      findings = {{"path key", Grade::problem, "the other side holds a different key, so each will refuse the other",
                   "set the same SENNIT_KEY on both, or copy ~/.sennit/key from one to the other"}};
    }
    if (other->encrypts != static_cast<bool>(settings_.encrypt)) {
      findings.push_back({"path encryption", Grade::problem, "only one side encrypts, so each will refuse the other",
                          "set the same SENNIT_ENCRYPT on both"});
    }
    if (other->network != network_) {
      findings.push_back(
          {"path providers", Grade::problem,
           fmt::format("this side uses {}, and the other {}", name_of(network_), name_of(other->network)),
           "set the same SENNIT_PROVIDERS on both"});
    }
    return findings;
  }

  std::string remedy_for_firewall() const {
    return fmt::format(
        "allow incoming {} on a range of ports and name that in SENNIT_PORT, or set SENNIT_PROVIDERS={} on every "
        "machine",
        name_of(network_), providers_for(alternative_));
  }

  Finding explain_blocked_network() const {
    const std::string obstacle = describe_obstacle(other_);
    return {"path", Grade::problem,
            fmt::format("{}. {} passes between {} and {}, but {} does not",
                        obstacle.empty() ? explain_silence().text : obstacle, name_of(alternative_), here_.to_string(),
                        other_.to_string(), name_of(network_)),
            fmt::format("a firewall blocks {}: {}", name_of(network_), remedy_for_firewall())};
  }

  Finding explain_silence() const {
    const std::optional<bool> was_probed = prober_.other_was_probed();
    if (was_probed.value_or(false)) {
      return {"path", Grade::problem,
              fmt::format("packets from {} arrive at port {}, but not at a port that a rank would take",
                          other_.to_string(), here_.port),
              "a firewall opens too few ports: " + remedy_for_firewall()};
    }
    if (was_probed.has_value()) {
      return {"path", Grade::problem,
              fmt::format("packets from {} arrive here, but ours do not get there", other_.to_string()),
              "a firewall here or there blocks that direction: " + remedy_for_firewall()};
    }
    if (!others_adapters().empty() && !alternative_passes()) {
      return {"path", Grade::problem, fmt::format("nothing came from {} to {}", other_.to_string(), here_.to_string()),
              "the other doctor runs, so check those adapters' cables, switch ports and routes, or else " +
                  remedy_for_firewall()};
    }
    return {"path", Grade::problem, fmt::format("nothing came from {}", other_.to_string()),
            fmt::format("run `sennit doctor {}` there at the same time, with that address as its interface. If you "
                        "did, a firewall blocks the port: {}",
                        here_.to_string(), remedy_for_firewall())};
  }

  Findings check_connection() {
    const auto faults = prober_.examine_connection(kLossProbes);
    if (!faults) throw FellSilent{};
    const double percent = faults->loss_percent;
    const Finding loss = grade_loss(percent, fmt::format("about {:.1f}% of round trips lost, by TCP's count", percent));
    if (loss.grade == Grade::problem) return {loss};
    if (faults->dropped_bytes == 0) return {loss, {"path MTU", Grade::ok, "large packets pass"}};
    return {loss,
            {"path MTU", Grade::problem, "small packets pass, but large ones are dropped",
             "lower the MTU of both machines' interfaces, or raise that of the switch or tunnel between them"}};
  }

  Finding check_loss() {
    std::vector<Duration> times = answers({.bursts = kLossProbes});
    std::ranges::sort(times);
    const double percent = 100.0 * (kLossProbes - times.size()) / kLossProbes;
    std::string text = fmt::format("{:.1f}% of {} round trips lost", percent, kLossProbes);
    if (!times.empty()) text += fmt::format("; the median took {:.0f} us", times[times.size() / 2].count() / 1e3);
    return grade_loss(percent, text);
  }

  static Finding grade_loss(double percent, const std::string& text) {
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
  Network network_, alternative_;
  Prober prober_;
  std::optional<Prober> by_alternative_;
  const Address named_;  ///< The address that the user gave.
  Link link_;            ///< The one that is being tried. The rest is about it too.
  Address here_, other_;
  ProviderLimits limits_;
};

}  // namespace

Findings examine_path(const Settings& settings, const Link& named, Duration patience) {
  return PathExamination(settings, named).run(patience);
}

}  // namespace sennit::tool::doctor
