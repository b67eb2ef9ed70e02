// Times Sennit's collectives or Open MPI's with the same loop, for bench/run collectives, and prints one line of JSON.
//
// A figure is the slowest rank's time for a run of calls, divided by their number. The root of a broadcast rotates.
// Inputs change before each run, and every element of its last result is checked. In the all-to-all the size is that of
// each pair's block, except that above 1 MiB it is what a rank sends in all.
#include <fmt/format.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <sennit/sennit.hpp>

namespace {

using Word = std::uint64_t;
using Words = std::span<Word>;

struct OverMpi {
  OverMpi() {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  }
  ~OverMpi() { MPI_Finalize(); }

  void barrier() const { MPI_Barrier(MPI_COMM_WORLD); }
  void broadcast(Words data, int root) const {
    MPI_Bcast(data.data(), count(data), MPI_UINT64_T, root, MPI_COMM_WORLD);
  }
  void all_reduce(Words in, Words out) const {
    MPI_Allreduce(in.data(), out.data(), count(in), MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  }
  void all_to_all(Words in, Words out) const {
    const int block = count(in) / ranks;
    MPI_Alltoall(in.data(), block, MPI_UINT64_T, out.data(), block, MPI_UINT64_T, MPI_COMM_WORLD);
  }
  double largest(double value) const {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return value;
  }
  static int count(Words words) { return static_cast<int>(words.size()); }

  int rank = 0, ranks = 1;
};

struct OverSennit {
  void barrier() { job.world().barrier(); }
  void broadcast(Words data, int root) { job.world().broadcast(data, root); }
  void all_reduce(Words in, Words out) { job.world().all_reduce(in, out); }
  void all_to_all(Words in, Words out) { job.world().all_to_all(in, out); }
  double largest(double value) { return job.world().all_reduce(value, sennit::ReduceOp::max); }

  sennit::Job job = sennit::Job::join();
  int rank = job.rank(), ranks = job.size();
};

struct Options {
  std::string library = "sennit";
  double seconds = 0.2;
  std::vector<std::size_t> sizes = {8, 64 << 10, 16 << 20};
  std::vector<std::string> only;
};

template <class Library>
class Race {
 public:
  explicit Race(const Options& options) : options_(options) {}

  void run() {
    time("barrier", 0, 0, [&] { library_.barrier(); }, [](Word) { return Word{}; });
    for (const std::size_t bytes : options_.sizes) time_all_reduce(bytes);
    for (const std::size_t bytes : options_.sizes) time_broadcast(bytes);
    for (const std::size_t bytes : options_.sizes) time_all_to_all(bytes);
    if (library_.rank == 0) fmt::print("{{{}}}\n", fmt::join(cells_, ", "));
  }

 private:
  Word word(Word rank, Word index) const { return (index + salt_) * 0x9e3779b97f4a7c15 + rank; }

  void time_all_reduce(std::size_t bytes) {
    const Word ranks = library_.ranks;
    const auto call = [&] { library_.all_reduce(in_, out_); };
    time("all-reduce", bytes, bytes / sizeof(Word), call,
         [&](Word i) { return ranks * word(0, i) + ranks * (ranks - 1) / 2; });
  }

  void time_broadcast(std::size_t bytes) {
    const auto call = [&] { library_.broadcast(library_.rank == root_ ? in_ : out_, root_); };
    time("broadcast", bytes, bytes / sizeof(Word), call,
         [&](Word i) { return library_.rank == root_ ? out_[i] : word(root_, i); });
  }

  void time_all_to_all(std::size_t bytes) {
    const Word block = bytes / sizeof(Word) / (bytes > 1 << 20 ? library_.ranks : 1);
    const auto call = [&] { library_.all_to_all(in_, out_); };
    time("all-to-all", bytes, block * library_.ranks, call,
         [&](Word i) { return word(i / block, library_.rank * block + i % block); });
  }

  template <class Call, class Expected>
  void time(const std::string& name, std::size_t bytes, std::size_t words, Call call, Expected expected) {
    if (!options_.only.empty() && std::ranges::count(options_.only, name) == 0) return;
    in_.resize(words);
    out_.resize(words);
    int calls = 2;
    double seconds = run_of(calls, call);
    while (seconds < options_.seconds / 8) seconds = run_of(calls *= 4, call);
    calls = std::max(3, static_cast<int>(calls * options_.seconds / seconds));
    seconds = run_of(calls, call);
    for (Word i = 0; i < words; ++i) {
      if (out_[i] != expected(i)) throw std::runtime_error(fmt::format("{} of {} bytes is wrong", name, bytes));
    }
    cells_.push_back(fmt::format(R"("{} {}": {})", name, bytes, seconds * 1e6 / calls));
  }

  template <class Call>
  double run_of(int calls, Call call) {
    ++salt_;
    for (Word i = 0; i < in_.size(); ++i) in_[i] = word(library_.rank, i);
    library_.barrier();
    const auto began = std::chrono::steady_clock::now();
    for (int number = 0; number < calls; ++number) {
      root_ = number % library_.ranks;
      call();
    }
    return library_.largest(sennit::to_seconds(std::chrono::steady_clock::now() - began));
  }

  const Options& options_;
  Library library_;
  int root_ = 0;
  Word salt_ = 0;
  std::vector<Word> in_, out_;
  std::vector<std::string> cells_;
};

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Times the collectives of Sennit or of Open MPI");
  Options options;
  app.add_option("--library", options.library)->check(CLI::IsMember({"sennit", "mpi"}));
  app.add_option("--seconds", options.seconds, "For each figure")->take_last();
  app.add_option("--sizes", options.sizes, "In bytes")->delimiter(',')->check(CLI::Range(8, 1 << 30));
  app.add_option("--only", options.only, "barrier, all-reduce, broadcast or all-to-all")->delimiter(',');
  CLI11_PARSE(app, argc, argv);
  options.library == "mpi" ? Race<OverMpi>(options).run() : Race<OverSennit>(options).run();
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 1;
}
