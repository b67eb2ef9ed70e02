#include "night/timeline/timeline.hpp"

#include <nlohmann/json.hpp>

namespace sennit::night {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kStagesBeforeSteps = 2;
/// A busy machine that finishes last with so many times the median's requests is said to have had more work.
constexpr double kMoreWork = 1.25;

bool is_step(Phase phase) { return phase != Phase::join && phase != Phase::set_up && phase != Phase::end; }

template <class Item>
std::vector<Item> of_stage(std::span<const Item> all, std::size_t stages, std::size_t stage) {
  std::vector<Item> items;
  for (std::size_t index = stage; index < all.size(); index += stages) items.push_back(all[index]);
  return items;
}

/// The least value that so many percent of the marks do not exceed.
template <class Field>
Field percentile(std::vector<Mark> marks, Field Mark::* field, std::size_t percent) {
  const auto place = marks.begin() + static_cast<std::ptrdiff_t>((marks.size() * percent - 1) / 100);
  std::ranges::nth_element(marks, place, {}, field);
  return (*place).*field;
}

template <class Reading>
void add_to(Reading& sum, const Reading& more) {
  std::ranges::transform(sum, more, sum.begin(), std::plus());
}

double share_of(double part, double whole) { return whole > 0 ? std::clamp(part / whole, 0.0, 1.0) : 0; }

Json shares(const Use& use) {
  const auto& [ranks, cores] = use;
  const double rank_time = std::reduce(ranks.begin(), ranks.begin() + kOtherThreads);
  const double core_time = std::reduce(cores.begin(), cores.end());
  const double in_library = ranks[kPosting] + ranks[kProgressInTraffic] + ranks[kProgressInSum];
  const double by_ranks = ranks[kComputing] + in_library + ranks[kOtherThreads];
  // A rank's time in one long wait is spread evenly over it, and so can exceed what the kernel saw in a part of it.
  const double scale = share_of(cores[kBusy], by_ranks);
  const auto of_cores = [&](RankUse rank_use) { return share_of(scale * use.ranks[rank_use], core_time); };
  return {{"cores",
           {{"computing", of_cores(kComputing)},
            {"posting", of_cores(kPosting)},
            {"progress", of_cores(kProgressInTraffic)},
            {"progress_in_sum", of_cores(kProgressInSum)},
            {"library_threads", of_cores(kOtherThreads)},
            {"other_programs", share_of(cores[kBusy] - by_ranks, core_time)},
            {"disk", share_of(cores[kDisk], core_time)},
            {"stolen", share_of(cores[kStolen], core_time)},
            {"idle", share_of(cores[kIdle], core_time)}}},
          {"ranks",
           {{"computing", share_of(ranks[kComputing], rank_time)},
            {"in_library", share_of(in_library, rank_time)},
            {"waiting_for_core", share_of(ranks[kWaitingForCore], rank_time)},
            {"asleep_for_traffic", share_of(ranks[kAsleepInTraffic], rank_time)},
            {"asleep_for_sum", share_of(ranks[kAsleepInSum], rank_time)}}}};
}

/// The mean over these stages, in seconds from their beginnings.
Json mean_times(std::span<const Milestones> stages) {
  const auto mean = [&](Time Milestones::* field) {
    double sum = 0;
    for (const Milestones& stage : stages) sum += to_seconds(stage.*field - stage.began);
    return sum / static_cast<double>(stages.size());
  };
  return {{"half_began_s", mean(&Milestones::half_began)},
          {"all_began_s", mean(&Milestones::all_began)},
          {"half_s", mean(&Milestones::half)},
          {"p90_s", mean(&Milestones::ninety_percent)},
          {"last_s", mean(&Milestones::last)},
          {"over_s", mean(&Milestones::over)}};
}

Json last_machine(const Timeline& timeline, std::size_t stage) {
  const std::size_t stages = timeline.milestones.size();
  const auto marks = of_stage<Mark>(timeline.marks, stages, stage);
  const auto loads = of_stage<Load>(timeline.loads, stages, stage);
  const auto last = std::ranges::max_element(marks, {}, &Mark::finished);
  const auto machine = static_cast<std::size_t>(last - marks.begin());
  Json fields = {{"machine", machine},
                 {"rank", last->rank},
                 {"began_s", to_seconds(last->last_began - timeline.milestones[stage].began)}};
  if (!is_step(last->phase)) return fields;

  const double work = 1.0 * last->requests / percentile(marks, &Mark::requests, 50);
  fields["why"] = loads[machine].idle > 0.5 ? "waited" : work >= kMoreWork ? "more work" : "short of cores";
  fields["request"] = kRequestClasses[last->last_request].name;
  fields["work"] = work;
  fields["idle"] = loads[machine].idle;
  fields["stolen"] = loads[machine].stolen;
  if (last->peer != kAnyRank) {
    const int peer_machine = timeline.machine_of_rank[last->peer];
    fields["peer"] = {{"rank", last->peer}, {"machine", peer_machine}, {"idle", loads[peer_machine].idle}};
  }
  return fields;
}

Json list_phases(const Timeline& timeline) {
  Json phases = Json::array();
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    std::vector<Milestones> stages;
    for (std::size_t stage = 0; stage < timeline.milestones.size(); ++stage) {
      if (timeline.marks[stage].phase == static_cast<Phase>(phase)) stages.push_back(timeline.milestones[stage]);
    }
    if (stages.empty()) continue;
    Json fields = {{"phase", kPhaseNames[phase]}, {"count", stages.size()}};
    fields.update(mean_times(stages));
    if (is_step(static_cast<Phase>(phase))) {
      fields["up_to_p90"] = shares(timeline.uses[phase].body);
      fields["after_p90"] = shares(timeline.uses[phase].tail);
    }
    phases.push_back(fields);
  }
  return phases;
}

Json list_stages(const Timeline& timeline) {
  Json stages = Json::array();
  for (std::size_t stage = 0; stage < timeline.milestones.size(); ++stage) {
    const Phase phase = timeline.marks[stage].phase;
    Json fields = {{"phase", kPhaseNames[static_cast<std::size_t>(phase)]}};
    if (is_step(phase)) fields["step"] = timeline.first_step + stage - kStagesBeforeSteps;
    fields.update(mean_times({&timeline.milestones[stage], 1}));
    fields["last"] = last_machine(timeline, stage);
    stages.push_back(fields);
  }
  return stages;
}

Json list_requests(const Timeline& timeline) {
  double rank_steps = 0;
  for (const RequestCounts& counts : timeline.requests) rank_steps += static_cast<double>(counts.last);
  Json requests = Json::array();
  for (std::size_t index = 0; index < kRequestClasses.size(); ++index) {
    const auto& [times, last] = timeline.requests[index];
    if (times.total() == 0 && last == 0) continue;
    Json fields = {{"request", kRequestClasses[index].name}, {"last", share_of(static_cast<double>(last), rank_steps)}};
    if (times.total() != 0) {
      fields["count"] = times.total();
      fields["p50_ms"] = 1e3 * times.quantile_seconds(0.5);
      fields["p99_ms"] = 1e3 * times.quantile_seconds(0.99);
    }
    requests.push_back(fields);
  }
  return requests;
}

}  // namespace

std::vector<Milestones> find_milestones(std::span<const Mark> marks, std::size_t stages) {
  std::vector<Milestones> milestones;
  for (std::size_t stage = 0; stage < stages; ++stage) {
    const std::vector<Mark> machines = of_stage(marks, stages, stage);
    Mark all = machines.front();
    for (const Mark& machine : machines) all.merge(machine);
    if (stage > 0) milestones.back().over = std::max(milestones.back().over, all.first_began);
    milestones.push_back({all.first_began, percentile(machines, &Mark::last_began, 50), all.last_began,
                          percentile(machines, &Mark::finished, 50), percentile(machines, &Mark::finished, 90),
                          all.finished, all.finished});
  }
  return milestones;
}

PhaseUses use_by_phase(const Record& record, const Meter<kCoreUses>& cores, std::span<const Milestones> milestones) {
  const auto add_between = [&](Use& use, Time from, Time to) {
    add_to(use.ranks, record.use.between(from, to));
    add_to(use.cores, cores.between(from, to));
  };
  PhaseUses uses{};
  for (std::size_t stage = 0; const Milestones& times : milestones) {
    PhaseUse& use = uses[static_cast<std::size_t>(record.stages[stage++].phase)];
    add_between(use.body, times.began, times.ninety_percent);
    add_between(use.tail, times.ninety_percent, times.over);
  }
  return uses;
}

std::vector<Load> load_by_stage(const Meter<kCoreUses>& cores, std::span<const Milestones> milestones) {
  std::vector<Load> loads;
  for (const Milestones& times : milestones) {
    const auto use = cores.between(times.half < times.last ? times.half : times.began, times.last);
    const double all = std::reduce(use.begin(), use.end());
    loads.push_back({static_cast<float>(share_of(use[kIdle], all)), static_cast<float>(share_of(use[kStolen], all))});
  }
  return loads;
}

Json Timeline::json() const {
  return {{"machines", marks.size() / milestones.size()},
          {"clock_error_ms", 1e3 * to_seconds(clock_error)},
          {"phases", list_phases(*this)},
          {"requests", list_requests(*this)},
          {"stages", list_stages(*this)}};
}

}  // namespace sennit::night
