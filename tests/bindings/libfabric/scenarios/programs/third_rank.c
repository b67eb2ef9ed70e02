// Rank 0 makes the one-sided calls that argv[1] names. They wait for rank 2, which computes and is then paused for 30
// s. Rank 1 is well. In "lock" and "lock_all" rank 2 holds the lock of rank 0, and in "unlock" that of rank 1.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pauses.h"

static char memory[1 << 20], data[1 << 20];
static const char* mode;
static MPI_Win window;

static int is(const char* name) { return strcmp(mode, name) == 0; }

static void put(int target, int bytes) { MPI_Put(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, window); }

static void hold_lock(int target) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window), put(target, 1), MPI_Win_flush(target, window);
}

static void call(MPI_Group others) {
  if (is("lock")) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  if (is("lock_all")) MPI_Win_lock_all(0, window);
  if (is("unlock")) MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window), MPI_Win_unlock(1, window);
  if (is("flush")) MPI_Win_lock_all(0, window), put(2, 1), put(1, 1), MPI_Win_flush(1, window);
  if (is("put")) MPI_Win_start(others, 0, window), put(1, sizeof data);
  if (is("get") || is("swap")) MPI_Win_lock_all(0, window), put(2, 1);
  if (is("get")) MPI_Get(data, 1, MPI_BYTE, 0, 0, 1, MPI_BYTE, window);
  if (is("swap")) MPI_Compare_and_swap(data, data + 8, data + 16, MPI_INT, 0, 0, window);
}

int main(int argc, char** argv) {
  const int origin = 0;
  int rank;
  MPI_Group world, origins, others;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &origin, &origins);
  MPI_Group_excl(world, 1, &origin, &others);
  MPI_Win_create(memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  mode = argv[1];
  if (rank == 2 && (is("lock") || is("lock_all") || is("unlock"))) hold_lock(is("unlock") ? 1 : 0);
  if (rank == 1 && is("put")) MPI_Win_post(origins, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) await_left_mpi(), sleep(1), alarm(22), call(others);
  if (rank == 1) MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 2) say_left_mpi(), sleep(3), pause_self(30);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
