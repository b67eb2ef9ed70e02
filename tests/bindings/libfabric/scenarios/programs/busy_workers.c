// busy_workers RANK...: rank 0 receives from each of these, which send nothing, and says when all receives have failed.
// The other ranks never call MPI again.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, failures = 0;
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("started");
  if (rank == 0) {
    while (access("cut", F_OK) != 0) usleep(10000);
    for (int i = 1; i < argc; ++i)
      failures += MPI_Recv(NULL, 0, MPI_INT, atoi(argv[i]), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS;
    printf("%d failed\n", failures);
  }
  pause();
}
