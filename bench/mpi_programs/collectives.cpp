// Times MPI's collectives at sizes from 8 bytes to 1 MiB, and checks the last result of each. It prints one line of
// JSON: for each collective and size, the microseconds that the slowest rank took for one call in a run of calls.
#include <fmt/format.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>
#include <vector>

namespace {

using Word = std::uint64_t;

class Table {
 public:
  explicit Table(double seconds) : seconds_(seconds) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks_);
  }

  void time_barrier() {
    time("barrier", 0, 0, [] { MPI_Barrier(MPI_COMM_WORLD); }, nullptr);
  }

  /// `words` is the size of each rank's contribution. The root rotates, so that calls cannot run far ahead.
  void time_all_of_size(int words) {
    const auto all = MPI_COMM_WORLD;
    const auto type = MPI_UINT64_T;
    mine_.resize(static_cast<std::size_t>(words) * ranks_);
    result_.resize(mine_.size());
    Word *in = mine_.data(), *out = result_.data();
    const auto sum = [&](Word i) { return ranks_ * word(0, i) + Word{1} * ranks_ * (ranks_ - 1) / 2; };

    time(
        "bcast", words, 1, [&] { MPI_Bcast(rank_ == root_ ? in : out, words, type, root_, all); },
        [&](Word i) { return rank_ == root_ ? out[i] : word(root_, i); });
    time(
        "reduce", words, 1, [&] { MPI_Reduce(in, out, words, type, MPI_SUM, root_, all); },
        [&](Word i) { return rank_ == root_ ? sum(i) : out[i]; });
    time("allreduce", words, 1, [&] { MPI_Allreduce(in, out, words, type, MPI_SUM, all); }, sum);
    time(
        "allgather", words, ranks_, [&] { MPI_Allgather(in, words, type, out, words, type, all); },
        [&](Word i) { return word(i / words, i % words); });
    time(
        "alltoall", words, ranks_, [&] { MPI_Alltoall(in, words, type, out, words, type, all); },
        [&](Word i) { return word(i / words, Word{1} * rank_ * words + i % words); });
  }

  void print() const {
    if (rank_ == 0) fmt::print("{{{}}}\n", fmt::join(cells_, ", "));
  }

 private:
  Word word(Word rank, Word index) const { return (index + salt_) * 0x9e3779b97f4a7c15 + rank; }

  void time(const char* name, int words, int blocks, const std::function<void()>& call,
            const std::function<Word(Word)>& expected) {
    // The first calls make connections, among ranks that may still share cores, so their pace must not set the count.
    int calls = 4;
    for (int warm_up = 0; warm_up < 2; ++warm_up) {
      double took = run(calls, call);
      while (took < seconds_ / 8) took = run(calls *= 4, call);
      calls = std::max(4, static_cast<int>(calls * seconds_ / took));
    }
    const double seconds = run(calls, call);
    for (Word i = 0; i < Word{1} * words * blocks; ++i) {
      if (result_[i] != expected(i)) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    cells_.push_back(fmt::format(R"("{} {} B, us": {})", name, words * sizeof(Word), seconds * 1e6 / calls));
  }

  double run(int calls, const std::function<void()>& call) {
    ++salt_;
    for (Word i = 0; i < mine_.size(); ++i) mine_[i] = word(rank_, i);
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    for (int number = 0; number < calls; ++number) {
      root_ = number % ranks_;
      call();
    }
    double seconds = MPI_Wtime() - began;
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return seconds;
  }

  double seconds_;
  int rank_ = 0, ranks_ = 1, root_ = 0;
  Word salt_ = 0;
  std::vector<Word> mine_, result_;
  std::vector<std::string> cells_;
};

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("A table of MPI's collectives");
  double seconds = 0.03;
  std::vector<int> sizes = {8, 1 << 10, 16 << 10, 64 << 10, 1 << 20};
  app.add_option("--seconds", seconds, "For each cell")->capture_default_str();
  app.add_option("--sizes", sizes, "In bytes")->delimiter(',')->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  MPI_Init(nullptr, nullptr);
  Table table(seconds);
  table.time_barrier();
  for (const int size_bytes : sizes) table.time_all_of_size(std::max(1, size_bytes / static_cast<int>(sizeof(Word))));
  table.print();
  MPI_Finalize();
}
