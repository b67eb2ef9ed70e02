// Rank 0 holds its own window's exclusive lock for a second, and only then stores 2. Rank 1 must not read the 1 before.
// argv: `flush_local`, `flush_local_all`, or `fence` for MPI_Win_lock_all after one.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  const int fences = strcmp(argv[1], "fence") == 0;
  long memory = 1, got = 0, never = -1;
  int rank, unused;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (fences) MPI_Win_fence(0, window);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    for (const double start = MPI_Wtime(); MPI_Wtime() < start + 1;)
      MPI_Iprobe(1, 0, MPI_COMM_WORLD, &unused, MPI_STATUS_IGNORE);
    memory = 2;
    MPI_Win_unlock(0, window);
  } else if (fences) {
    MPI_Win_lock_all(0, window);
    MPI_Compare_and_swap(&never, &never, &got, MPI_LONG, 0, 0, window);
    MPI_Win_unlock_all(window);
  } else {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Get(&got, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
    strcmp(argv[1], "flush_local") == 0 ? MPI_Win_flush_local(0, window) : MPI_Win_flush_local_all(window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_free(&window);
  if (rank == 1) printf("%ld\n", got);
  return MPI_Finalize();
}
