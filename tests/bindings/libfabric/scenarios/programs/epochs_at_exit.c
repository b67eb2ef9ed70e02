// Two ranks swap a number by each of their windows, and do so again as they clean up. With the argument "exit" that is
// in an exit handler which is older than MPI_Init, as is the destructor of a global object.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kWindows = 8, kBlocks = 50 };

static int rank, cells[kWindows];
static MPI_Win windows[kWindows];
static MPI_Group other;
static void* volatile blocks[kBlocks];

static void swap(int value) {
  for (int i = 0; i < kWindows; ++i) {
    MPI_Win_post(other, 0, windows[i]), MPI_Win_start(other, 0, windows[i]);
    MPI_Put(&value, 1, MPI_INT, !rank, 0, 1, MPI_INT, windows[i]);
  }
  for (int i = 0; i < kWindows; ++i) MPI_Win_complete(windows[i]), MPI_Win_wait(windows[i]);
}

static void clean_up(void) {
  for (int i = 0; i < kBlocks; ++i) blocks[i] = memset(malloc(8 * i + 8), 'A', 8 * i + 8);  // Reuses what was freed.
  swap(2);
  for (int i = 0; i < kWindows; ++i) MPI_Win_free(&windows[i]);
  MPI_Finalize();
  if (rank == 0) printf("got %d\n", cells[kWindows - 1]);
}

int main(int argc, char** argv) {
  const int at_exit = strcmp(argv[1], "exit") == 0;
  MPI_Group world;
  if (at_exit) atexit(clean_up);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_excl(world, 1, &rank, &other);
  for (int i = 0; i < kWindows; ++i)
    MPI_Win_create(&cells[i], sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &windows[i]);
  swap(1);
  if (!at_exit) clean_up();
}
