// Rank 0 makes the one-sided calls that argv[1] names, while rank 1 computes. Then rank 1 is paused for 30 s.
// In "right", rank 0 waits out each of them and a short pause, and the long pause comes when it waits for nothing.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pauses.h"

static char memory[1 << 20], data[1 << 20];
static const char* mode;
static MPI_Win window;
static MPI_Group other;

static int is(const char* name) { return strcmp(mode, name) == 0; }

static void put(int bytes) { MPI_Put(data, bytes, MPI_BYTE, 1, 0, bytes, MPI_BYTE, window); }

static void call(void) {
  MPI_Request request;
  if (is("wait")) {
    MPI_Win_post(other, 0, window), MPI_Win_wait(window);
  } else if (is("complete")) {
    MPI_Win_start(other, 0, window), put(1), MPI_Win_complete(window);
  } else if (is("unlock_all")) {
    MPI_Win_lock_all(0, window), put(1), MPI_Win_unlock_all(window);
  } else {
    MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
    if (is("lock")) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window), MPI_Win_unlock(0, window);
    if (is("accumulate")) MPI_Accumulate(data, 1 << 16, MPI_INT, 1, 0, 1 << 16, MPI_INT, MPI_SUM, window);
    if (is("rget")) MPI_Rget(data, 1, MPI_BYTE, 1, 0, 1, MPI_BYTE, window, &request), MPI_Wait(&request, NULL);
    put(is("put") ? sizeof data : 1);
    if (is("flush_local")) MPI_Win_flush_local(1, window);
    MPI_Win_unlock(1, window);
  }
}

static void answer(void) {
  if (is("wait")) MPI_Win_start(other, 0, window), MPI_Win_complete(window);
  if (is("complete")) MPI_Win_post(other, 0, window), MPI_Win_wait(window);
}

int main(int argc, char** argv) {
  static const char* const modes[] = {"wait", "complete", "unlock_all",  "lock",  "accumulate",
                                      "rget", "put",      "flush_local", "unlock"};
  int rank;
  MPI_Group world;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_excl(world, 1, &rank, &other);
  MPI_Win_create(memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  mode = argv[1];
  if (!is("right")) {
    if (rank == 1) say_left_mpi(), sleep(3), pause_self(30);
    if (rank == 0) await_left_mpi(), sleep(1), alarm(22), call();
    return MPI_Abort(MPI_COMM_WORLD, 3);
  }
  for (size_t i = 0; i < sizeof modes / sizeof *modes; ++i) {
    mode = modes[i];
    if (rank == 0) usleep(100000), call();
    if (rank == 1) i == 0 ? pause_self(3) : (void)usleep(700000), answer();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  sleep(2);
  rank == 1 ? pause_self(13) : (void)sleep(13);
  sleep(2);
  MPI_Win_free(&window);
  if (rank == 0) puts("finished");
  return MPI_Finalize();
}
