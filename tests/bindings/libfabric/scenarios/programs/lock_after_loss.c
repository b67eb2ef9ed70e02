// lock_after_loss ACCESSES: rank 1 dies, and rank 0 reads from it if ACCESSES is 1. Ranks 0 and 2 then lock rank 2's
// memory in turn.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, unused;
  long cell = 77, got;
  MPI_Win window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&cell, sizeof cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  for (int to = 0; to < 3; ++to) MPI_Win_lock(MPI_LOCK_SHARED, to, 0, window), MPI_Win_unlock(to, window);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) usleep(200000), raise(SIGKILL);
  sleep(1);
  if (rank == 0 && atoi(argv[1])) MPI_Get(&got, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window), MPI_Win_flush(1, window);
  if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  const int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window);
  if (!error) MPI_Win_unlock(2, window);
  dprintf(1, "RESULT rank %d's lock gave %d\n", rank, error);
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 2, 1, MPI_COMM_WORLD);
  if (rank == 2) fclose(fopen("done", "w"));
  while (access("done", F_OK)) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &unused, MPI_STATUS_IGNORE), usleep(1000);
  _exit(0);
}
