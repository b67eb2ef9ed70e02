// Rank 0 probes twice for rank 1, and computes in between. Meanwhile rank 1 is paused for argv[1] seconds.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "pauses.h"

static void pass_message(int rank) {
  int value = 0;
  if (rank == 0) {
    MPI_Probe(1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    sleep(2);
    MPI_Ssend(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
}

int main(int argc, char** argv) {
  const int pause = atoi(argv[1]);
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pass_message(rank);
  sleep(2);
  if (rank == 0) sleep(pause);
  if (rank == 1) pause_self(pause);
  sleep(2);
  pass_message(rank);
  return MPI_Finalize();
}
