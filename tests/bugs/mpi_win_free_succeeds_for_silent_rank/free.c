// The last rank is paused for argv[1] seconds before it calls MPI_Win_free. No rank's call may succeed before that.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, size, cell = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  const double start = MPI_Wtime();  // Before the pause can begin, however late this rank leaves the barrier.
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) {
    char command[80];
    snprintf(command, sizeof command, "(sleep %s; kill -CONT %d) &", argv[1], getpid());
    if (system(command) == 0) raise(SIGSTOP);
  }
  MPI_Win_free(&window);
  puts(MPI_Wtime() - start < atoi(argv[1]) - 2 ? "EARLY" : "freed");
  fflush(stdout);
  return MPI_Finalize();
}
