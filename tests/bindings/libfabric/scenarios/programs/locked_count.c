// Ranks 1 and 2 each add 1 to a word of rank 0, 300 times: they lock it exclusively, read, flush (argv[1]), write and
// unlock.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  int rank;
  long* word;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Alloc_mem(sizeof *word, MPI_INFO_NULL, &word);
  *word = 0;
  MPI_Win_create(word, sizeof *word, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  for (int round = 0; rank != 0 && round < 300; ++round) {
    long value;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
    if (strcmp(argv[1], "flush") == 0) MPI_Win_flush(0, window);
    if (strcmp(argv[1], "flush_local") == 0) MPI_Win_flush_local(0, window);
    if (strcmp(argv[1], "flush_local_all") == 0) MPI_Win_flush_local_all(window);
    ++value;
    MPI_Put(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, window);
    MPI_Win_unlock(0, window);
  }
  MPI_Win_free(&window);
  if (rank == 0) printf("%ld\n", *word);
  return MPI_Finalize();
}
