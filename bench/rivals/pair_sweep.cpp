// Two processes exchange messages of each size, over MPI or over Sennit's own interface, for bench/one-host-sweep.
//
//   mpirun -n 2 pair-sweep mpi|sennit SECONDS PATTERN,... BYTES,...
//
// It prints a line for each case: the pattern, the size, and the microseconds for one message in each direction that
// is used. A pattern that ends in "-fresh" rewrites every buffer before it is sent and checks every byte that arrives,
// as a program would. The others send unchanged buffers and look only at the last, as the usual benchmarks do.
#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <sstream>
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
    for (long rounds = 2;; rounds *= 2) {
      const double start = MPI_Wtime();
      const long messages = run(rounds);
      driver_.finish();
      double took = MPI_Wtime() - start;
      MPI_Bcast(&took, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
      if (took > seconds / 2 && rounds > 4) return took / static_cast<double>(messages) * 1e6;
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
    if (!fresh_ && !(leads_ && pattern_ == "stream")) check(in(0));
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
  char stamp_ = 2, token_ = 0;
};

std::vector<std::string> split(const char* list) {
  std::vector<std::string> items;
  std::istringstream text(list);
  for (std::string item; std::getline(text, item, ',');) items.push_back(item);
  return items;
}

template <class Driver>
void sweep(int rank, char** arguments) {
  Driver driver(1 - rank);
  for (const std::string& pattern : split(arguments[1])) {
    for (const std::string& size : split(arguments[2])) {
      const double time = Case(driver, rank == 0, pattern, std::stoi(size)).microseconds(std::stod(arguments[0]));
      if (rank == 0) std::printf("%s %s %f\n", pattern.c_str(), size.c_str(), time);
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5)
    return std::fputs("usage: mpirun -n 2 pair-sweep mpi|sennit SECONDS PATTERN,... BYTES,...\n", stderr), 2;
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::string(argv[1]) == "mpi" ? sweep<Mpi>(rank, argv + 2) : sweep<Sennit>(rank, argv + 2);
  MPI_Finalize();
}
