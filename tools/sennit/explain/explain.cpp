// `sennit explain TRACE...`: says which ranks and which waits made a job slow, and who first gave up whom.
#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <span>

#include "base/file_descriptor.hpp"
#include "base/naming.hpp"
#include "clocks.hpp"
#include "command.hpp"
#include "critical_path.hpp"

namespace sennit::tool {
namespace {

using Hops = std::span<const Hop>;

constexpr std::size_t kMostListed = 5;

std::string time_text(Micros time) {
  const auto micros = static_cast<double>(time);
  return micros >= 1e6 ? fmt::format("{:.2f} s", micros / 1e6) : fmt::format("{:.1f} ms", micros / 1e3);
}

Micros duration_of(Hops hops) { return hops.back().operation->end - hops.front().begin; }

bool matters(Micros part, Hops whole) { return 100 * part >= duration_of(whole); }

/// The largest sums of the pieces' durations, by `name_of(piece)`.
template <class Name>
std::string largest_sums(Hops hops, std::size_t most, Name name_of) {
  std::map<std::string, Micros> sums;
  for (const Hop& hop : hops) {
    for (const Piece& piece : hop.pieces) sums[name_of(piece)] += piece.duration;
  }
  std::vector<std::pair<std::string, Micros>> sorted(sums.begin(), sums.end());
  std::ranges::sort(sorted, std::greater{}, [](const auto& sum) { return sum.second; });
  std::string text;
  for (const auto& [name, sum] : std::span(sorted).first(std::min(most, sorted.size()))) {
    if (matters(sum, hops)) text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, time_text(sum));
  }
  return text;
}

class Explanation {
 public:
  explicit Explanation(const JobTrace& trace) : trace_(trace), path_(find_critical_path(trace)) {}

  void print_failures() const {
    std::vector<TracedFailure> failures = trace_.failures;
    std::erase_if(failures, [this](const TracedFailure& failure) { return peer_started_later(failure); });
    std::ranges::sort(failures, {}, &TracedFailure::at);
    if (failures.empty()) return fmt::print("Nobody gave up a peer.\n");
    fmt::print("Sessions that failed: {}. The first:\n", failures.size());
    for (const TracedFailure& failure : std::span(failures).first(std::min(kMostListed, failures.size()))) {
      fmt::print("  after {}, {} gave up {} at {}: {}\n",
                 time_text(failure.at - (path_.empty() ? failures[0].at : path_[0].begin)), name(failure.self),
                 name(failure.peer), trace_.endpoints[failure.peer].address.to_string(), failure.reason);
    }
  }

  void print_path(std::size_t most_steps) const {
    if (path_.empty()) return;
    fmt::print("The critical path takes {}, in {} operations.\n", time_text(duration_of(path_)), path_.size());
    print_summary(path_);
    const std::vector<Hops> steps = find_steps();
    std::vector<Hops> slowest = steps;
    std::ranges::sort(slowest, std::greater{}, duration_of);
    fmt::print("It returns to {} in {} steps, of which the median takes {}. The slowest:\n",
               trace_.processes[most_visited()].name(), steps.size(),
               time_text(duration_of(slowest[steps.size() / 2])));
    for (const Hops step : std::span(slowest).first(std::min(most_steps, steps.size()))) {
      fmt::print("{} from {} on\n", time_text(duration_of(step)), time_text(step[0].begin - path_[0].begin));
      print_summary(step);
      print_longest_hops(step);
    }
  }

 private:
  std::string name(EndpointId endpoint) const { return trace_.process_of(endpoint).name(); }
  /// Whether the failure is of an attempt at the first session with a peer, which a later attempt opened.
  bool peer_started_later(const TracedFailure& failure) const {
    const std::vector<TracedEvent>& events = trace_.endpoints[failure.self].events;
    const auto first_session = std::ranges::find_if(events, [&](const TracedEvent& event) {
      return event.peer == failure.peer && event.kind == TracedEvent::Kind::session_opened;
    });
    return first_session != events.end() && first_session->at > failure.at;
  }
  std::size_t process_of(const Hop& hop) const { return trace_.endpoints[hop.operation->self].process; }
  bool arrives_at(std::size_t hop) const { return hop == 0 || process_of(path_[hop]) != process_of(path_[hop - 1]); }

  std::size_t most_visited() const {
    std::vector<std::size_t> visits(trace_.processes.size());
    for (std::size_t hop = 0; hop < path_.size(); ++hop) visits[process_of(path_[hop])] += arrives_at(hop) ? 1 : 0;
    return std::ranges::max_element(visits) - visits.begin();
  }

  /// The library does not know a job's steps. In lock step, each passes through the root of a barrier or a reduction.
  std::vector<Hops> find_steps() const {
    const std::size_t root = most_visited();
    std::vector<Hops> steps;
    for (std::size_t first = 0, next = 1; next <= path_.size(); ++next) {
      if (next < path_.size() && !(process_of(path_[next - 1]) == root && arrives_at(next))) continue;
      steps.push_back(Hops(path_).subspan(first, next - first));
      first = next;
    }
    return steps;
  }

  static const char* wait_of(const Piece& piece) { return kWaitNames[static_cast<std::size_t>(piece.wait)]; }
  std::string rank_of(const Piece& piece) const { return trace_.processes[piece.process].name(); }

  void print_summary(Hops hops) const {
    fmt::print("  waits  {}\n", largest_sums(hops, kWaitNames.size(), wait_of));
    const std::string ranks = largest_sums(hops, kMostListed, [this](const Piece& piece) { return rank_of(piece); });
    fmt::print("  ranks  {}\n", ranks.empty() ? "none has as much as a hundredth" : ranks);
  }

  void print_longest_hops(Hops step) const {
    std::vector<const Hop*> hops;
    for (const Hop& hop : step) {
      if (matters(hop.duration(), step)) hops.push_back(&hop);
    }
    std::ranges::stable_sort(hops, std::greater{}, &Hop::duration);
    hops.resize(std::min(kMostListed, hops.size()));
    std::ranges::sort(hops);
    const auto cause_of = [this](const Piece& piece) {
      return fmt::format("{} at {}", wait_of(piece), rank_of(piece));
    };
    for (const Hop* hop : hops) {
      const TracedOperation& operation = *hop->operation;
      fmt::print("  {:>9}  {}: {} {}, tag {:#x}, {} B: {}\n", time_text(hop->duration()), name(operation.self),
                 phrase_of(operation.operation), name(operation.peer), operation.tag, operation.bytes,
                 largest_sums({hop, 1}, kMostListed, cause_of));
    }
  }

  const JobTrace& trace_;
  const std::vector<Hop> path_;
};

void explain_job(const std::vector<std::string>& paths, std::size_t most_steps) {
  JobTrace trace;
  for (const std::string& path : paths) {
    std::ifstream file(path);
    if (!file) throw_system_error("read " + path);
    trace.read(file);
  }
  if (trace.endpoints.empty())
    throw Error(Errc::invalid_argument, "no trace was found: run the job with SENNIT_TRACE=FILE");
  trace.link();
  align_clocks(trace);
  const Explanation explanation(trace);
  explanation.print_failures();
  explanation.print_path(most_steps);
}

void define(CLI::App& command) {
  const CLI::Option* paths = command.add_option("traces")
                                 ->description("What SENNIT_TRACE wrote on each machine")
                                 ->required()
                                 ->expected(1, -1)
                                 ->allow_extra_args();
  const CLI::Option* steps = command.add_option("--steps")
                                 ->type_name("UINT")
                                 ->description("How many of the slowest steps to show")
                                 ->default_val(3);
  command.callback([=] { explain_job(paths->as<std::vector<std::string>>(), steps->as<std::size_t>()); });
}

const Command kExplain("explain", "Say which ranks and waits made a traced job slow, and who first gave up whom",
                       define);

}  // namespace
}  // namespace sennit::tool
