// Takes steps until the file "go" exists, or the job has been requeued. On notice it exits with 75.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t has_notice;

static void take_notice(int number) { has_notice = number != 0; }

int main(void) {
  int rank = 0, reasons[2] = {0, 0};
  signal(SIGUSR1, take_notice);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 0; !reasons[0] && !reasons[1]; ++step) {
    reasons[0] = has_notice;
    reasons[1] = getenv("SLURM_RESTART_COUNT") != NULL || access("go", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, reasons, 2, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0 && step == 10) puts("step 10"), fflush(stdout);
    usleep(20000);
  }
  if (rank == 0 && !reasons[0]) puts("finished");
  MPI_Finalize();
  return reasons[0] ? 75 : 0;
}
