// A safe MPI program: start all sends and all receives, in either order, and then wait for them all.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, count = atoi(argv[1]), receives_first = !strcmp(argv[2], "receives"), n = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double *out = calloc(count, sizeof *out), *in = calloc(count, sizeof *in);
  MPI_Request* requests = malloc(2 * count * sizeof *requests);
  for (int phase = 0; phase < 2; phase++) {
    for (int i = 0; i < count; i++) {
      if (phase == receives_first)
        MPI_Isend(&out[i], 1, MPI_DOUBLE, !rank, 1, MPI_COMM_WORLD, &requests[n++]);
      else
        MPI_Irecv(&in[i], 1, MPI_DOUBLE, !rank, 1, MPI_COMM_WORLD, &requests[n++]);
    }
  }
  MPI_Waitall(n, requests, MPI_STATUSES_IGNORE);
  if (rank == 0) puts("finished");
  MPI_Finalize();
}
