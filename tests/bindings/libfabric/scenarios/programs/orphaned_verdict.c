// Rank 0 finds rank 2 failed, and crashes. Rank 1 computes until then, and must still learn of that failure, though it
// can hear rank 2. That one never calls MPI again.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(10000);
}

static void await_failure(int rank, int other) {
  if (MPI_Recv(NULL, 0, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS)
    printf("rank %d has lost rank %d\n", rank, other);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("started");
  if (rank == 0) {
    await_file("cut");
    await_failure(0, 2);
    sleep(1);
    raise(SIGKILL);
  }
  if (rank == 1) {
    await_file("crashed");
    await_failure(1, 2);
  }
  pause();
}
