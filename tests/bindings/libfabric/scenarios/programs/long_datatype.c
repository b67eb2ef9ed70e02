// Rank 0 puts into scattered places of rank 1, which waits in a barrier. argv: the thread level; the number of places.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kMost = 4000 };
static int memory[3 * kMost], ones[kMost], places[kMost];

int main(int argc, char** argv) {
  const int count = atoi(argv[2]);
  int rank, level, sum = 0;
  MPI_Datatype scattered;
  MPI_Win window;
  MPI_Init_thread(&argc, &argv, atoi(argv[1]), &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < count; ++i) ones[i] = 1, places[i] = 3 * i + rand() % 2;
  MPI_Type_indexed(count, ones, places, MPI_INT, &scattered), MPI_Type_commit(&scattered);
  MPI_Win_create(memory, sizeof memory, sizeof *memory, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (rank == 0) {
    usleep(100000);
    MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
    MPI_Put(ones, count, MPI_INT, 1, 0, 1, scattered, window);
    MPI_Win_unlock(1, window);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_free(&window);
  for (int i = 0; i < count; ++i) sum += memory[places[i]];
  if (rank == 1) puts(sum == count ? "right" : "wrong");
  return MPI_Finalize();
}
