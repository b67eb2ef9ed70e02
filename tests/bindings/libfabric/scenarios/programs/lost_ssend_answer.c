// Rank 0 starts a synchronous send and is then paused for good. Rank 1 receives it, and goes on polling.
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

#include "pauses.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, value = 42, found, sender = getpid();
  MPI_Request request;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&sender, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Issend(&value, 1, MPI_INT, 1, 7, MPI_COMM_WORLD, &request);
    usleep(300000);
    raise(SIGSTOP);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  } else {
    await_stop_of(sender);
    MPI_Recv(&value, 1, MPI_INT, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < 1500; i++, usleep(10000))
      MPI_Iprobe(MPI_ANY_SOURCE, 8, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    MPI_Abort(MPI_COMM_WORLD, 3);
  }
  MPI_Finalize();
}
