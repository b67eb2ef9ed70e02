// A latency-bound solver: conjugate gradients for Poisson's equation on a 2-D grid. Each iteration is one halo exchange
// and two all-reduces of one number. It prints one line of JSON, with a checksum that every transport must reproduce.
#include <fmt/core.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace {

using Field = std::vector<double>;

constexpr int kSides = 4;  // North, south, west, east: `side ^ 1` is the opposite.
constexpr int kSumTag = kSides;
constexpr int kIterationsPerSolve = 50;

/// Our messages, of which those that leave the host are counted.
class Ranks {
 public:
  Ranks() {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    std::array<char, MPI_MAX_PROCESSOR_NAME> name{};
    int length = 0;
    MPI_Get_processor_name(name.data(), &length);
    const std::uint64_t host = std::hash<std::string_view>{}(name.data());
    hosts_.resize(size);
    MPI_Allgather(&host, 1, MPI_UINT64_T, hosts_.data(), 1, MPI_UINT64_T, MPI_COMM_WORLD);
  }

  void count_message_to(int peer) { remote_messages += peer != MPI_PROC_NULL && hosts_[peer] != hosts_[rank]; }

  /// Recursive doubling with blocking sends, as in Open MPI's `MPI_Allreduce`. It is spelled out so that its messages
  /// can be counted, and so that the order of the additions is the same over every transport.
  double sum(double value) {
    const int doubling = static_cast<int>(std::bit_floor(static_cast<unsigned>(size)));
    if (rank >= doubling) return swap(value, rank - doubling, rank - doubling);
    const int extra = rank + doubling < size ? rank + doubling : MPI_PROC_NULL;
    value += swap(0, MPI_PROC_NULL, extra);
    for (int distance = 1; distance < doubling; distance *= 2) value += swap(value, rank ^ distance, rank ^ distance);
    swap(value, extra, MPI_PROC_NULL);
    return value;
  }

  int rank = 0, size = 1;
  std::uint64_t remote_messages = 0;

 private:
  double swap(double value, int to, int from) {
    double received = 0;
    count_message_to(to);
    MPI_Sendrecv(&value, 1, MPI_DOUBLE, to, kSumTag, &received, 1, MPI_DOUBLE, from, kSumTag, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    return received;
  }

  std::vector<std::uint64_t> hosts_;
};

/// One rank's square of the grid, and the five-point Laplacian on it.
class Tile {
 public:
  Tile(Ranks& ranks, int edge) : ranks_(ranks), edge_(edge) {
    std::array<int, 2> shape{};
    MPI_Dims_create(ranks.size, 2, shape.data());
    const int row = ranks.rank / shape[1], column = ranks.rank % shape[1];
    neighbours_ = {row > 0 ? ranks.rank - shape[1] : MPI_PROC_NULL,
                   row + 1 < shape[0] ? ranks.rank + shape[1] : MPI_PROC_NULL,
                   column > 0 ? ranks.rank - 1 : MPI_PROC_NULL, column + 1 < shape[1] ? ranks.rank + 1 : MPI_PROC_NULL};
    outgoing_.fill(Field(edge));
    halos_.fill(Field(edge));
  }

  void apply(const Field& in, Field& out) {
    exchange_halos(in);
    for (int y = 0; y < edge_; ++y) {
      const double* row = &in[at(y, 0)];
      const double* north = y > 0 ? row - edge_ : halos_[0].data();
      const double* south = y + 1 < edge_ ? row + edge_ : halos_[1].data();
      for (int x = 0; x < edge_; ++x) {
        const double west = x > 0 ? row[x - 1] : halos_[2][y], east = x + 1 < edge_ ? row[x + 1] : halos_[3][y];
        out[at(y, x)] = 4 * row[x] - north[x] - south[x] - west - east;
      }
    }
  }

  double dot(const Field& a, const Field& b) {
    return ranks_.sum(std::inner_product(a.begin(), a.end(), b.begin(), 0.0));
  }
  std::size_t points() const { return at(edge_, 0); }

 private:
  std::size_t at(int y, int x) const { return static_cast<std::size_t>(y) * edge_ + x; }

  void exchange_halos(const Field& field) {
    for (int i = 0; i < edge_; ++i) {
      const std::array border = {at(0, i), at(edge_ - 1, i), at(i, 0), at(i, edge_ - 1)};
      for (int side = 0; side < kSides; ++side) outgoing_[side][i] = field[border[side]];
    }
    std::array<MPI_Request, std::size_t{2} * kSides> requests{};
    for (int side = 0; side < kSides; ++side) {
      MPI_Irecv(halos_[side].data(), edge_, MPI_DOUBLE, neighbours_[side], side ^ 1, MPI_COMM_WORLD, &requests[side]);
    }
    for (int side = 0; side < kSides; ++side) {
      ranks_.count_message_to(neighbours_[side]);
      MPI_Isend(outgoing_[side].data(), edge_, MPI_DOUBLE, neighbours_[side], side, MPI_COMM_WORLD,
                &requests[kSides + side]);
    }
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
  }

  Ranks& ranks_;
  int edge_;
  std::array<int, kSides> neighbours_{};
  std::array<Field, kSides> outgoing_, halos_;
};

/// Iterates from zero, and returns the square of the solution's norm. It is NaN if the residual that the iteration has
/// carried along is not the true one, as happens when a message is wrong.
double solve(Tile& tile, const Field& source) {
  Field solution(tile.points()), residual = source, direction = source, product(tile.points());
  double norm = tile.dot(residual, residual);
  for (int iteration = 0; iteration < kIterationsPerSolve; ++iteration) {
    tile.apply(direction, product);
    const double step = norm / tile.dot(direction, product);
    for (std::size_t i = 0; i < solution.size(); ++i) {
      solution[i] += step * direction[i];
      residual[i] -= step * product[i];
    }
    const double previous = std::exchange(norm, tile.dot(residual, residual));
    for (std::size_t i = 0; i < direction.size(); ++i) direction[i] = residual[i] + norm / previous * direction[i];
  }
  tile.apply(solution, product);
  for (std::size_t i = 0; i < residual.size(); ++i) residual[i] -= source[i] - product[i];
  return tile.dot(residual, residual) < 1e-12 ? tile.dot(solution, solution) : NAN;
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Conjugate gradients over MPI");
  int edge = 48, solves = 100;
  app.add_option("--edge", edge, "Points along each rank's square")->capture_default_str();
  app.add_option("--solves", solves, "Of 50 iterations each")->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  MPI_Init(nullptr, nullptr);
  Ranks ranks;
  Tile tile(ranks, edge);
  Field source(tile.points());
  double began = 0, checksum = 0;
  for (int number = -1; number < solves; ++number) {  // The first is not timed: connections are made in it.
    if (number == 0) began = MPI_Wtime();
    for (std::size_t i = 0; i < source.size(); ++i)
      source[i] = static_cast<double>((i * 7 + ranks.rank + number + 1) % 13);
    checksum += solve(tile, source);
  }
  const double iteration_us = (MPI_Wtime() - began) * 1e6 / (solves * kIterationsPerSolve);
  const double messages = ranks.sum(static_cast<double>(ranks.remote_messages));
  if (ranks.rank == 0 && !std::isnan(checksum)) {
    fmt::print(R"({{"iteration_us": {}, "remote_messages": {}, "checksum": "{}"}})"
               "\n",
               iteration_us, messages, checksum);
  }
  MPI_Finalize();
  return std::isnan(checksum) ? 1 : 0;
}
