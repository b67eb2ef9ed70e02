// killed_in_gather RANK: that rank is killed while the others gather from ranks 2 and 3 over an intercommunicator.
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
  MPI_Comm half, comm;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);

  int rank, all[] = {-1, -1, -1, -1};
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 1, &comm);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == atoi(argv[1])) usleep(300000), raise(SIGKILL);
  int ok = MPI_Gather(&rank, 1, MPI_INT, all, 1, MPI_INT,
                      rank == 0   ? MPI_ROOT
                      : rank == 1 ? MPI_PROC_NULL
                                  : 0,
                      comm) == MPI_SUCCESS;
  const int right = rank != 0 || (all[0] == 2 && all[1] == 3);
  dprintf(1, "%s on rank %d: %d %d %d %d\n",
          !ok     ? "error"
          : right ? "right"
                  : "WRONG",
          rank, all[0], all[1], all[2], all[3]);
#if OMPI_MAJOR_VERSION >= 5
  if (!ok) usleep(100000), MPIX_Comm_revoke(comm);
  MPIX_Comm_agree(MPI_COMM_WORLD, &ok);
#endif
  MPI_Finalize();
}
