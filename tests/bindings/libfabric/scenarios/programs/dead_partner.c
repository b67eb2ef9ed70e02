// exchange CALL SIGNAL: ranks 0 and 1 swap a number. Before a second swap, rank 1 raises the signal, unless that is 0.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  int rank, error, unused;
  MPI_Comm_rank(world, &rank);
  for (int turn = 0; turn < 2 && rank < 2; ++turn) {
    if (turn == 1 && rank == 1 && atoi(argv[2])) usleep(300000), raise(atoi(argv[2]));
    int own = 10 + rank, got = own, peer = 1 - rank;
    MPI_Request request = MPI_REQUEST_NULL;
    if (!strcmp(argv[1], "sendrecv"))
      error = MPI_Sendrecv(&own, 1, MPI_INT, peer, 0, &got, 1, MPI_INT, peer, 0, world, MPI_STATUS_IGNORE);
    if (!strcmp(argv[1], "isendrecv"))
      error = MPI_Isendrecv(&own, 1, MPI_INT, peer, 0, &got, 1, MPI_INT, peer, 0, world, &request);
    if (!strcmp(argv[1], "replace"))
      error = MPI_Sendrecv_replace(&got, 1, MPI_INT, peer, 0, peer, 0, world, MPI_STATUS_IGNORE);
    if (!strcmp(argv[1], "ireplace"))
      error = MPI_Isendrecv_replace(&got, 1, MPI_INT, peer, 0, peer, 0, world, &request);
    if (!error) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (turn == 1 && rank == 0)
      dprintf(1, "RESULT %s %s with %d\n", argv[1], error ? "failed" : "succeeded", got), fclose(fopen("done", "w"));
  }
  while (access("done", F_OK)) MPI_Iprobe(0, 1, world, &unused, MPI_STATUS_IGNORE), usleep(1000);
  _exit(0);
}
#endif
