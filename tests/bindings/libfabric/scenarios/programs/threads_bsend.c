// Each thread exchanges numbered messages with its twin on the other rank.
// argv: "bsend", "free" (MPI_Isend and MPI_Request_free) or "send"; the threads; the seconds.
// A further thread for each core only naps, as a timer's or a monitor's would. That makes the fault more frequent.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

static int rank;
static char mode;
static double end;

static void* nap(void* unused) {
  prctl(PR_SET_TIMERSLACK, 1);
  for (;;) usleep(20);
  return unused;
}

static void* exchange(void* number) {
  const int tag = (int)(long)number;
  long(*ring)[2] = calloc(4, sizeof *ring);  // The twin's answers show that a slot's last message has arrived.
  for (long i = 0;; ++i) {
    long *out = ring[i % 4], in[2];
    out[0] = i * 16 + tag, out[1] = MPI_Wtime() > end;
    MPI_Request receive, send;
    MPI_Irecv(in, 2, MPI_LONG, 1 - rank, tag, MPI_COMM_WORLD, &receive);
    if (mode == 'f') {
      MPI_Isend(out, 2, MPI_LONG, 1 - rank, tag, MPI_COMM_WORLD, &send);
      MPI_Request_free(&send);
    } else {
      (mode == 'b' ? MPI_Bsend : MPI_Send)(out, 2, MPI_LONG, 1 - rank, tag, MPI_COMM_WORLD);
    }
    MPI_Wait(&receive, MPI_STATUS_IGNORE);
    if (in[0] != out[0]) printf("WRONG: %ld for %ld\n", in[0], out[0]), MPI_Abort(MPI_COMM_WORLD, 3);
    if (in[1] || out[1]) return NULL;
  }
}

int main(int argc, char** argv) {
  int level, count = atoi(argv[2]);
  pthread_t threads[16], napper;
  mode = argv[1][0];
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(malloc(1 << 20), 1 << 20);
  end = MPI_Wtime() + atof(argv[3]);
  for (int i = 0; i < 2; ++i) pthread_create(&napper, NULL, nap, NULL);
  for (long i = 0; i < count; ++i) pthread_create(&threads[i], NULL, exchange, (void*)i);
  for (int i = 0; i < count; ++i) pthread_join(threads[i], NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("right");
  MPI_Finalize();
}
