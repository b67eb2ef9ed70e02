// Every rank but the first adds an image to the first's window, as the shots of a farm do, and then puts it into a part
// of its own there. It prints one line of JSON: the microseconds that the slowest rank took for one call and its flush.
#include <fmt/format.h>
#include <mpi.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>
#include <vector>

namespace {

void time_size(int count, std::vector<std::string>& cells) {
  int rank = 0, ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  std::vector<float> image(rank == 0 ? static_cast<std::size_t>(count) * ranks : 1), shot(count);
  for (int i = 0; i < count; ++i) shot[i] = static_cast<float>(i % 7);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(image.data(), static_cast<MPI_Aint>(image.size() * sizeof(float)), sizeof(float), MPI_INFO_NULL,
                 MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);

  const int calls = std::clamp((64 << 20) / count, 4, 500);
  const auto time = [&](const char* name, const std::function<void()>& call) {
    double began = 0;
    for (int number = -1; number < calls; ++number) {
      if (number == 0) {
        MPI_Barrier(MPI_COMM_WORLD);
        began = MPI_Wtime();
      }
      if (rank == 0) continue;
      call();
      MPI_Win_flush(0, window);
    }
    double seconds = MPI_Wtime() - began;
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    cells.push_back(fmt::format(R"("{} {} B, us": {})", name, count * sizeof(float), seconds * 1e6 / calls));
  };
  time("accumulate", [&] { MPI_Accumulate(shot.data(), count, MPI_FLOAT, 0, 0, count, MPI_FLOAT, MPI_SUM, window); });
  time("put", [&] { MPI_Put(shot.data(), count, MPI_FLOAT, 0, MPI_Aint{count} * rank, count, MPI_FLOAT, window); });

  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  for (std::size_t i = 0; rank == 0 && i < image.size(); ++i) {
    const int times = i < shot.size() ? (calls + 1) * (ranks - 1) : 1;
    if (image[i] != shot[i % count] * static_cast<float>(times)) MPI_Abort(MPI_COMM_WORLD, 1);
  }
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("MPI_Accumulate beside MPI_Put");
  std::vector<int> sizes = {4 << 10, 64 << 10, 1 << 20, 16 << 20, 64 << 20};
  app.add_option("--sizes", sizes, "In bytes")->delimiter(',')->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  MPI_Init(nullptr, nullptr);
  std::vector<std::string> cells;
  for (const int size_bytes : sizes) time_size(std::max(1, size_bytes / static_cast<int>(sizeof(float))), cells);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) fmt::print("{{{}}}\n", fmt::join(cells, ", "));
  MPI_Finalize();
}
