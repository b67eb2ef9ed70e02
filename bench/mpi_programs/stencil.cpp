// A seismic solver: the acoustic wave equation in a periodic box, of eighth order in space. Each rank has a cube, and
// updates its interior while the halos travel. It prints one line of JSON, with a checksum of every bit of the field.
#include <fmt/core.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <array>
#include <bit>
#include <cmath>
#include <vector>

namespace {

constexpr int kRadius = 4, kSides = 6;  // Side 2a + 1 is the far end of axis a, and `side ^ 1` the opposite.
constexpr std::array<float, kRadius + 1> kWeights{-205.F / 72, 8.F / 5, -1.F / 5, 8.F / 315, -1.F / 560};
constexpr float kCourantSquared = 0.1F;

struct Box {
  std::array<int, 3> begin, end;
};

Box cube(int begin, int end) { return {{begin, begin, begin}, {end, end, end}}; }

/// The part of a box that is `kRadius` thick along an axis.
Box slab(Box box, int axis, int begin) {
  box.begin[axis] = begin;
  box.end[axis] = begin + kRadius;
  return box;
}

class Wavefield {
 public:
  Wavefield(MPI_Comm grid, int rank, int edge)
      : grid_(grid), edge_(edge), row_(edge + 2 * kRadius), now_(row_ * row_ * row_) {
    for (int side = 0; side < kSides; side += 2) MPI_Cart_shift(grid, side / 2, 1, &peers_[side], &peers_[side + 1]);
    for (std::size_t i = 0; i < now_.size(); ++i) now_[i] = std::sin(static_cast<float>(i % 97 + rank));
    before_ = now_;
    outgoing_.fill(std::vector<float>(static_cast<std::size_t>(edge) * edge * kRadius));
    incoming_ = outgoing_;
  }

  void step() {
    const Box own = cube(0, edge_);
    const int count = static_cast<int>(outgoing_[0].size());
    std::array<MPI_Request, 2 * kSides> requests{};
    for (int side = 0; side < kSides; ++side) {
      MPI_Irecv(incoming_[side].data(), count, MPI_FLOAT, peers_[side], side ^ 1, grid_, &requests[side]);
    }
    for (int side = 0; side < kSides; ++side) {
      float* next = outgoing_[side].data();
      for_each_point(slab(own, side / 2, side % 2 * (edge_ - kRadius)), [&](long i) { *next++ = now_[i]; });
      MPI_Isend(outgoing_[side].data(), count, MPI_FLOAT, peers_[side], side, grid_, &requests[kSides + side]);
    }
    update(cube(kRadius, edge_ - kRadius));
    std::array<MPI_Status, 2 * kSides> statuses{};
    MPI_Waitall(2 * kSides, requests.data(), statuses.data());
    for (int side = 0; side < kSides; ++side) {
      const float* next = incoming_[side].data();
      for_each_point(slab(own, side / 2, side % 2 == 1 ? edge_ : -kRadius), [&](long i) { now_[i] = *next++; });
    }
    Box rest = own;
    for (int axis = 2; axis >= 0; --axis) {
      update(slab(rest, axis, 0));
      update(slab(rest, axis, edge_ - kRadius));
      rest.begin[axis] = kRadius;
      rest.end[axis] = edge_ - kRadius;
    }
    now_.swap(before_);
  }

  std::uint64_t checksum() const {
    std::uint64_t sum = 0;
    for_each_point(cube(0, edge_), [&](long i) { sum = sum * 1099511628211U + std::bit_cast<std::uint32_t>(now_[i]); });
    return sum;
  }

 private:
  template <class Visit>
  void for_each_point(const Box& box, Visit visit) const {
    for (int z = box.begin[2]; z < box.end[2]; ++z) {
      for (int y = box.begin[1]; y < box.end[1]; ++y) {
        const long origin = ((z + kRadius) * row_ + y + kRadius) * row_ + kRadius;
        for (long i = origin + box.begin[0]; i < origin + box.end[0]; ++i) visit(i);
      }
    }
  }

  void update(const Box& box) { update(box, now_.data(), before_.data()); }

  /// Overwrites the field of the step before with that of the next.
  [[gnu::noinline, gnu::flatten]] void update(const Box& box, const float* __restrict now,
                                              float* __restrict before) const {
    for_each_point(box, [&](long i) {
      float laplacian = 3 * kWeights[0] * now[i];
      for (long distance = 1; distance <= kRadius; ++distance) {
        const auto pair = [&](long stride) { return now[i - distance * stride] + now[i + distance * stride]; };
        laplacian += kWeights[distance] * (pair(1) + pair(row_) + pair(row_ * row_));
      }
      before[i] = 2 * now[i] - before[i] + kCourantSquared * laplacian;
    });
  }

  MPI_Comm grid_;
  int edge_;
  long row_;  ///< Points along an axis, with the halos.
  std::vector<float> now_, before_;
  std::array<int, kSides> peers_{};
  std::array<std::vector<float>, kSides> outgoing_, incoming_;
};

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("The acoustic wave equation over MPI");
  int edge = 64, steps = 1000;
  app.add_option("--edge", edge, "Points along each rank's cube")
      ->check(CLI::Range(2 * kRadius, 2000))
      ->capture_default_str();
  app.add_option("--steps", steps, "Steps to time")->check(CLI::PositiveNumber)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  MPI_Init(nullptr, nullptr);
  int rank = 0, size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  std::array<int, 3> shape{}, is_periodic{1, 1, 1};
  MPI_Dims_create(size, 3, shape.data());
  MPI_Comm grid{};
  MPI_Cart_create(MPI_COMM_WORLD, 3, shape.data(), is_periodic.data(), 0, &grid);

  Wavefield field(grid, rank, edge);
  for (int step = 0; step < 10; ++step) field.step();  // Connections are made in these.
  const double began = MPI_Wtime();
  for (int step = 0; step < steps; ++step) field.step();
  const double step_us = (MPI_Wtime() - began) * 1e6 / steps;

  std::uint64_t checksum = field.checksum();
  MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, grid);
  if (rank == 0) fmt::print("{{\"step, us\": {}, \"checksum\": {}}}\n", step_us, checksum);
  MPI_Finalize();
}
