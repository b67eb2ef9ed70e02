// Rank 1 produces 20 numbered results, one a second. Rank 0 collects them from any source, and is paused for
// argv[2] seconds on the way, as by a debugger or an outage. argv[1]: "send" (1 KB each) or "bsend" (100 KB each).
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kSteps = 20, kMost = 25000 };

static void pause_myself(int seconds) {
  char command[80];
  sprintf(command, "(kill -STOP %d; sleep %d; kill -CONT %d) >/dev/null 2>&1 &", getpid(), seconds, getpid());
  if (system(command) != 0) exit(2);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  static int result[kMost];
  static char room[kSteps * (sizeof result + MPI_BSEND_OVERHEAD)];
  int rank, bsend = !strcmp(argv[1], "bsend"), count = bsend ? kMost : 250, size;
  void* detached;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(room, sizeof room);
  for (int step = 0; rank == 1 && step < kSteps; step++, sleep(1)) {
    result[0] = step;
    (bsend ? MPI_Bsend : MPI_Send)(result, count, MPI_INT, 0, 7, MPI_COMM_WORLD);
  }
  for (int step = 0; rank == 0 && step < kSteps; step = result[0] + 1) {
    MPI_Recv(result, count, MPI_INT, MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (result[0] != step)
      printf("GAP: the receive for result %d succeeded with result %d\n", step, result[0]), fflush(stdout);
    if (step == 1) pause_myself(atoi(argv[2]));
  }
  if (rank == 0) puts("rank 0 has the last result"), fflush(stdout);
  MPI_Buffer_detach(&detached, &size);
  MPI_Finalize();
}
