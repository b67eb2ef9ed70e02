// Shrinks an intercommunicator, or with an argument the world. Nothing fails.
#include <mpi.h>
#include <stdio.h>

#if OMPI_MAJOR_VERSION >= 5
#include <mpi-ext.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Comm half, both, shrunk;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank < 2, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 1, &both);
  MPIX_Comm_shrink(argc > 1 ? MPI_COMM_WORLD : both, &shrunk);
  dprintf(1, "shrunk\n");
  return MPI_Finalize();
}
#endif
