// In each round two threads of rank 0 call MPI_Ssend. Rank 1 receives one message, and says whose it was. It receives
// the other only when it is told to. So the thread that returns meanwhile must be that one. argv: "same" or "own" tags;
// the seconds.
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_long round_, returned[2];
static int has_own_tags;
static MPI_Comm control;

static void* sender(void* number) {
  int id = (int)(long)number;
  for (long round = 1;; ++round) {
    while (round_ != round && round_ >= 0) continue;
    if (round_ < 0) return NULL;
    MPI_Ssend(&id, 1, MPI_INT, 1, has_own_tags ? id : 0, MPI_COMM_WORLD);
    returned[id] = round;
  }
}

int main(int argc, char** argv) {
  int level, rank, id, goes_on = 1;
  long rounds = 0, wrong = 0;
  pthread_t threads[2];
  has_own_tags = argv[1][0] == 'o';
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &control);
  const double end = MPI_Wtime() + atof(argv[2]);
  for (long i = 0; i < 2 && rank == 0; ++i) pthread_create(&threads[i], NULL, sender, (void*)i);
  while (goes_on) {
    if (rank == 1) {
      MPI_Recv(&id, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      MPI_Send(&id, 1, MPI_INT, 0, 0, control);
      MPI_Recv(&goes_on, 1, MPI_INT, 0, 0, control, MPI_STATUS_IGNORE);
      MPI_Recv(&id, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      continue;
    }
    round_ = ++rounds;
    MPI_Recv(&id, 1, MPI_INT, 1, 0, control, MPI_STATUS_IGNORE);
    while (returned[0] != rounds && returned[1] != rounds) sched_yield();
    wrong += returned[1 - id] == rounds;
    goes_on = MPI_Wtime() < end;
    MPI_Send(&goes_on, 1, MPI_INT, 1, 0, control);
    while (returned[0] != rounds || returned[1] != rounds) sched_yield();
  }
  round_ = -1;
  for (int i = 0; i < 2 && rank == 0; ++i) pthread_join(threads[i], NULL);
  if (rank == 0) printf("%ld of %ld synchronous sends returned before their receive was posted\n", wrong, 2 * rounds);
  MPI_Finalize();
}
