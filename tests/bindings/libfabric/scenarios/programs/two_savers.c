// Ranks 0 and 2 wait for rank 1. After the error, rank 0 saves for 10 s, and rank 2 for argv[1] seconds.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  dprintf(1, "started\n");
  while (rank == 1) pause();
  if (MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)) dprintf(1, "saving %d\n", rank);
  for (int i = 0; i < 10 * (rank ? atoi(argv[1]) : 10); ++i) usleep(100000);
  dprintf(1, "saved %d\n", rank);
  MPI_Finalize();
}
