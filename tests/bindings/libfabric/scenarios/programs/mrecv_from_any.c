// Receives a column after a matched probe from any rank. With an argument, the probe names its sender.
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  int rank, size, a[6] = {0, 1, 2, 3, 4, 5}, b[12];
  MPI_Comm group;
  MPI_Datatype column;
  MPI_Request request;
  MPI_Message message;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &group);
  MPI_Comm_rank(group, &rank);
  MPI_Comm_size(group, &size);
  MPI_Type_vector(6, 1, 2, MPI_INT, &column);
  MPI_Type_commit(&column);
  for (int round = 0; round < 5; ++round) {
    MPI_Isend(a, 6, MPI_INT, (rank + 1) % size, 0, group, &request);
    MPI_Mprobe(argc > 1 ? (rank + size - 1) % size : MPI_ANY_SOURCE, MPI_ANY_TAG, group, &message, MPI_STATUS_IGNORE);
    MPI_Mrecv(b, 1, column, &message, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(group);
  }
  if (rank == 0) puts(b[10] == 5 ? "RIGHT" : "WRONG");
  MPI_Finalize();
}
