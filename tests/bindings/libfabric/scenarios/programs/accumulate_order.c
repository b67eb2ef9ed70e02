// MPI applies one rank's atomic calls on one place in their order. argv: the case; the number of calls.
//   tickets  Rank 0 draws tickets from rank 1's counter, and then flushes.
//   last     Rank 0 fetches once, stores 1, 2, 3 and so on, and flushes. The last value must stay.
//   places   Rank 0 reads so many different places, and flushes.
//   pair     Rank 0 stores two values, with MPI_Win_flush_local between, while rank 2 draws tickets elsewhere.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kMost = 1 << 17 };
static long memory[kMost], got[kMost], values[kMost], one = 1;
static int wrong;
static MPI_Win window;

static void expect(long value, long wanted) {
  if (value != wanted && wrong++ < 2) printf("%ld in place of %ld; ", value, wanted);
}
static void fetch(long* result, int at, MPI_Op op) { MPI_Fetch_and_op(&one, result, MPI_LONG, 1, at, op, window); }
static void store(int i) { MPI_Accumulate(&values[i], 1, MPI_LONG, 1, 0, 1, MPI_LONG, MPI_REPLACE, window); }
static void expect_stored(long wanted) {
  MPI_Win_flush(1, window), fetch(got, 0, MPI_NO_OP), MPI_Win_flush(1, window);
  expect(got[0], wanted);
}

int main(int argc, char** argv) {
  const char mode = strcmp(argv[1], "pair") == 0 ? '2' : argv[1][0];
  const int count = atoi(argv[2]);
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < kMost; ++i) memory[i] = values[i] = i;
  MPI_Win_create(memory, sizeof memory, sizeof *memory, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  if (rank == 0 && (mode == 't' || mode == 'p')) {
    for (int i = 0; i < count; ++i) mode == 't' ? fetch(&got[i], 0, MPI_SUM) : fetch(&got[i], i, MPI_NO_OP);
    MPI_Win_flush(1, window);
    for (int i = 0; i < count; ++i) expect(got[i], i);
  } else if (rank == 0 && mode == 'l') {
    fetch(got, 0, MPI_NO_OP);
    for (int i = 1; i <= count; ++i) store(i);
    expect_stored(count);
  } else if (rank != 1 && mode == '2') {
    for (int i = 1; i < count; i += 2) {
      if (rank == 0) store(i), MPI_Win_flush_local(1, window), store(i + 1), expect_stored(i + 1);
      if (rank != 0) fetch(got, 1, MPI_SUM), MPI_Win_flush(1, window);
    }
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  if (rank == 0) printf("%d wrong\n", wrong);
  return MPI_Finalize();
}
