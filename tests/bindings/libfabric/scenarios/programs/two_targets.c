// Rank 0 makes one call (argv[1]) to each of ranks 1 and 2, and then completes them one target at a time (argv[2]).
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static int is(const char* word, const char* name) { return strcmp(word, name) == 0; }

int main(int argc, char** argv) {
  static long memory, got[3], one = 1;
  int rank;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  memory = 100 + rank;
  MPI_Win_create(&memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  const int unlocks = is(argv[2], "unlock");
  const int assertions = argc > 3 ? MPI_MODE_NOCHECK : 0;
  if (!unlocks) MPI_Win_lock_all(assertions, window);
  for (int round = 0; rank == 0 && round < 3; ++round) {
    for (int to = 1; unlocks && to <= 2; ++to) MPI_Win_lock(MPI_LOCK_SHARED, to, assertions, window);
    for (int to = 1; to <= 2; ++to) {
      got[to] = 0;
      if (is(argv[1], "put")) MPI_Put(&one, 1, MPI_LONG, to, 0, 1, MPI_LONG, window);
      if (is(argv[1], "get")) MPI_Get(&got[to], 1, MPI_LONG, to, 0, 1, MPI_LONG, window);
      if (is(argv[1], "swap")) MPI_Compare_and_swap(&one, &one, &got[to], MPI_LONG, to, 0, window);
      if (is(argv[1], "accumulate"))
        MPI_Get_accumulate(&one, 1, MPI_LONG, &got[to], 1, MPI_LONG, to, 0, 1, MPI_LONG, MPI_NO_OP, window);
      if (is(argv[1], "fetch")) MPI_Fetch_and_op(&one, &got[to], MPI_LONG, to, 0, MPI_NO_OP, window);
    }
    for (int to = 1; to <= 2; ++to) {
      if (unlocks) MPI_Win_unlock(to, window);
      if (is(argv[2], "flush")) MPI_Win_flush(to, window);
      if (is(argv[2], "flush_local")) MPI_Win_flush_local(to, window);
      if (is(argv[2], "flush_local_all")) MPI_Win_flush_local_all(window);
      if (!is(argv[1], "put") && got[to] != 100 + to) printf("WRONG: %ld from rank %d\n", got[to], to);
    }
  }
  if (!unlocks) MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  if (rank == 0) puts("finished");
  return MPI_Finalize();
}
