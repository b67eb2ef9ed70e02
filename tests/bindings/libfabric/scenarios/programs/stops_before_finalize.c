// With an argument, rank 1 stops once nothing is pending with it.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(1);
  const int stops = rank == 1 && argc > 1;
  dprintf(1, stops ? "stops\n" : "finalizes\n");
  if (stops) raise(SIGSTOP);
  return MPI_Finalize();
}
