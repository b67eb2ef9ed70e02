// Rank 0 scatters to ranks 2 and 3 over an intercommunicator. Nothing fails.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm half, both;
  int rank, values[] = {12, 13}, got = -1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 1, &both);
  const int root = rank == 0 ? MPI_ROOT : rank == 1 ? MPI_PROC_NULL : 0;
  const int error = MPI_Scatter(values, 1, MPI_INT, &got, 1, MPI_INT, root, both);
  dprintf(1, "%s on rank %d\n", !error && (rank < 2 || got == 10 + rank) ? "right" : "WRONG", rank);
  return MPI_Finalize();
}
