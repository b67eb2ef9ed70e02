// Rank 0 exposes its window to two ranks. Rank 1 ends its access at once, and is then paused for argv[1] seconds.
// Rank 2 computes for 15 s first.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int target = 0, origins[] = {1, 2};
  int rank, cell = 0;
  char wake[80];
  MPI_Win window;
  MPI_Group world, others;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, rank == target ? 2 : 1, rank == target ? origins : &target, &others);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (rank == target) {
    MPI_Win_post(others, 0, window);
    MPI_Win_wait(window);
    fputs("finished\n", stderr);
  } else {
    if (rank == 2) sleep(15);
    MPI_Win_start(others, 0, window);
    MPI_Win_complete(window);
  }
  sleep(2);  // So that nothing of the access is still pending.
  snprintf(wake, sizeof wake, "(sleep %s; kill -CONT %d) &", argv[1], getpid());
  if (rank == 1 && system(wake) == 0) raise(SIGSTOP);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
