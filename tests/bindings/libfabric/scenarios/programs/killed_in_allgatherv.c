// killed_in_allgatherv RANK: that rank is killed while the others are in MPI_Allgatherv.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#if OMPI_MAJOR_VERSION >= 5
#include <mpi-ext.h>
#endif

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm comm;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  int rank, all[] = {-1, -1, -1, -1}, counts[] = {1, 1, 1, 1}, starts[] = {0, 1, 2, 3};
  MPI_Comm_rank(comm, &rank);
  MPI_Barrier(comm);
  if (rank == atoi(argv[1])) usleep(300000), raise(SIGKILL);
  int ok = MPI_Allgatherv(&rank, 1, MPI_INT, all, counts, starts, MPI_INT, comm) == MPI_SUCCESS;
  const int right = all[0] == 0 && all[1] == 1 && all[2] == 2 && all[3] == 3;
  dprintf(1, "%s on rank %d: %d %d %d %d\n",
          !ok     ? "error"
          : right ? "right"
                  : "WRONG",
          rank, all[0], all[1], all[2], all[3]);
#if OMPI_MAJOR_VERSION >= 5
  if (!ok) MPIX_Comm_revoke(comm);
  MPIX_Comm_agree(comm, &ok);
#endif
  MPI_Finalize();
}
