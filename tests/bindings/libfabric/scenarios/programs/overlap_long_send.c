// Two safe programs, in which rank 0 is in a blocking MPI_Send of argv[2] bytes while rank 1 needs its progress.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char message[1 << 20];
  const int bytes = atoi(argv[2]), one_sided = strcmp(argv[1], "get") == 0;
  int rank, cell = 42, got = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (one_sided) MPI_Win_create(&cell, sizeof cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0) usleep(200000);
  if (!one_sided) MPI_Iallreduce(&cell, &got, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &request);
  if (rank == 0) MPI_Send(message, bytes, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
  if (rank == 1 && one_sided) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Get(&got, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Recv(message, bytes, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), printf("got %d\n", got);
  if (one_sided) MPI_Win_free(&window);
  return MPI_Finalize();
}
