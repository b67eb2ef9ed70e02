// On hosts of four ranks, each rank puts its number into the window of its like on the next host.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  static int cell = -1;
  int rank, size;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_create(&cell, sizeof cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  MPI_Put(&rank, 1, MPI_INT, (rank + 4) % size, 0, 1, MPI_INT, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  dprintf(1, "%s\n", (cell + 4) % size == rank && cell >= 0 ? "right" : "WRONG");
  return MPI_Finalize();
}
