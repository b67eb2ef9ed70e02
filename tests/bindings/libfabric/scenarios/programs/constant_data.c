// constant_data put|get: moves a constant array to the other rank, as the origin of a put or as a window.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static const char kConstant[100000] = {[0] = 1, [99999] = 2};
static char arrived[sizeof kConstant];

int main(int argc, char** argv) {
  const int is_put = argv[1][0] == 'p', size = sizeof kConstant;
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(is_put ? arrived : (char*)kConstant, size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (is_put) MPI_Put(kConstant, size, MPI_CHAR, !rank, 0, size, MPI_CHAR, window);
  if (!is_put) MPI_Get(arrived, size, MPI_CHAR, !rank, 0, size, MPI_CHAR, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  dprintf(1, "%s\n", memcmp(arrived, kConstant, size) == 0 ? "right" : "WRONG");  // In one write.
  return MPI_Finalize();
}
