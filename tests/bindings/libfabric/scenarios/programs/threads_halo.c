// Each of argv[1] threads swaps 64 ints with its twin on the other rank, by persistent requests, for 2 s.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kCount = 64, kRoom = 16 * kCount };
static int rank;

// Open MPI calls this between completing a send that has gaps and making it ready to start again. A busy machine holds
// a thread up there once in some 100,000 rounds.
int opal_convertor_set_position_nocheck(void* convertor, size_t* position) {
  usleep(200);
  return ((int (*)(void*, size_t*))dlsym(RTLD_NEXT, __func__))(convertor, position);
}

static void* swap(void* argument) {
  const int tag = (int)(long)argument;
  int out[kRoom] = {0}, in[kRoom], count;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  MPI_Recv_init(in, kRoom, MPI_INT, !rank, tag, MPI_COMM_WORLD, &requests[0]);
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_commit(&spaced);
  MPI_Send_init(out, kCount, spaced, !rank, tag, MPI_COMM_WORLD, &requests[1]);
  const double start = MPI_Wtime();
  for (int round = 0; round == 0 || !(in[1] || out[2]); ++round) {
    out[0] = round, out[2] = MPI_Wtime() - start > 2;
    MPI_Startall(2, requests);
    MPI_Waitall(2, requests, statuses);
    MPI_Get_count(&statuses[0], MPI_INT, &count);
    if (count == kCount && in[0] == round) continue;
    printf("WRONG: in round %d, after %.1f s, %d ints of round %d came in place of %d\n", round, MPI_Wtime() - start,
           count, in[0], kCount);
    fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 5);
  }
  return NULL;
}

int main(int argc, char** argv) {
  int provided;
  pthread_t threads[16];
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (long i = 0; i < atoi(argv[1]); ++i) pthread_create(&threads[i], NULL, swap, (void*)i);
  for (long i = 0; i < atoi(argv[1]); ++i) pthread_join(threads[i], NULL);
  return MPI_Finalize();
}
