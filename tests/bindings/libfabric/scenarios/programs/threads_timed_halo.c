// Each of argv[1] threads swaps 5,000 spaced ints with its twin, by persistent requests, for argv[2] seconds.
// Two further threads only nap, as a timer's would. That makes the fault more frequent.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { kCount = 5000, kRoom = 16 * kCount };
static int twin;
static double seconds;

static void* nap(void* unused) {
  prctl(PR_SET_TIMERSLACK, 1);
  for (;;) usleep(20);
  return unused;
}

static void* swap(void* argument) {
  const int tag = (int)(long)argument;
  int out[kRoom] = {0}, in[kRoom] = {0}, count;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_commit(&spaced);
  MPI_Recv_init(in, kRoom, MPI_INT, twin, tag, MPI_COMM_WORLD, &requests[0]);
  MPI_Send_init(out, kCount, spaced, twin, tag, MPI_COMM_WORLD, &requests[1]);
  const double start = MPI_Wtime();
  for (int round = 0; !(in[1] || out[2]); ++round) {
    out[0] = round, out[2] = MPI_Wtime() - start > seconds;
    MPI_Startall(2, requests);
    MPI_Waitall(2, requests, statuses);
    MPI_Get_count(&statuses[0], MPI_INT, &count);
    if (count == kCount && in[0] == round) continue;
    printf("WRONG: in round %d, after %.1f s, %d ints came in place of %d\n", round, MPI_Wtime() - start, count,
           kCount);
    fflush(stdout);
    _exit(5);
  }
  return NULL;
}

int main(int argc, char** argv) {
  int provided, rank, size;
  pthread_t threads[16], napper;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  twin = size - 1 - rank, seconds = atof(argv[2]);
  for (int i = 0; i < (getenv("NO_NAPS") ? 0 : 2); ++i) pthread_create(&napper, NULL, nap, NULL);
  for (long i = 0; i < atoi(argv[1]); ++i) pthread_create(&threads[i], NULL, swap, (void*)i);
  for (long i = 0; i < atoi(argv[1]); ++i) pthread_join(threads[i], NULL);
  if (rank == 0) puts("right");
  return MPI_Finalize();
}
