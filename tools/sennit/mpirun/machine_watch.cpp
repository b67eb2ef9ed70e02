#include "mpirun/machine_watch.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <ranges>
#include <sstream>

#include "base/clock.hpp"
#include "base/facing_address.hpp"
#include "base/log.hpp"
#include "base/mpirun_stream.hpp"
#include "base/socket_address.hpp"
#include "job/bootstrap/hosts.hpp"
#include "providers/tcp/tcp_provider.hpp"

namespace sennit::tool {
namespace {

constexpr std::chrono::seconds kBetweenQuestions(1);
constexpr std::chrono::milliseconds kBetweenKnocks(500);

bool is_accepted_or_refused(const FileDescriptor& connection) {
  pollfd outcome{connection.get(), POLLOUT, 0};
  int error = 0;
  socklen_t size = sizeof error;
  return poll(&outcome, 1, 0) > 0 && getsockopt(connection.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 &&
         (error == 0 || error == ECONNREFUSED || error == ECONNRESET);
}

}  // namespace

MachineWatch::~MachineWatch() {
  if (link_) link_->endpoint.abort();  // Closing would wait for a lost machine.
}

void MachineWatch::take(std::string_view news) {
  std::istringstream words{std::string(news)};
  std::string event, text, interface, name;
  words >> event >> text;
  const std::optional<Address> address = Address::parse(text);
  if (!address) return;
  if (const auto found = machines_.find(address->ip);
      found != machines_.end() && (event == "leaving" || event == "exited")) {
    if (const auto rank = found->second.ranks.find(*address); rank != found->second.ranks.end())
      rank->second.has_left = true;
  }
  double seconds = 0;
  if (event != "needed" || !(words >> seconds >> interface >> std::ws) || !std::getline(words, name)) return;
  // The user may have given these to the ranks alone.
  settings_.peer_timeout = std::max(settings_.peer_timeout, timeout_from_seconds(seconds));
  if (settings_.interface.empty() && interface != "-") settings_.interface = interface;
  const auto [machine, is_new] = machines_.try_emplace(address->ip);
  if (is_new) machine->second.is_here = bootstrap::is_this_machine(*address);
  machine->second.ranks.try_emplace(*address, Rank{name});
}

void MachineWatch::open_link(const Address& towards) {
  Settings own = settings_;
  own.providers = tcp::is_selected(own) ? "tcp" : "udp";
  own.port = 0;
  own.log = LogLevel::off;
  try {
    if (!own.interface.empty()) link_.emplace(own);
  } catch (const Error&) {
    own.interface.clear();  // This machine has other adapters than the ranks have.
  }
  if (link_) return;
  own.interface = host_text(source_towards(towards).value_or(Address{}));
  link_.emplace(own);
}

void MachineWatch::look(Roster& roster) try {
  if (has_given_up_) return;
  const Rank* bypassed = nullptr;
  for (Machine& machine : machines_ | std::views::values) {
    if (machine.is_here || machine.ranks.empty()) continue;
    if (!link_) open_link(machine.ranks.begin()->first);
    look_at(machine, roster);
    if (machine.watch && link_->endpoint.path(machine.watched).kind >= PeerPath::Kind::other_adapter)
      bypassed = &machine.ranks.at(machine.address);
  }
  // MPI_Finalize waits for mpirun, which has only one way to each machine.
  stuck_since_ = bypassed != nullptr && are_all_finalizing() ? std::min(stuck_since_, now()) : kNever;
  if (stuck_since_ != kNever && now() - stuck_since_ > settings_.peer_timeout) {
    has_given_up_ = true;
    roster.note_lost_machine(fmt::format(
        "all ranks have called MPI_Finalize, but that cannot return, since mpirun has lost its own way to {}",
        bypassed->name));
  }
} catch (const Error& error) {
  has_given_up_ = true;
  Log(settings_).write(LogLevel::warn, "a lost machine may go unnoticed: {}", error.what());
}

void MachineWatch::look_at(Machine& machine, Roster& roster) {
  if (!machine.watch) {
    std::erase_if(machine.ranks, [](const auto& each) { return each.second.has_left; });
    if (machine.ranks.empty()) return;
    machine.address = machine.ranks.begin()->first;
    machine.watched = link_->peers.insert(Identity(machine.address, Identity::kFirst));
    machine.watch = link_->endpoint.async_watch(machine.watched);
    machine.silence = {};
    machine.kernel_has_answered = false;
  }
  if (!machine.watch->test()) {
    const Duration silence = link_->endpoint.silence_of(machine.watched);
    if (silence < std::exchange(machine.silence, silence) && silence != Duration::zero()) {
      machine.has_ever_answered = true;
      machine.kernel_has_answered = false;
    }
    // The rest of the timeout must outlast an outage, which may come while the rank is paused.
    return listen_for_kernel(machine, silence > settings_.peer_timeout / 4);
  }
  const Errc cause = machine.watch->wait().status.code();
  machine.watch.reset();
  Rank& rank = machine.ranks.at(machine.address);
  if (rank.has_left || cause == Errc::session_reset) return;
  if (cause != Errc::peer_unreachable) {
    if (cause == Errc::peer_closed || cause == Errc::peer_exited) roster.note_closed(machine.address.to_string());
    rank.has_left = true;
  } else if (machine.has_ever_answered && !machine.kernel_has_answered) {
    roster.note_lost_machine(
        fmt::format("the machine of {} is lost, or cut off: peer_unreachable. To outlast a longer outage, raise "
                    "SENNIT_PEER_TIMEOUT",
                    rank.name));
    for (Rank& each : machine.ranks | std::views::values) each.has_left = true;
  }
}

void MachineWatch::listen_for_kernel(Machine& machine, bool is_silence_long) {
  if (machine.knock && is_accepted_or_refused(machine.knock)) {
    machine.has_ever_answered = true;
    machine.kernel_has_answered = is_silence_long;
    machine.knock = {};
  }
  if (now() - machine.knocked_at < kBetweenKnocks) return;
  machine.knock = {};
  if (machine.has_ever_answered ? !is_silence_long || machine.kernel_has_answered : machine.knocks_to_meet == 0) return;
  if (!machine.has_ever_answered) --machine.knocks_to_meet;
  machine.knocked_at = now();
  const SocketAddress rank = SocketAddress::from(machine.address);
  machine.knock = FileDescriptor(socket(rank.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (connect(machine.knock.get(), &rank.generic, rank.size()) != 0 && errno != EINPROGRESS) machine.knock = {};
}

// The ranks that mpirun cannot reach can announce nothing.
bool MachineWatch::are_all_finalizing() {
  const bool asks = now() >= next_questions_;
  if (asks) next_questions_ = now() + kBetweenQuestions;
  bool are_all = true, is_any = false;
  for (Machine& machine : machines_ | std::views::values) {
    for (auto& [address, rank] : machine.ranks) {
      if (rank.question && rank.question->test()) {
        rank.is_finalizing = rank.question->wait().status.ok();
        rank.question.reset();
      }
      is_any |= rank.is_finalizing && !rank.has_left;
      if (rank.is_finalizing || rank.has_left) continue;
      are_all = false;
      if (asks && !rank.question)
        rank.question = link_->endpoint.async_read(link_->peers.insert(Identity(address, Identity::kFirst)),
                                                   {RegionKey{kFinalizingKey}}, {&answer_, 1});
    }
  }
  return are_all && is_any;
}

}  // namespace sennit::tool
