// Rank 0 polls a persistent receive, or duplicates the world, while rank 1 is paused for argv[2] seconds.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pauses.h"

int main(int argc, char** argv) {
  int rank, value = 42, got = -1, done = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) sleep(1), pause_self(atoi(argv[2]));
  if (strcmp(argv[1], "dup") == 0) {
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    if (rank == 0) puts("right dup");
  } else if (rank == 1) {
    MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Request request;
    MPI_Recv_init(&got, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    MPI_Start(&request);
    while (!done) MPI_Testall(1, &request, &done, MPI_STATUSES_IGNORE);
    printf("%s testall: value %d\n", got == 42 ? "right" : "WRONG", got);
  }
  return MPI_Finalize();
}
