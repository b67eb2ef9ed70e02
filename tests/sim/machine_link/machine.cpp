#include "sim/machine_link/machine.hpp"

#include <cstring>

namespace sennit::sim::machine_link {
namespace {

/// A guess at starting a small program that links the library.
constexpr Duration kAgentStart = std::chrono::milliseconds(20);
/// A stock receive buffer of 208 KiB, at the 1,280 bytes that Linux charges for such a packet.
constexpr std::size_t kSocketPackets = 166;

}  // namespace

Machine::Machine(World& world, std::uint32_t host, const MachineOptions& options)
    : world_(world), options_(options), first_node_(host * world.topology().nodes_per_host), speaker_ran_(world.now()) {
  for (std::uint32_t index = 0; index < world.topology().nodes_per_host; ++index) {
    Process& process = processes_.emplace_back(*this, index);
    world.network.listen(node_of(index), &process);
    world.scheduler.schedule(process, world.now() + world.random.between({}, options.timing.longest_interval()));
  }
  speaker_ = processes_.back().index;
}

void Machine::watch(std::uint32_t host) {
  const Node last_node = (host + 1) * world_.topology().nodes_per_host - 1;
  links_.emplace(host, Link{RemoteMachine(options_.timing, ranks(), world_.now()), last_node});
}

void Machine::pause(std::uint32_t process, Time until) { processes_[process].paused_until = until; }

void Machine::kill(std::uint32_t process) {
  processes_[process].has_exited = true;
  if (process < ranks()) last_exit_ = world_.now();
  // The speaker has a pidfd for every rank, and every rank one for the speaker.
  for (Process& other : processes_) {
    if (process == speaker_ || other.index == speaker_) wake(other);
  }
}

bool Machine::deliver(Process& process, Packet& packet) {
  if (process.socket.size() == kSocketPackets) return false;
  process.socket.push_back(&packet);
  wake(process);
  return true;
}

void Machine::wake(Process& process) {
  if (std::exchange(process.is_woken, true)) return;
  const Time runs = world_.now() + world_.random.between({}, options_.core_wait);
  world_.scheduler.schedule(process, std::min(runs, world_.scheduler.time_of(process)));
}

void Machine::run(Process& process) {
  const Time now = world_.now();
  const Timing& timing = options_.timing;
  if (process.has_exited) return;
  if (now < process.paused_until) return world_.scheduler.schedule(process, process.paused_until);
  ++wakes_;
  process.is_woken = false;
  process.last_ran = now;
  read_socket(process);

  const bool has_lapsed = processes_[speaker_].has_exited || now - speaker_ran_ > timing.longest_interval() / 2;
  if (process.index != speaker_ && has_lapsed) replace_speaker(process);
  Time next = now + timing.longest_interval();
  if (process.index == speaker_) {
    if (now - speaker_ran_ >= timing.tick() || speaker_ran_ <= last_exit_) {
      speaker_ran_ = now;
      send_due(process);
    }
    next = speaker_ran_ + timing.tick();
  } else if (options_.speaker == Speaker::lease) {
    send_due(process);
  }
  world_.scheduler.schedule(process, next + world_.random.between({}, options_.core_wait));
}

void Machine::read_socket(Process& process) {
  for (Packet* packet : std::exchange(process.socket, {})) {
    Heartbeat heartbeat;
    std::memcpy(static_cast<void*>(&heartbeat), packet->bytes.data(), sizeof heartbeat);
    const Node source = packet->from;
    world_.network.recycle(*packet);
    Link& link = links_.at(world_.topology().host_of(source));
    if (!link.remote.on_heartbeat(heartbeat, world_.now())) continue;
    link.last_source = source;
    if (heartbeat.wants_answer) send(process, link, source, false);
  }
}

void Machine::replace_speaker(const Process& rank) {
  if (options_.speaker == Speaker::lease) {
    speaker_ = rank.index;
    return;
  }
  Process& agent = processes_[speaker_];
  agent.has_exited = false;
  speaker_ran_ = agent.paused_until = world_.now() + kAgentStart + world_.random.between({}, options_.core_wait);
  world_.scheduler.schedule(agent, agent.paused_until);
}

void Machine::send_due(const Process& process) {
  const std::uint32_t per_host = world_.topology().nodes_per_host;
  for (auto& [host, link] : links_) {
    const bool is_retry = link.remote.is_unanswered();
    if (!link.remote.is_due(world_.now(), last_exit_) || (process.index != speaker_ && !is_retry)) continue;
    const bool tries_other_port = is_retry && options_.speaker == Speaker::lease && world_.random.chance(0.5);
    send(process, link, tries_other_port ? host * per_host + world_.random.below(per_host) : link.last_source, true);
  }
}

void Machine::send(const Process& from, Link& link, Node to, bool wants_answer) {
  Heartbeat heartbeat{.wants_answer = wants_answer};
  link.remote.stamp(heartbeat, world_.now());
  for (std::uint32_t rank = 0; rank < ranks(); ++rank) heartbeat.stalls[rank] = stall_of(processes_[rank]);
  Packet& packet = world_.network.new_packet(node_of(from.index), to);
  packet.bytes.resize(Heartbeat::kPaddedBytes);
  std::memcpy(packet.bytes.data(), &heartbeat, sizeof heartbeat);
  world_.network.send(packet);
}

/// The kernel says whether a process is stopped, but not since when. One that only waits for a core is running.
std::uint8_t Machine::stall_of(const Process& process) const {
  if (process.has_exited) return Heartbeat::kExited;
  if (world_.now() >= process.paused_until) return 0;
  return std::min<std::int64_t>(1 + (world_.now() - process.last_ran) / options_.timing.tick(), Heartbeat::kExited - 1);
}

}  // namespace sennit::sim::machine_link
