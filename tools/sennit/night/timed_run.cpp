// Records are merged within each machine first, so what rank 0 takes in grows with the machines and not the ranks.
#include "timed_run.hpp"

#include <numeric>

#include "machines.hpp"
#include "night/busiest_port.hpp"
#include "night/timeline/clock_offset.hpp"
#include "night/timeline/core_watch.hpp"

namespace sennit::tool {
namespace {

/// Who is with whom. The lowest rank of a machine is its leader.
struct Layout {
  explicit Layout(Job& job) : machine_of_rank(machine_of_each_rank(job)) {
    for (int rank = 0; rank < job.size(); ++rank) {
      if (machine_of_rank[rank] == std::ssize(leaders)) leaders.push_back(rank);
      if (machine_of_rank[rank] == machine_of_rank[job.rank()]) neighbours.push_back(rank);
    }
    leads = neighbours.front() == job.rank();
  }

  std::vector<int> machine_of_rank, leaders, neighbours;
  bool leads = false;
};

/// The first member gets all members' items, one member after the other.
template <class Item>
std::vector<Item> gather_items(Group& group, const std::vector<Item>& own) {
  std::vector<Item> all(group.rank() == 0 ? own.size() * group.size() : 0);
  group.gather(std::as_bytes(std::span(own)), std::as_writable_bytes(std::span(all)), 0);
  return all;
}

/// Adds up an object that consists of numbers of one type.
template <class Number, class Object>
void sum_on_first(Group& group, Object& object) {
  const std::span numbers(reinterpret_cast<Number*>(&object), sizeof object / sizeof(Number));
  group.reduce(numbers, numbers, 0);
}

std::vector<night::Mark> marks_of_machine(Group& machine, const std::vector<night::Mark>& own) {
  std::vector<night::Mark> marks = gather_items(machine, own);
  for (std::size_t index = own.size(); index < marks.size(); ++index) marks[index % own.size()].merge(marks[index]);
  marks.resize(own.size());
  return marks;
}

void shift(night::Mark& mark, Duration by) {
  for (Time* time : {&mark.first_began, &mark.last_began, &mark.finished}) *time += by;
}

void shift(night::Milestones& stage, Duration by) {
  for (Time* time : {&stage.began, &stage.half_began, &stage.all_began, &stage.half, &stage.ninety_percent, &stage.last,
                     &stage.over})
    *time += by;
}

/// Only rank 0's result is whole. `cores` is empty except in leaders.
night::Timeline put_together(SennitLibrary& library, const Layout& layout, const night::Record& record,
                             const night::Meter<night::kCoreUses>& cores) {
  Job& job = library.job();
  const std::uint64_t label = 2ULL * job.epoch();
  Group machine = job.world().subgroup(layout.neighbours, label);
  std::vector<night::Mark> marks = marks_of_machine(machine, record.stages);
  night::Timeline timeline{.machine_of_rank = layout.machine_of_rank, .requests = record.requests};
  std::vector<night::Milestones> milestones(marks.size());  // On this machine's clock.

  if (layout.leads) {
    Group leaders = job.world().subgroup(layout.leaders, label + 1);
    const night::ClockOffset offset = night::measure_clock_offset(library, layout.leaders);
    timeline.clock_error = Duration(leaders.all_reduce(offset.error.count(), ReduceOp::max));
    for (night::Mark& mark : marks) shift(mark, offset.behind);
    timeline.marks = gather_items(leaders, marks);
    if (job.rank() == 0) milestones = timeline.milestones = night::find_milestones(timeline.marks, marks.size());
    leaders.broadcast(std::as_writable_bytes(std::span(milestones)), 0);
    for (night::Milestones& stage : milestones) shift(stage, -offset.behind);
    timeline.loads = gather_items(leaders, night::load_by_stage(cores, milestones));
  }
  machine.broadcast(std::as_writable_bytes(std::span(milestones)), 0);
  timeline.uses = night::use_by_phase(record, cores, milestones);
  sum_on_first<double>(job.world(), timeline.uses);
  sum_on_first<std::uint64_t>(job.world(), timeline.requests);
  return timeline;
}

night::Report run_with_timeline(const night::Program& program, SennitLibrary& library, night::Checkpoint& checkpoint) {
  const Layout layout(library.job());
  std::optional<night::CoreWatch> watch;
  if (layout.leads) watch.emplace();
  const std::uint32_t first_step = checkpoint.step;

  night::Report report = program.run("Sennit", library, checkpoint);
  report.timeline =
      put_together(library, layout, *report.record, watch ? watch->stop() : night::Meter<night::kCoreUses>());
  report.timeline->first_step = first_step;
  return report;
}

/// Only rank 0's result is whole.
std::uint64_t find_busiest_port_bytes(Job& job, const night::Options& options) {
  const std::vector<int> machines = machine_of_each_rank(job);
  if (std::ranges::max(machines) == 0) return 0;
  std::vector<std::uint64_t> bytes = night::share_of_port_bytes(options, machines, job.rank());
  job.world().reduce(std::span(bytes), std::span(bytes), 0, ReduceOp::max);
  return std::reduce(bytes.begin(), bytes.end());
}

}  // namespace

night::Report run_timed(const night::Program& program, SennitLibrary& library, night::Checkpoint& checkpoint) {
  night::Report report = program.wants_timeline() ? run_with_timeline(program, library, checkpoint)
                                                  : program.run("Sennit", library, checkpoint);
  const std::uint64_t port_bytes = find_busiest_port_bytes(library.job(), report.options);
  if (report.place.rank == 0) report.busiest_port_bytes = port_bytes;
  return report;
}

}  // namespace sennit::tool
