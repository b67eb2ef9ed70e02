// Rank 0 puts and flushes. Rank 1 is paused for 30 s, from argv[1] seconds on: 0 is before the put, and 2 after it.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pauses.h"

int main(int argc, char** argv) {
  long cell = 0, value = 42;
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  if (rank == 0) MPI_Put(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window), MPI_Win_flush(1, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    say_left_mpi();
    usleep(200000 + atoi(argv[1]) * 1000000);  // It computes.
    pause_self(30);
  } else {
    await_left_mpi(), sleep(1);
    alarm(22);
    MPI_Put(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window);
    MPI_Win_flush(1, window);
  }
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
