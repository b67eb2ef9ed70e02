// A rank calls MPI_Recv for a process that finalizes without sending: once before that exits, and once after. That one
// is spawned, since Open MPI's MPI_Finalize waits for the other ranks of its own world.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) return MPI_Barrier(other), sleep(1), MPI_Finalize();
  MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  MPI_Comm_set_errhandler(other, MPI_ERRORS_RETURN);
  int value, failed = 0, found = 0, canceled = 0;
  MPI_Request optional;
  MPI_Status status;
  MPI_Irecv(&value, 1, MPI_INT, 0, 8, other, &optional);
  MPI_Barrier(other);
  for (int i = 0; i < 2; ++i, sleep(1)) failed += MPI_Recv(&value, 1, MPI_INT, 0, 9, other, &status) != MPI_SUCCESS;
  failed += MPI_Iprobe(0, 9, other, &found, &status) != MPI_SUCCESS;
  MPI_Cancel(&optional);
  if (MPI_Wait(&optional, &status) == MPI_SUCCESS) MPI_Test_cancelled(&status, &canceled);
  printf("%d failed, %d canceled\n", failed, canceled);
  return MPI_Finalize();
}
