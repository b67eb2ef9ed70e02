// argv: the case; whether to give MPI_MODE_NOCHECK.
//   later  Rank 0 puts one word under MPI_Win_lock_all. Afterwards rank 1 locks its own window exclusively.
//   long   Rank 0 puts 16 KiB under MPI_Win_lock.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kWords = 4096 };
static int memory[kWords], data[kWords] = {1};

int main(int argc, char** argv) {
  const int is_long = strcmp(argv[1], "long") == 0, mode = atoi(argv[2]) ? MPI_MODE_NOCHECK : 0;
  const int count = is_long ? kWords : 1;
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(memory, sizeof memory, sizeof *memory, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (rank == 0) {
    is_long ? MPI_Win_lock(MPI_LOCK_SHARED, 1, mode, window) : MPI_Win_lock_all(mode, window);
    MPI_Put(data, count, MPI_INT, 1, 0, count, MPI_INT, window);
    is_long ? MPI_Win_unlock(1, window) : MPI_Win_unlock_all(window);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window), printf("%d\n", memory[0]), MPI_Win_unlock(1, window);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
