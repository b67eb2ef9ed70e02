// sums STEPS shrink|abort: repeats an MPI_Allreduce and checks each one that succeeds. The last step waits for the file
// "struck", so that no fault comes too late.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#if OMPI_MAJOR_VERSION >= 5
#include <mpi-ext.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Comm comm;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  int rank, size;
  for (int step = 1; step <= atoi(argv[1]);) {
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    if (rank == 0 && step == 10) puts("started");
    usleep(2000);
    while (step == atoi(argv[1]) && access("struck", F_OK) != 0) usleep(2000);
    long own = step, sum = -1;
    int ok = MPI_Allreduce(&own, &sum, 1, MPI_LONG, MPI_SUM, comm) == MPI_SUCCESS;
    if (ok && sum != own * size)
      printf("WRONG: MPI_SUCCESS on rank %d with the sum %ld, not %ld\n", rank, sum, own * size);
    if (!ok) MPIX_Comm_revoke(comm);
    if (MPIX_Comm_agree(comm, &ok) == MPI_SUCCESS && ok) {
      ++step;
    } else if (strcmp(argv[2], "abort") == 0) {
      puts("aborting");
      MPI_Abort(MPI_COMM_WORLD, 5);
    } else {
      MPIX_Comm_shrink(comm, &comm);
    }
  }
  if (rank == 0) printf("finished with %d ranks\n", size);
  MPI_Finalize();
}
#endif
