// Each rank gets argv[1] ints of the other's into every second int of an array, and reads them after MPI_Wait.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  const int count = atoi(argv[1]);
  int rank, wrong = 0, *cells, *got = calloc(count, 2 * sizeof *got);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win window;
  MPI_Win_allocate((MPI_Aint)(count * sizeof *cells), sizeof *cells, MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &window);
  MPI_Datatype every_second;
  MPI_Type_vector(count, 1, 2, MPI_INT, &every_second);
  MPI_Type_commit(&every_second);
  MPI_Win_lock_all(0, window);
  for (int i = 0; i < count; ++i) cells[i] = i + 1;
  MPI_Win_sync(window);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Request request;
  MPI_Rget(got, 1, every_second, 1 - rank, 0, count, MPI_INT, window, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (long i = 0; i < count; ++i) wrong += got[2 * i] != i + 1;
  MPI_Win_unlock_all(window);
  printf("%d wrong\n", wrong);
  MPI_Type_free(&every_second);
  MPI_Win_free(&window);
  free(got);
  return MPI_Finalize();
}
