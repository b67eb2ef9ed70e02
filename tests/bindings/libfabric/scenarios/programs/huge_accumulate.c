// One sum of over 2 GiB. Its memory is touched only if the call goes ahead.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kCount = 280000000 };

int main(int argc, char** argv) {
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long* const numbers = calloc(kCount, sizeof(long));
  numbers[kCount - 1] = 1;
  MPI_Win_create(numbers, rank * sizeof(long) * kCount, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (rank == 0) MPI_Accumulate(numbers, kCount, MPI_LONG, 1, 0, kCount, MPI_LONG, MPI_SUM, window);
  MPI_Win_fence(0, window);
  if (numbers[kCount - 1] == 2) puts("right");
  MPI_Win_free(&window);
  free(numbers);
  return MPI_Finalize();
}
