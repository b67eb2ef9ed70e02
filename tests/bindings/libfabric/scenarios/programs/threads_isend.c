// Each thread exchanges numbered messages with its twin, by MPI_Irecv, MPI_Isend and MPI_Test. argv: the threads; the
// seconds. With one rank, a thread is its own twin. Two further threads only nap, as a timer's would. That makes the
// fault more frequent. LONGS is the length of a message.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { kBurst = 16 };
static int rank, size;
static double end;

static void* nap(void* unused) {
  prctl(PR_SET_TIMERSLACK, 1);
  for (;;) usleep(20);
  return unused;
}

static void test_until_done(MPI_Request* request) {
  for (int done = 0; !done;) MPI_Test(request, &done, MPI_STATUS_IGNORE);
}

static void* exchange(void* number) {
  const int tag = (int)(long)number, twin = size - 1 - rank;
  for (long first = 0;; first += kBurst) {
    long out[kBurst][LONGS], in[kBurst][LONGS];
    MPI_Request receives[kBurst], sends[kBurst];
    const int is_last = MPI_Wtime() > end;
    for (int i = 0; i < kBurst; ++i) {
      out[i][0] = tag, out[i][1] = first + i, out[i][2] = is_last;
      MPI_Irecv(in[i], LONGS, MPI_LONG, twin, tag, MPI_COMM_WORLD, &receives[i]);
      MPI_Isend(out[i], LONGS, MPI_LONG, twin, tag, MPI_COMM_WORLD, &sends[i]);
    }
    for (int i = 0; i < kBurst; ++i) test_until_done(&sends[i]);
    for (int i = 0; i < kBurst; ++i) {
      test_until_done(&receives[i]);
      if (in[i][0] == tag && in[i][1] == first + i) continue;
      printf("WRONG: thread %d's message %ld has the data of thread %ld's message %ld\n", tag, first + i, in[i][0],
             in[i][1]);
      fflush(stdout);
      _exit(3);
    }
    if (is_last || in[0][2]) return NULL;
  }
}

int main(int argc, char** argv) {
  int level, count = atoi(argv[1]);
  pthread_t threads[16], napper;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  end = MPI_Wtime() + atof(argv[2]);
  for (int i = 0; i < (getenv("NO_NAPS") ? 0 : 2); ++i) pthread_create(&napper, NULL, nap, NULL);
  for (long i = 0; i < count; ++i) pthread_create(&threads[i], NULL, exchange, (void*)i);
  for (int i = 0; i < count; ++i) pthread_join(threads[i], NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("right");
  MPI_Finalize();
}
