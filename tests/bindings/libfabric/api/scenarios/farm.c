// The MPI standard's manager-worker example: spawned workers send their results and finalize.
// The manager is busy for argv[1] seconds before it collects them.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other;
  MPI_Comm_get_parent(&other);
  int result = 42;
  if (other != MPI_COMM_NULL) {
    int sent = MPI_Send(&result, 1, MPI_INT, 0, 7, other);
    int finalized = MPI_Finalize();
    printf("worker: MPI_Send returned %d, MPI_Finalize %d\n", sent, finalized);
    return 0;
  }
  MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  sleep(atoi(argv[1]));
  MPI_Request receive;
  int arrived = 0;
  result = 0;
  MPI_Irecv(&result, 1, MPI_INT, MPI_ANY_SOURCE, 7, other, &receive);
  for (double end = MPI_Wtime() + 12; !arrived && MPI_Wtime() < end;) MPI_Test(&receive, &arrived, MPI_STATUS_IGNORE);
  if (arrived)
    printf("manager: got %d\n", result);
  else
    puts("manager: nothing came"), MPI_Cancel(&receive), MPI_Wait(&receive, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
