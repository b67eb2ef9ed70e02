// Two threads of each rank broadcast for SECONDS, each in a communicator of its own.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

static int rank;
static double end;

static void* broadcast(void* group) {
  for (int round = 0, goes_on = 1; goes_on; ++round) {
    int message[16] = {rank == 0 ? round : -1, MPI_Wtime() < end};
    MPI_Bcast(message, 16, MPI_INT, 0, *(MPI_Comm*)group);
    if (message[0] != round) MPI_Abort(MPI_COMM_WORLD, 3);
    goes_on = message[1];
  }
  return NULL;
}

int main(void) {
  int level;
  MPI_Comm groups[2];
  pthread_t threads[2];
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int i = 0; i < 2; ++i) MPI_Comm_dup(MPI_COMM_WORLD, &groups[i]);
  end = MPI_Wtime() + SECONDS;
  for (int i = 0; i < 2; ++i) pthread_create(&threads[i], NULL, broadcast, &groups[i]);
  for (int i = 0; i < 2; ++i) pthread_join(threads[i], NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("finished");
  MPI_Finalize();
}
