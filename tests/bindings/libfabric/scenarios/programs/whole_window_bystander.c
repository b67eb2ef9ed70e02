// Rank 7 is paused for argv[1] seconds, and then makes the folder argv[4]. Until then nobody needs it: rank 0 waits in
// the call argv[3] again and again for rank 1, which computes for argv[2] milliseconds each time.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pauses.h"

enum { kOrigin, kTarget, kSecondTarget, kBystander = 7 };

int main(int argc, char** argv) {
  const char *const call = argv[3], *const mark = argv[4];
  int rank, cell = 0, is_back = 0;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&cell, sizeof cell, sizeof cell, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Barrier(MPI_COMM_WORLD);
  sleep(2);  // So that nothing of the barrier is still pending.
  if (rank == kBystander) pause_self(atoi(argv[1])), mkdir(mark, 0700);
  while (rank == kOrigin && !is_back) {
    if (!strcmp(call, "unlock_all")) {
      MPI_Win_lock_all(0, window);
      MPI_Put(&rank, 1, MPI_INT, kTarget, 0, 1, MPI_INT, window);
      MPI_Win_unlock_all(window);
    } else {
      MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, window);
      if (!strcmp(call, "lock")) MPI_Win_lock(MPI_LOCK_SHARED, kSecondTarget, 0, window);
      MPI_Put(&rank, 1, MPI_INT, kTarget, 0, 1, MPI_INT, window);
      if (!strcmp(call, "flush_all")) MPI_Win_flush_all(window);
      if (!strcmp(call, "lock")) MPI_Win_unlock(kSecondTarget, window);
      MPI_Win_unlock(kTarget, window);
    }
    is_back = access(mark, F_OK) == 0;
    MPI_Send(&is_back, 1, MPI_INT, kTarget, 0, MPI_COMM_WORLD);
  }
  while (rank == kTarget && !is_back) {
    if (access(mark, F_OK) != 0) usleep(1000 * atoi(argv[2]));
    MPI_Recv(&is_back, 1, MPI_INT, kOrigin, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  for (int any; access(mark, F_OK) != 0; usleep(100000))
    if (rank == kSecondTarget) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &any, MPI_STATUS_IGNORE);
  MPI_Win_free(&window);
  if (rank == kOrigin) puts("finished");
  return MPI_Finalize();
}
