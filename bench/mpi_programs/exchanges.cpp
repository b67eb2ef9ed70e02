// Times the exchanges of small messages among all ranks: MPI_Alltoall, the same by plain sends, and a halo of 26
// neighbours in a periodic grid. Every step sends fresh data, and every word is checked. It prints one line of JSON:
// for each exchange and size, the microseconds that a step took the slowest rank.
#include <fmt/format.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <random>
#include <vector>

namespace {

using Word = std::uint64_t;

struct Options {
  double seconds = 0.2;
  std::vector<int> sizes = {64, 1 << 10, 8 << 10};
  std::vector<std::string> exchanges = {"alltoall", "sends", "halo"};
  double compute_us = 0;
};

/// One message out and one in, under the same tag.
struct Link {
  int to, from, tag;
};

std::vector<Link> links_to_all(int rank, int ranks) {
  std::vector<Link> links;
  for (int step = 1; step < ranks; ++step) links.push_back({(rank + step) % ranks, (rank + ranks - step) % ranks, 0});
  return links;
}

std::vector<Link> links_by_rank(int ranks) {
  std::vector<Link> links;
  links.reserve(ranks);
  for (int peer = 0; peer < ranks; ++peer) links.push_back({peer, peer, 0});
  return links;
}

std::vector<Link> links_of_halo(int rank, int ranks) {
  std::array<int, 3> sides{};
  MPI_Dims_create(ranks, sides.size(), sides.data());
  const auto neighbour = [&](int direction) {
    int found = 0, stride = 1;
    for (const int side : sides) {
      found += (rank / stride + side + direction % 3 - 1) % side * stride;
      stride *= side;
      direction /= 3;
    }
    return found;
  };
  std::vector<Link> links;
  for (int direction = 0; direction < 27; ++direction) {
    if (direction != 13) links.push_back({neighbour(direction), neighbour(26 - direction), direction});
  }
  return links;
}

class Exchange {
 public:
  Exchange(const std::string& name, int size_bytes, double compute_us)
      : is_collective_(name == "alltoall"),
        words_(std::max<int>(1, size_bytes / sizeof(Word))),
        compute_us_(compute_us) {
    int ranks = 1;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    links_ = is_collective_   ? links_by_rank(ranks)
             : name == "halo" ? links_of_halo(rank_, ranks)
                              : links_to_all(rank_, ranks);
    out_.resize(links_.size() * words_);
    in_.resize(out_.size());
    requests_.resize(2 * links_.size());
    random_.seed(rank_);
  }

  /// Returns the seconds that the slowest rank took.
  double run(int steps) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double began = MPI_Wtime();
    for (int number = 0; number < steps; ++number) step();
    double seconds = MPI_Wtime() - began;
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return seconds;
  }

 private:
  Word first_word(int from, int to, int tag) const {
    return (((step_ << 16 | from) << 16 | to) << 8 | tag) * 0x9e3779b97f4a7c15;
  }

  void step() {
    ++step_;
    if (compute_us_ > 0) {
      const double until = MPI_Wtime() + std::uniform_real_distribution(0.0, compute_us_)(random_) / 1e6;
      while (MPI_Wtime() < until) continue;
    }
    const std::size_t words = words_;
    for (std::size_t i = 0; i < links_.size(); ++i) {
      const Word first = first_word(rank_, links_[i].to, links_[i].tag);
      for (std::size_t at = 0; at < words; ++at) out_[i * words + at] = first + at;
    }
    exchange();
    Word wrong = 0;
    for (std::size_t i = 0; i < links_.size(); ++i) {
      const Word first = first_word(links_[i].from, rank_, links_[i].tag);
      for (std::size_t at = 0; at < words; ++at) wrong |= in_[i * words + at] ^ (first + at);
    }
    if (wrong != 0) MPI_Abort(MPI_COMM_WORLD, 1);
  }

  void exchange() {
    const auto type = MPI_UINT64_T;
    if (is_collective_) {
      MPI_Alltoall(out_.data(), words_, type, in_.data(), words_, type, MPI_COMM_WORLD);
      return;
    }
    MPI_Request* request = requests_.data();
    for (std::size_t i = 0; i < links_.size(); ++i)
      MPI_Irecv(&in_[i * words_], words_, type, links_[i].from, links_[i].tag, MPI_COMM_WORLD, request++);
    for (std::size_t i = 0; i < links_.size(); ++i)
      MPI_Isend(&out_[i * words_], words_, type, links_[i].to, links_[i].tag, MPI_COMM_WORLD, request++);
    MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), MPI_STATUSES_IGNORE);
  }

  bool is_collective_;
  int words_;
  double compute_us_;
  int rank_ = 0;
  Word step_ = 0;
  std::vector<Link> links_;
  std::vector<Word> out_, in_;
  std::vector<MPI_Request> requests_;
  std::minstd_rand random_;
};

double microseconds_of_step(Exchange& exchange, double least_seconds) {
  exchange.run(4);  // Connections open in these.
  int steps = 4;
  double seconds = exchange.run(steps);
  while (seconds < least_seconds / 8) seconds = exchange.run(steps *= 4);
  steps = std::max(4, static_cast<int>(steps * least_seconds / seconds));
  return exchange.run(steps) * 1e6 / steps;
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Exchanges of small messages among all ranks");
  Options options;
  app.add_option("--seconds", options.seconds, "For each cell")->capture_default_str();
  app.add_option("--sizes", options.sizes, "In bytes")->delimiter(',')->capture_default_str();
  app.add_option("--exchanges", options.exchanges)->delimiter(',')->check(CLI::IsMember(options.exchanges));
  app.add_option("--compute", options.compute_us, "Each rank computes for up to so many us before each step");
  CLI11_PARSE(app, argc, argv);

  MPI_Init(nullptr, nullptr);
  std::vector<std::string> cells;
  for (const std::string& name : options.exchanges) {
    for (const int size_bytes : options.sizes) {
      Exchange exchange(name, size_bytes, options.compute_us);
      cells.push_back(
          fmt::format(R"("{} {} B, us": {})", name, size_bytes, microseconds_of_step(exchange, options.seconds)));
    }
  }
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) fmt::print("{{{}}}\n", fmt::join(cells, ", "));
  MPI_Finalize();
}
