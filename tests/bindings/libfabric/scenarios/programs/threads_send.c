// A safe program: it also finishes if every send waits for its receive (argv[2] = "ssend").
// One thread of rank 0 streams argv[1] messages of 1 KiB to rank 1. Another sends it one word.
// Rank 1 takes that word first, and the stream afterwards. With argv[2] = "swapped" it is the main thread that streams.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int count, synchronous;
static char block[1024];

static void* stream(void* unused) {
  for (int i = 0; i < count; ++i)
    (synchronous ? MPI_Ssend : MPI_Send)(block, sizeof block, MPI_CHAR, 1, 1, MPI_COMM_WORLD);
  return unused;
}

static void* send_word(void* word) {
  sleep(1);
  MPI_Send(word, 8, MPI_CHAR, 1, 2, MPI_COMM_WORLD);
  return NULL;
}

int main(int argc, char** argv) {
  int level, rank;
  char word[8] = {0};
  count = atoi(argv[1]);
  synchronous = argc > 2 && strcmp(argv[2], "ssend") == 0;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    pthread_t thread;
    const int is_swapped = argc > 2 && strcmp(argv[2], "swapped") == 0;
    pthread_create(&thread, NULL, is_swapped ? send_word : stream, word);
    (is_swapped ? stream : send_word)(word);
    pthread_join(thread, NULL);
  } else {
    MPI_Recv(word, sizeof word, MPI_CHAR, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < count; ++i) MPI_Recv(block, sizeof block, MPI_CHAR, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts("finished");
  }
  MPI_Finalize();
}
