// Rank 0 cancels a long send. It must arrive if and only if that was too late.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  static char message[100000];
  int rank, is_canceled;
  MPI_Request request;
  MPI_Status status;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    message[0] = 1;
    MPI_Isend(message, sizeof message, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &is_canceled);
  } else {
    MPI_Irecv(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD, &request);
  }
  MPI_Bcast(&is_canceled, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    if (is_canceled) MPI_Cancel(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    dprintf(1, "%s\n", message[0] == !is_canceled ? "right" : "WRONG");
  }
  return MPI_Finalize();
}
