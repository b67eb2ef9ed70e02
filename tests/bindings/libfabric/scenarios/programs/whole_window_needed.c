// Rank 2 is paused while rank 0 waits in the one-sided calls that argv[1] names. Most of them need rank 2, which has
// not answered, or holds the lock of rank 1. In "answered" and "released" they needed it only before its pause.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pauses.h"

static char memory[1 << 20], data[1 << 20];
static const char *mode, *mark;
static MPI_Win window;

static int has(const char* word) { return strstr(mode, word) != NULL; }

/// Rank 2 makes the folder argv[2] when it is back. Until then the others keep out of MPI.
static void sit_out_pause(int rank) {
  if (rank == 2) pause_self(15), mkdir(mark, 0700);
  while (access(mark, F_OK) != 0) usleep(100000);
}

static void put(int target, int bytes) { MPI_Put(data, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, window); }
static void tell(int rank) { MPI_Send(NULL, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD); }

static void hear(int rank) {
  MPI_Request request;
  MPI_Irecv(NULL, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void wait_for_rank_2(void) {
  if (has("second_lock")) MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window), MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  if (has("held")) put(1, 1);
  if (has("get")) MPI_Get(data, 1, MPI_BYTE, 2, 0, 1, MPI_BYTE, window);
  if (has("put")) put(2, sizeof data);
  if (has("flush_all")) MPI_Win_flush_all(window);
  if (has("local")) MPI_Win_flush_local_all(window);
  if (has("unlock_all")) MPI_Win_unlock_all(window);
}

/// Rank 2 answers the flush after a second. Rank 1 does so only after the pause.
static void answer(int rank) {
  if (rank == 1) say_left_mpi();
  if (rank != 1) await_left_mpi();
  if (rank == 0) MPI_Win_flush_all(window), MPI_Win_unlock_all(window);
  if (rank == 0) tell(1);
  if (rank == 1) sit_out_pause(rank), hear(0);
  if (rank == 2) {
    sleep(1);
    for (int any, polls = 0; polls < 2000; ++polls)
      usleep(1000), MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &any, MPI_STATUS_IGNORE);
    sit_out_pause(rank);
  }
}

static void release(int rank) {
  if (rank == 0) put(1, 1), MPI_Win_unlock_all(window), tell(1);
  if (rank == 1) hear(0);
  if (rank == 2) sleep(1), MPI_Win_unlock(1, window), sleep(2);
  sit_out_pause(rank);
}

int main(int argc, char** argv) {
  int rank, level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  mode = argv[1], mark = argv[2];
  if (rank == 2 && (has("held") || has("released")))
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window), MPI_Win_flush(1, window);
  if (rank == 0 && !has("second_lock")) MPI_Win_lock_all(0, window);
  if (rank == 0 && has("granted")) put(2, 1), MPI_Win_flush(2, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (has("answered") || has("released")) {
    has("answered") ? answer(rank) : release(rank);
    MPI_Win_free(&window);
    if (rank == 0) puts("finished");
    return MPI_Finalize();
  }
  if (rank == 0) await_left_mpi(), sleep(1), alarm(22), wait_for_rank_2();
  if (rank == 1) hear(0);
  if (rank == 2) say_left_mpi(), sleep(3), pause_self(30);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
