// The last rank is paused for argv[1] seconds before it calls MPI_Win_free. No rank's call may succeed before that.
// It makes the folder argv[2] just before its call, so that the others need no clock to tell.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pauses.h"

int main(int argc, char** argv) {
  int rank, size, cell = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) pause_self(atoi(argv[1])), mkdir(argv[2], 0700);
  MPI_Win_free(&window);
  puts(access(argv[2], F_OK) != 0 ? "EARLY" : "freed");
  fflush(stdout);
  return MPI_Finalize();
}
