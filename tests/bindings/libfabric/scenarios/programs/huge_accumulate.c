// huge_accumulate COUNT: one sum of so many longs. Its memory is touched only if the call goes ahead.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  const int count = atoi(argv[1]);
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long* const numbers = calloc(count, sizeof(long));
  numbers[count - 1] = 1;
  MPI_Win_create(numbers, rank * sizeof(long) * count, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (rank == 0) MPI_Accumulate(numbers, count, MPI_LONG, 1, 0, count, MPI_LONG, MPI_SUM, window);
  MPI_Win_fence(0, window);
  if (numbers[count - 1] == 2) puts("right");
  MPI_Win_free(&window);
  free(numbers);
  return MPI_Finalize();
}
