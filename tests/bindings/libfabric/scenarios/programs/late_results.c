// late_results SECONDS: writes its results for so long after MPI_Finalize.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  dprintf(1, "finished\n");
  sleep(atoi(argv[1]));
  dprintf(1, "saved\n");
}
