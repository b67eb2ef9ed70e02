// A ping-pong of small messages in lock step, over MPI or over Sennit's own interface, for bench/run instructions.
//
//   mpirun -n 2 valgrind --tool=callgrind ... pair-steps mpi|sennit BYTES TURNS NANOSECONDS
//
// A rank begins its turn only when the other has ended its own, so the message is always there and nothing spins. The
// ranks also share a made-up clock, on which a turn takes NANOSECONDS. So timers fire as often as they would at full
// speed, however slow callgrind or the machine is. Callgrind counts what runs within `counted`, and writes a profile
// after each `end_of_part`: the first for TURNS turns of each rank, and the second for as many polls that find nothing.
#include <mpi.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <functional>
#include <string>
#include <vector>

#include "sennit/sennit.hpp"

namespace {

constexpr long kNanosecondsPerSecond = 1'000'000'000;
constexpr long kNanosecondsPerReading = 25;
constexpr int kWarmUpTurns = 1000;

struct Shared {
  std::atomic<long> turn;
  std::atomic<long> clock;
};

std::atomic<Shared*> shared_clock = nullptr;
/// These stand still while the made-up clock runs, which is for a few of the kernel's ticks at most.
timespec coarse_time, wall_time;
/// Other threads only look at the clock, since how often they do so depends on the real one.
thread_local bool moves_clock = false;

}  // namespace

extern "C" {

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
[[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) noexcept {
  Shared* shared = shared_clock;
  if (shared == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock != CLOCK_MONOTONIC) return *time = clock == CLOCK_MONOTONIC_COARSE ? coarse_time : wall_time, 0;
  const long now = shared->clock += moves_clock ? kNanosecondsPerReading : 0;
  *time = {now / kNanosecondsPerSecond, now % kNanosecondsPerSecond};
  return 0;
}

[[gnu::noinline]] void counted(const std::function<void()>& work) {
  work();
  asm volatile("");  // A tail call would end the count.
}

[[gnu::noinline]] void end_of_part() { asm volatile(""); }
}

namespace {

class Mpi {
 public:
  explicit Mpi(int other) : other_(other) {}

  void receive(std::vector<char>& in) {
    MPI_Irecv(in.data(), static_cast<int>(in.size()), MPI_BYTE, other_, 0, MPI_COMM_WORLD, &receive_);
  }
  void send(const std::vector<char>& out) {
    MPI_Send(out.data(), static_cast<int>(out.size()), MPI_BYTE, other_, 0, MPI_COMM_WORLD);
  }
  void finish() { MPI_Wait(&receive_, MPI_STATUS_IGNORE); }
  void poll() {
    int done = 0;
    MPI_Test(&receive_, &done, MPI_STATUS_IGNORE);
  }

 private:
  int other_;
  MPI_Request receive_{};
};

class Sennit {
 public:
  explicit Sennit(int other) : other_(sennit::Peer(other)) {}

  void receive(std::vector<char>& in) { post(endpoint_.receive(other_, 0, in)); }
  void send(const std::vector<char>& out) { post(endpoint_.send(other_, 0, out)); }
  void finish() {
    while (pending_ != 0) poll();
  }
  void poll() {
    const std::size_t count = queue_.poll(completions_);
    for (std::size_t i = 0; i < count; ++i) completions_[i].status.check();
    pending_ -= count;
  }

 private:
  void post(sennit::Status status) {
    status.check();
    ++pending_;
  }

  sennit::Job job_ = sennit::Job::join();
  sennit::Endpoint& endpoint_ = job_.endpoint();
  sennit::CompletionQueue& queue_ = job_.queue();
  sennit::Peer other_;
  std::array<sennit::Completion, 8> completions_;
  std::size_t pending_ = 0;
};

Shared& share_memory(int rank, MPI_Win& window) {
  void* memory = nullptr;
  MPI_Aint size = 0;
  int unit = 0;
  MPI_Win_allocate_shared(rank == 0 ? sizeof(Shared) : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  MPI_Win_shared_query(window, 0, &size, &unit, &memory);
  auto& shared = *static_cast<Shared*>(memory);
  if (rank == 0) shared.turn = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  return shared;
}

template <class Driver>
void play(int rank, std::size_t bytes, long turns, long nanoseconds) {
  MPI_Win window{};
  Shared& shared = share_memory(rank, window);
  Driver driver(1 - rank);
  std::vector<char> in(bytes), out(bytes);
  long next_turn = rank;
  const auto in_turn = [&](const std::function<void()>& work) {
    while (shared.turn != next_turn) sched_yield();
    work();
    shared.clock += nanoseconds;
    next_turn += 2;
    ++shared.turn;
  };
  const std::function<void()> answer = [&] {
    driver.finish();
    if (in[0] != static_cast<char>(out[0] + 1)) std::fputs("pair-steps: wrong bytes arrived\n", stderr), std::abort();
    out[0] = static_cast<char>(in[0] + 1);
    driver.receive(in);
    driver.send(out);
  };

  driver.receive(in);
  if (rank == 1) out[0] = 1, driver.send(out);
  for (int turn = 0; turn < kWarmUpTurns; ++turn) answer();  // On the real clock, for the session to open.
  MPI_Barrier(MPI_COMM_WORLD);
  in_turn([&] {
    timespec now{};
    clock_gettime(CLOCK_MONOTONIC, &now);
    shared.clock = now.tv_sec * kNanosecondsPerSecond + now.tv_nsec;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &coarse_time);
    clock_gettime(CLOCK_REALTIME_COARSE, &wall_time);
    shared_clock = &shared;
    moves_clock = true;
  });
  for (int turn = 0; turn < kWarmUpTurns; ++turn) in_turn(answer);

  for (long turn = 0; turn < turns; ++turn) in_turn([&] { counted(answer); });
  end_of_part();

  // Rank 1 has sent last, and polls for an answer that is long in coming.
  const std::function<void()> poll = [&] { driver.poll(); };
  if (rank == 0) in_turn([&] { driver.finish(); });
  in_turn([&] {
    for (long i = 0; rank == 1 && i < turns; ++i) counted(poll);
  });
  end_of_part();
  shared_clock = nullptr;
  rank == 0 ? driver.send(out) : void();
  driver.finish();
  MPI_Win_free(&window);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return std::fputs("usage: mpirun -n 2 pair-steps mpi|sennit BYTES TURNS NANOSECONDS\n", stderr), 2;
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  (std::string(argv[1]) == "mpi" ? play<Mpi> : play<Sennit>)(rank, std::stoul(argv[2]), std::stol(argv[3]),
                                                             std::stol(argv[4]));
  MPI_Finalize();
}
