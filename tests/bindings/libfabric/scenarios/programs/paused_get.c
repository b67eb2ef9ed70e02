// Rank 0 reads rank 1's window while rank 1 is paused for argv[2] seconds. No error handler is changed.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pauses.h"

int main(int argc, char** argv) {
  const char* mode = argv[1];
  long cell = 42, got = -1, one = 1, compare = 42;
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  if (rank == 0) MPI_Get(&got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window), MPI_Win_flush(1, window);
  MPI_Barrier(MPI_COMM_WORLD);
  got = -1;
  if (rank == 1) {
    sleep(2);  // It computes.
    pause_self(atoi(argv[2]));
  } else {
    sleep(1);
    MPI_Request request = MPI_REQUEST_NULL;
    const double start = MPI_Wtime();
    if (strstr(mode, "rget"))
      MPI_Rget(&got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window, &request);
    else if (strstr(mode, "get"))
      MPI_Get(&got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window);
    if (strstr(mode, "add")) MPI_Fetch_and_op(&one, &got, MPI_LONG, 1, 0, MPI_SUM, window);
    if (strstr(mode, "swap")) MPI_Compare_and_swap(&one, &compare, &got, MPI_LONG, 1, 0, window);
    const int result = strstr(mode, "rget")    ? MPI_Wait(&request, MPI_STATUS_IGNORE)
                       : strstr(mode, "local") ? MPI_Win_flush_local(1, window)
                                               : MPI_Win_flush(1, window);
    printf("%s %s: result %d after %.1f s, value %ld\n", got == 42 ? "right" : "WRONG", mode, result,
           MPI_Wtime() - start, got);
    fflush(stdout);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
