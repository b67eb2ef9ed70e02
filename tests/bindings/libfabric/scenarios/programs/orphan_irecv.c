// A rank waits for a message from a process that finalizes and exits without sending it. That one is spawned, since
// Open MPI's MPI_Finalize waits for the other ranks of its own world.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm other;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) return MPI_Barrier(other), MPI_Finalize();
  MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  MPI_Comm_set_errhandler(other, MPI_ERRORS_RETURN);
  int value, ended = 0, error = 0;
  MPI_Request request;
  MPI_Irecv(&value, 1, MPI_INT, 0, 9, other, &request);
  MPI_Barrier(other);
  for (const double end = MPI_Wtime() + 14; !ended && !error && MPI_Wtime() < end; usleep(1000))
    error = MPI_Test(&request, &ended, MPI_STATUS_IGNORE);
  puts(error ? "the receive failed" : "after 14 s a receive from a rank that had exited was still pending");
  if (!error) MPI_Cancel(&request), MPI_Wait(&request, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
