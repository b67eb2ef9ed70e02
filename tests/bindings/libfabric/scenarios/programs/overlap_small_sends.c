// A safe program: rank 0 makes argv[1] sends of 8 KiB amid a reduction, which rank 1 awaits before it receives them.
// With a second argument, MPI is asked for threads.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char message[8192];
  const int sends = atoi(argv[1]);
  int rank, provided, cell = 42, got = 0;
  MPI_Request request;
  MPI_Init_thread(&argc, &argv, argc > 2 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) usleep(200000);
  MPI_Iallreduce(&cell, &got, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &request);
  for (int i = 0; rank == 0 && i < sends; ++i) MPI_Send(message, sizeof message, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int i = 0; rank == 1 && i < sends; ++i)
    MPI_Recv(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) printf("got %d\n", got);
  return MPI_Finalize();
}
