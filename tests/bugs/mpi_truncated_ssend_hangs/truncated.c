// Rank 1 has room for argv[1] bytes of the 8 that rank 0 gives to MPI_Ssend. Errors are returned.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  char message[8] = {0};
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) printf("the send gave %d\n", MPI_Ssend(message, sizeof message, MPI_CHAR, 1, 0, MPI_COMM_WORLD));
  if (rank == 1) MPI_Recv(message, atoi(argv[1]), MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
