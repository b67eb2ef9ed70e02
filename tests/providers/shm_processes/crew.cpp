#include "providers/shm_processes/crew.hpp"

#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cinttypes>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"

namespace sennit::shm {

using namespace std::chrono_literals;

Crew::Crew(Workload workload)
    : workload_(std::move(workload)),
      ledger_(new(ledger_memory_.bytes().data()) Ledger()),
      processes_(workload_.workers) {
  for (int rank = 0; rank < workload_.workers; ++rank) {
    addresses_.push_back(Address::ipv4(0x7f800000 | getpid(), static_cast<std::uint16_t>(20000 + rank)));
  }
  for (int rank = 0; rank < workload_.workers; ++rank) start(rank);
}

Crew::~Crew() {
  for (int rank = 0; rank < workload_.workers; ++rank) kill(rank);
}

void Crew::start(int rank) {
  const std::uint64_t seed = seeds_.next();
  const pid_t child = fork();
  if (child < 0) throw_system_error("fork");
  processes_[rank] = child;
  if (child != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // An exception must end the child, not lead it back into the test.
  [&]() noexcept { run_worker(rank, addresses_, workload_, *ledger_, seed); }();
}

bool Crew::kill(int rank) {
  const pid_t child = std::exchange(processes_[rank], 0);
  if (child == 0) return false;
  ::kill(child, SIGKILL);
  int status = 0;
  waitpid(child, &status, 0);
  return WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
}

bool Crew::has_died(int rank) const {
  siginfo_t state{};
  return waitid(P_PID, processes_[rank], &state, WEXITED | WNOHANG | WNOWAIT) != 0 || state.si_pid != 0;
}

bool Crew::all_advance(int workers, std::uint64_t times) const {
  std::vector<std::pair<const std::atomic<std::uint64_t>*, std::uint64_t>> goals;
  for (int rank = 0; rank < workers; ++rank) {
    for (int peer = 0; peer < workers; ++peer) {
      const Ledger::Pair& pair = ledger_->of[rank].with[peer];
      if (peer == rank) continue;
      for (const auto* count : {&pair.received, &pair.read_back}) goals.emplace_back(count, *count + times);
    }
  }
  for (const Time limit = now() + 120s; !goals.empty() && now() < limit; std::this_thread::sleep_for(5ms)) {
    std::erase_if(goals, [](const auto& goal) { return *goal.first >= goal.second; });
  }
  return goals.empty();
}

std::uint64_t Crew::total(int workers, std::atomic<std::uint64_t> Ledger::Pair::* field) const {
  std::uint64_t sum = 0;
  for (int pair = 0; pair < workers * workers; ++pair) sum += ledger_->of[pair / workers].with[pair % workers].*field;
  return sum;
}

std::uint64_t Crew::total(int workers, std::atomic<std::uint64_t> Ledger::Row::* field) const {
  std::uint64_t sum = 0;
  for (int rank = 0; rank < workers; ++rank) sum += ledger_->of[rank].*field;
  return sum;
}

std::vector<SharedRange> shared_mappings(pid_t process) {
  std::vector<SharedRange> mappings;
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    std::uintptr_t start = 0, end = 0;
    std::uint64_t inode = 0;
    char rights[5] = "";
    if (line.find("/memfd:sennit") == std::string::npos) continue;
    std::sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR " %4s %*s %*s %" SCNu64, &start, &end, rights, &inode);
    mappings.push_back({reinterpret_cast<std::byte*>(start), end - start, rights[1] == 'w', inode});
  }
  return mappings;
}

void forbid_cross_memory_attach() {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog filter{std::size(rules), rules};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) {
    throw_system_error("install a system call filter");
  }
}

}  // namespace sennit::shm
