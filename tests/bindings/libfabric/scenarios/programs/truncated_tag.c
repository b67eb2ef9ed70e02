// Rank 1 receives two long messages of any tag into too small a buffer.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, values[8] = {0};
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int tag = 7; tag <= 8; ++tag) {
    MPI_Status status;
    if (rank == 0) MPI_Send(values, 8, MPI_INT, 1, tag, MPI_COMM_WORLD);
    if (rank == 1 && MPI_Recv(values, 8 - tag, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status) == MPI_ERR_TRUNCATE)
      printf("tag %d;", status.MPI_TAG);
  }
  MPI_Finalize();
}
