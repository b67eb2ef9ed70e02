// Rank 1 falls silent, and rank 0 then makes the call that argv[1] names. It must end within 10 s.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void report(int number) {
  (void)!write(1, "STILL WAITING\n", 14);
  _exit(number);
}

int main(int argc, char** argv) {
  static char memory[64], byte;
  int rank;
  MPI_Group world, other;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_excl(world, 1, &rank, &other);
  MPI_Win_create(memory, sizeof memory, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  if (rank == 1 && !strcmp(argv[1], "held")) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  if (rank == 1 && !strcmp(argv[1], "held"))
    MPI_Put(&byte, 1, MPI_BYTE, 0, 0, 1, MPI_BYTE, window), MPI_Win_flush(0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) usleep(300000), raise(SIGSTOP), sleep(100);
  sleep(1);
  signal(SIGALRM, report);
  alarm(25);
  if (!strcmp(argv[1], "wait")) {
    MPI_Win_post(other, 0, window), MPI_Win_wait(window);
  } else if (!strcmp(argv[1], "start")) {
    MPI_Win_start(other, 0, window), MPI_Put(&byte, 1, MPI_BYTE, 1, 0, 1, MPI_BYTE, window), MPI_Win_complete(window);
  } else {
    const int target = strcmp(argv[1], "held") != 0;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window);
    MPI_Put(&byte, 1, MPI_BYTE, target, 0, 1, MPI_BYTE, window), MPI_Win_unlock(target, window);
  }
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
