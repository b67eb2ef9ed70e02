#include "bindings/libfabric/mpi/ranks.hpp"

#include <fmt/core.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "bindings/libfabric/mpi/announcements.hpp"
#include "bindings/libfabric/provider.hpp"
#include "bindings/libfabric/socket_address.hpp"
#include "sennit/time.hpp"
#include "src/base/interface.hpp"

namespace sennit::plugin {
namespace {

/// The name server may be behind the outage too. The deadline of 10 s has room for this.
constexpr Duration kLongestLookup = std::chrono::milliseconds(200);

std::mutex ranks_mutex;
/// Never destroyed: the program's exit handlers may still call MPI.
auto& ranks = *new std::map<Address, std::optional<int>>;

std::string look_up_host(const Address& address) {
  std::array<char, NI_MAXHOST> name{};
  SocketAddress socket(address, format_of(address));
  const bool is_here = is_loopback(address) || std::ranges::any_of(list_interfaces(), [&](const Interface& each) {
                         return each.address.ip == address.ip;
                       });
  const int error = is_here ? gethostname(name.data(), name.size() - 1)
                            : getnameinfo(static_cast<const sockaddr*>(socket.data()), socket.size(), name.data(),
                                          name.size(), nullptr, 0, NI_NAMEREQD);
  return error == 0 ? name.data() : host_text(address);
}

std::string host_of(const Address& address) try {
  static std::atomic<bool> has_timed_out = false;  // Then the ranks of a whole lost machine do not each wait.
  if (has_timed_out) return host_text(address);
  std::packaged_task<std::string()> lookup([address] { return look_up_host(address); });
  std::future<std::string> name = lookup.get_future();
  std::thread(std::move(lookup)).detach();
  if (name.wait_for(kLongestLookup) == std::future_status::ready) return name.get();
  has_timed_out = true;
  return host_text(address);
} catch (const std::exception&) {
  return host_text(address);
}

std::string name_rank(std::optional<int> rank, const std::string& host) {
  return fmt::format("{} on host {}", rank ? fmt::format("MPI rank {}", *rank) : "a process", host);
}

void explain_exit(std::string_view why) {
  const std::optional<int> rank = own_rank();
  fmt::print(stderr, "{}: {}, so {} exits.\n", kName, why, rank ? fmt::format("rank {}", *rank) : "this rank");
  std::fflush(stdout);
}

}  // namespace

std::optional<int> own_rank() {
  // Under mpirun, Slurm's number is that of the machine's daemon. So it comes last.
  for (const char* variable : {"OMPI_COMM_WORLD_RANK", "PMI_RANK", "PMI_ID", "PMIX_RANK", "SLURM_PROCID"}) {
    const char* const text = std::getenv(variable);
    int rank = -1;
    if (text != nullptr) std::from_chars(text, text + std::strlen(text), rank);
    if (rank >= 0) return rank;
  }
  return std::nullopt;
}

void note_rank(const Address& address, std::optional<int> rank) {
  const std::lock_guard lock(ranks_mutex);
  ranks[address] = rank;
}

std::optional<int> rank_at(const Address& address) {
  const std::lock_guard lock(ranks_mutex);
  const auto found = ranks.find(address);
  return found != ranks.end() ? found->second : std::nullopt;
}

std::string name_rank_at(const Address& address) { return name_rank(rank_at(address), host_of(address)); }
std::string name_own_rank() { return name_rank(own_rank(), look_up_host(Address::ipv4(INADDR_LOOPBACK, 0))); }

std::string explain_to_mpi_user(std::string_view failure, Errc cause, const Address& peer) {
  std::string text(failure);
  if (!is_wildcard(peer)) text += fmt::format("\n{}: that peer is {}.", kName, name_rank_at(peer));
  if (is_outage(cause)) text += fmt::format(" {}", kRemedyForOutage);
  return text;
}

// No exit handler runs: one would close the endpoints in good order, and peers must not take this for that.
void end_rank(std::string_view why) {
  explain_exit(why);
  announce_exit(1);
  std::_Exit(1);
}

void leave_job(const Address& own, std::string_view why) {
  explain_exit(why);
  announce_failure(own, fmt::format("{} has left the job.", name_rank_at(own)));
  std::raise(SIGKILL);
  std::_Exit(1);  // The first process of a container outlives its own signal.
}

void end_mpi_job(std::string_view failure, Errc cause, const Address& peer) {
  announce_end_of_job();
  end_rank(fmt::format("{}\n{}: an MPI job cannot go on past a lost message", explain_to_mpi_user(failure, cause, peer),
                       kName));
}

}  // namespace sennit::plugin
