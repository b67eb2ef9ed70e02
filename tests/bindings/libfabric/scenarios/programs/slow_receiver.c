// Rank 0 sends 80 MB in small messages, which rank 1 begins to receive after a second. argv[1]: "multiple" or "single".
// Only one thread calls MPI, as in most programs of mpi4py, which asks for MPI_THREAD_MULTIPLE all the same.
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

static long peak_mib(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024;
}

int main(int argc, char** argv) {
  static char block[16000];
  int level, rank;
  MPI_Init_thread(NULL, NULL, argv[1][0] == 'm' ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const long before = peak_mib();
  if (rank == 1) sleep(1);
  for (int i = 0; i < 5000; ++i) {
    if (rank == 0) MPI_Send(block, sizeof block, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
    if (rank == 1) MPI_Recv(block, sizeof block, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("%ld\n", peak_mib() - before);
  MPI_Finalize();
}
