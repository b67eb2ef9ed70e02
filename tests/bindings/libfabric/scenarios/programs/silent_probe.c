// Rank 0 waits for a message from rank 1, which is paused for 30 s.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pauses.h"

int main(int argc, char** argv) {
  int rank, value = 42;
  MPI_Message message;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    sleep(1), pause_self(30);
    MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    return MPI_Finalize();
  }
  alarm(20);
  const double start = MPI_Wtime();
  const int result = strcmp(argv[1], "probe") == 0 ? MPI_Probe(1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
                     : strcmp(argv[1], "mprobe") == 0
                         ? MPI_Mprobe(1, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE)
                         : MPI_Recv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  printf("%s ended with %d after %.1f s\n", argv[1], result, MPI_Wtime() - start);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
