// All other ranks make synchronous sends to rank 0, which has never named them and takes each by a matched probe.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  enum { kRounds = 10 };
  int rank, size, level, sum = 0;
  MPI_Init_thread(&argc, &argv, argc > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int i = 0; rank != 0 && i < kRounds; ++i) MPI_Ssend(&rank, 1, MPI_INT, 0, i, MPI_COMM_WORLD);
  for (int i = 0; rank == 0 && i < kRounds * (size - 1); ++i) {
    int value = 0;
    MPI_Message message;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
    if (i % 2 == 0) MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
    if (i % 2 == 1) MPI_Imrecv(&value, 1, MPI_INT, &message, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    sum += value;
  }
  if (rank == 0) printf("sum %d\n", sum);
  return MPI_Finalize();
}
