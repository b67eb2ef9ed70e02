// Two processes exchange messages, over MPI or over Sennit's own interface, for bench/run one-host-sweep.
//
//   mpirun -n 2 pair-sweep mpi|sennit SECONDS PATH
//
// Rank R reads cases from the file PATH.R, a line of "PATTERN BYTES" for each. Given pipes, several contenders can take
// turns on the same cores every few milliseconds. Rank 0 answers each case with a line: the microseconds for one
// message in each direction that is used, and the nanoseconds that a cache line took between the ranks.
//
// A pattern that ends in "-fresh" rewrites every buffer before it is sent and checks every byte that arrives, as a
// program would. The others send unchanged buffers and check only the last, like the usual benchmarks.
#include <mpi.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <iostream>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "sennit/sennit.hpp"

namespace {

constexpr int kWindow = 32;

class Mpi {
 public:
  explicit Mpi(int other) : other_(other) {}

  void send(char* data, int size) { MPI_Isend(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD, &requests_[count_++]); }
  void receive(char* data, int size) {
    MPI_Irecv(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD, &requests_[count_++]);
  }
  void finish() { MPI_Waitall(std::exchange(count_, 0), requests_.data(), MPI_STATUSES_IGNORE); }
  /// These two are one side of a ping-pong. The buffer is not written again before the answer has come.
  void ping(char* data, int size) { MPI_Send(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD); }
  void await(char* data, int size) { MPI_Recv(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

 private:
  int other_;
  std::array<MPI_Request, 2 * kWindow> requests_{};
  int count_ = 0;
};

class Sennit {
 public:
  explicit Sennit(int other) : other_(sennit::Peer(other)) {}

  void send(char* data, std::size_t size) { post(job_.endpoint().send(other_, 0, {data, size})); }
  void receive(char* data, std::size_t size) { post(job_.endpoint().receive(other_, 0, {data, size})); }
  void finish() {
    while (pending_ != 0) {
      const std::size_t count = job_.queue().wait(completions_, sennit::kForever);
      for (std::size_t i = 0; i < count; ++i) completions_[i].status.check();
      pending_ -= count;
    }
  }
  void ping(char* data, std::size_t size) { send(data, size); }
  void await(char* data, std::size_t size) {
    receive(data, size);
    finish();
  }

 private:
  void post(sennit::Status status) {
    status.check();
    ++pending_;
  }

  sennit::Job job_ = sennit::Job::join();
  sennit::Peer other_;
  std::array<sennit::Completion, 2 * kWindow> completions_;
  std::size_t pending_ = 0;
};

template <class Driver>
class Case {
 public:
  Case(Driver& driver, bool leads, const std::string& pattern, int size)
      : driver_(driver),
        leads_(leads),
        fresh_(pattern.ends_with("-fresh")),
        pattern_(pattern.substr(0, pattern.find('-'))),
        size_(size),
        stride_((static_cast<std::size_t>(size) + kPage) / kPage * kPage),
        memory_((fresh_ ? 2 * kWindow : 2) * stride_ + kPage, 1) {
    std::memset(slot(0), stamp_, size_);
  }

  double microseconds(double seconds) {
    for (;; rounds_ *= 2) {
      run(rounds_ / 4 + 1);  // Another contender has had the caches.
      const double start = MPI_Wtime();
      const long messages = run(rounds_);
      double took = MPI_Wtime() - start;
      driver_.finish();
      if (!fresh_ && !(leads_ && pattern_ == "stream")) check(in(0));
      MPI_Bcast(&took, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
      if (took > seconds / 2) return took / static_cast<double>(messages) * 1e6;
    }
  }

 private:
  static constexpr std::size_t kPage = 4096;

  long run(long rounds) {
    if (pattern_ == "pingpong") return repeat(rounds, &Case::ping_pong) * 2;
    if (pattern_ == "exchange") return repeat(rounds, &Case::exchange);
    if (pattern_ == "stream") return repeat(rounds, &Case::stream) * kWindow;
    if (pattern_ == "bistream") return repeat(rounds, &Case::stream_both_ways) * kWindow;
    fail("no such pattern");
  }
  long repeat(long rounds, void (Case::*round)()) {
    for (long i = 0; i < rounds; ++i) {
      stamp_ = fresh_ ? static_cast<char>(stamp_ + 1) : stamp_;
      (this->*round)();
    }
    return rounds;
  }

  void ping_pong() {
    if (leads_) driver_.ping(written(0), size_);
    driver_.await(in(0), size_);
    read(0);
    if (!leads_) driver_.ping(written(0), size_);
  }
  void exchange() {
    driver_.receive(in(0), size_);
    driver_.send(written(0), size_);
    driver_.finish();
    read(0);
  }
  void stream() {
    for (int i = 0; i < kWindow; ++i) leads_ ? driver_.send(written(i), size_) : driver_.receive(in(i), size_);
    driver_.finish();
    for (int i = 0; i < kWindow && !leads_; ++i) read(i);
    leads_ ? driver_.await(&token_, 1) : driver_.ping(&token_, 1);
  }
  void stream_both_ways() {
    for (int i = 0; i < kWindow; ++i) driver_.receive(in(i), size_);
    for (int i = 0; i < kWindow; ++i) driver_.send(written(i), size_);
    driver_.finish();
    for (int i = 0; i < kWindow; ++i) read(i);
  }

  char* slot(int index) {
    return memory_.data() + (-reinterpret_cast<std::uintptr_t>(memory_.data()) % kPage) + index * stride_;
  }
  char* in(int index) { return slot(fresh_ ? 2 * index + 1 : 1); }
  char* written(int index) {
    return fresh_ ? static_cast<char*>(std::memset(slot(2 * index), stamp_, size_)) : slot(0);
  }
  void read(int index) {
    if (fresh_) check(in(index));
  }
  void check(const char* data) const {
    if (data[0] != stamp_ || std::memcmp(data, data + 1, size_ - 1) != 0) fail("wrong bytes arrived");
  }
  [[noreturn]] static void fail(const char* why) {
    std::fprintf(stderr, "pair-sweep: %s\n", why);
    std::abort();
  }

  Driver& driver_;
  bool leads_, fresh_;
  std::string pattern_;
  int size_;
  std::size_t stride_;
  std::vector<char> memory_;
  long rounds_ = 2;
  char stamp_ = 2, token_ = 0;
};

/// Times a cache line's way between the two ranks. In a virtual machine it changes threefold as the host moves cores.
class CacheLine {
 public:
  explicit CacheLine(int rank) : rank_(rank) {
    void* memory = nullptr;
    MPI_Aint size = 0;
    int unit = 0;
    MPI_Win_allocate_shared(rank == 0 ? sizeof *turn_ : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window_);
    MPI_Win_shared_query(window_, 0, &size, &unit, &memory);
    turn_ = static_cast<std::atomic<long>*>(memory);
    if (rank == 0) *turn_ = 0;
    MPI_Barrier(MPI_COMM_WORLD);
  }
  ~CacheLine() { MPI_Win_free(&window_); }

  double nanoseconds() {
    constexpr int kBatches = 5, kRounds = 50;
    std::array<double, kBatches> times{};
    for (double& time : times) {
      const double start = MPI_Wtime();
      for (int round = 0; round < kRounds; ++round, next_ += 2) {
        while (turn_->load(std::memory_order_acquire) != next_ + rank_) continue;
        turn_->store(next_ + rank_ + 1, std::memory_order_release);
      }
      time = (MPI_Wtime() - start) / kRounds / 2 * 1e9;
    }
    std::ranges::sort(times);
    return times[kBatches / 2];
  }

 private:
  int rank_;
  long next_ = 0;
  MPI_Win window_{};
  std::atomic<long>* turn_;
};

template <class Driver>
void sweep(int rank, double seconds, const std::string& path) {
  Driver driver(1 - rank);
  CacheLine cache_line(rank);
  std::ifstream cases(path + "." + std::to_string(rank));
  std::optional<Case<Driver>> current;
  std::pair<std::string, int> next, last;
  while (cases >> next.first >> next.second) {
    if (std::exchange(last, next) != next) current.emplace(driver, rank == 0, next.first, next.second);
    const double microseconds = current->microseconds(seconds);
    const double nanoseconds = cache_line.nanoseconds();
    if (rank == 0) std::cout << microseconds << ' ' << nanoseconds << std::endl;
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return std::fputs("usage: mpirun -n 2 pair-sweep mpi|sennit SECONDS PATH\n", stderr), 2;
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  (std::string(argv[1]) == "mpi" ? sweep<Mpi> : sweep<Sennit>)(rank, std::stod(argv[2]), argv[3]);
  MPI_Finalize();
}
