// MPI_Alltoall of many sizes and datatypes, in communicators whose ranks lie unevenly on the machines.
//   (no argument)  checks all of those, in two threads at once
//   repeated       makes 500 calls of 8 bytes
//   paused         does so without end, and rank 1 stops
//   short          rank 1 gives smaller blocks than the others, and no call may succeed
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum Form { PLAIN, IN_PLACE, GAPS_SENT, GAPS_RECEIVED, FROM_BOTTOM, FORMS };
static atomic_long wrong;

static int value(int from, int to, int index, int salt) { return ((salt % 64 * 32 + from) * 32 + to) * 20011 + index; }

// Odd ranks use plain arrays where even ones use a derived datatype.
static int exchange(MPI_Comm group, int count, enum Form form, int salt) {
  int rank, size;
  MPI_Comm_rank(group, &rank);
  MPI_Comm_size(group, &size);
  if (rank % 2 == 1 && form != IN_PLACE) form = PLAIN;
  const int total = size * count, out_step = form == GAPS_SENT ? 2 : 1, in_step = form == GAPS_RECEIVED ? 2 : 1;
  int *out = calloc(2 * total + 1, sizeof(int)), *in = calloc(2 * total + 1, sizeof(int));
  for (int i = 0; i < total; ++i) (form == IN_PLACE ? in : out)[i * out_step] = value(rank, i / count, i % count, salt);

  MPI_Datatype spaced, absolute;
  MPI_Aint address;
  MPI_Get_address(out, &address);
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_create_hindexed(1, &count, &address, MPI_INT, &absolute);
  MPI_Type_commit(&spaced);
  MPI_Type_commit(&absolute);
  const int error = form == IN_PLACE      ? MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, in, count, MPI_INT, group)
                    : form == FROM_BOTTOM ? MPI_Alltoall(MPI_BOTTOM, 1, absolute, in, count, MPI_INT, group)
                                          : MPI_Alltoall(out, count, out_step == 2 ? spaced : MPI_INT, in, count,
                                                         in_step == 2 ? spaced : MPI_INT, group);
  for (int at = 0; at <= 2 * total && error == MPI_SUCCESS; ++at) {
    const int i = at / in_step;
    if (in[at] != (at % in_step == 0 && i < total ? value(i / count, rank, i % count, salt) : 0)) ++wrong;
  }
  MPI_Type_free(&spaced);
  MPI_Type_free(&absolute);
  free(out);
  free(in);
  return error;
}

static void* check_all(void* group) {
  const int counts[] = {1, 0, 16, 300, 1500, 20000, 3};
  for (int i = 0; i < 7 * FORMS; ++i) exchange(*(MPI_Comm*)group, counts[i % 7], i / 7, i + 1);
  return NULL;
}

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  MPI_Comm world = MPI_COMM_WORLD, shuffled, copy;
  int rank, level;
  MPI_Init_thread(NULL, NULL, argc > 1 ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(world, &rank);
  if (strcmp(mode, "repeated") == 0) {
    for (int call = 0; call < 500; ++call) exchange(world, 2, PLAIN, call);
  } else if (strcmp(mode, "paused") == 0) {
    for (int call = 0;; ++call) {
      if (call == 10) rank == 1 ? raise(SIGSTOP) : alarm(20);
      exchange(world, 2, PLAIN, call);
    }
  } else if (strcmp(mode, "short") == 0) {
    MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
    if (exchange(world, rank == 1 ? 2 : 3, PLAIN, 1) == MPI_SUCCESS) ++wrong;
  } else {
    for (int left_out = 0; left_out < 2; ++left_out) {
      pthread_t thread;
      MPI_Comm_split(world, rank == left_out, rank * 5 % 7, &shuffled);
      pthread_create(&thread, NULL, check_all, &shuffled);
      if (left_out == 0) check_all(&world);
      pthread_join(thread, NULL);
      MPI_Comm_dup(shuffled, &copy);
      MPI_Comm_free(&shuffled);
      exchange(copy, 5, PLAIN, 1);
      MPI_Comm_free(&copy);
    }
  }
  long own = wrong, all = 0;
  MPI_Reduce(&own, &all, 1, MPI_LONG, MPI_SUM, 0, world);
  if (rank == 0) printf("%ld wrong\n", all);
  return MPI_Finalize();
}
