// mixed_types CALL INTS [plain]: a call in which one side's datatype is not laid out as the other's, unless it is
// plain.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kStep = 1000000 };

static int rank, size, ints, is_plain, wrong, *own, *all;

static MPI_Datatype spread(int stride) {
  MPI_Datatype type;
  MPI_Type_vector(ints, 1, stride, MPI_INT, &type);
  MPI_Type_commit(&type);
  return type;
}

static void gather_columns(void) {
  MPI_Datatype column;
  MPI_Type_create_resized(spread(size), 0, sizeof(int), &column);
  MPI_Type_commit(&column);
  MPI_Gather(own, ints, MPI_INT, all, is_plain ? ints : 1, is_plain ? MPI_INT : column, 0, MPI_COMM_WORLD);
  for (int from = 0; from < size && rank == 0; ++from) {
    for (int i = 0; i < ints; ++i) wrong += all[is_plain ? from * ints + i : i * size + from] != from * kStep + i;
  }
}

static void broadcast_column(int root) {
  const int has_column = is_plain || rank == 0;
  MPI_Bcast(own, has_column ? 1 : ints, has_column ? spread(2) : MPI_INT, root, MPI_COMM_WORLD);
  for (int i = 0; i < ints; ++i) wrong += own[has_column ? 2 * i : i] != 2 * i;
  if (rank == 0) memset(own, 0, 2 * sizeof(int) * ints);
}

static void gather_rows(void) {
  const int has_row = is_plain || rank % 2;
  int counts[64], starts[64];
  for (int from = 0; from < size; ++from) counts[from] = ints, starts[from] = from * ints;
  MPI_Allgatherv(own, has_row ? 1 : ints, has_row ? spread(1) : MPI_INT, all, counts, starts, MPI_INT, MPI_COMM_WORLD);
  for (int i = 0; i < size * ints; ++i) wrong += all[i] != i / ints * kStep + i % ints;
}

static void shift_subarray(int has_large_count) {
#if MPI_VERSION >= 4
  const int left = (rank + size - 1) % size, right = (rank + 1) % size, whole = ints + 6, start = 2;
  MPI_Datatype type;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Type_create_subarray(1, &whole, &ints, &start, MPI_ORDER_C, MPI_INT, &type);
  MPI_Type_commit(&type);
  if (is_plain) {
    MPI_Sendrecv_replace(own, 1, type, right, 0, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else if (has_large_count) {
    MPI_Isendrecv_replace_c(own, 1, type, right, 0, left, 0, MPI_COMM_WORLD, &request);
  } else {
    MPI_Isendrecv_replace(own, 1, type, right, 0, left, 0, MPI_COMM_WORLD, &request);
  }
  MPI_Type_free(&type);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int i = 0; i < whole; ++i) wrong += own[i] != (i >= start && i < start + ints ? left : rank) * kStep + i;
#else
  MPI_Abort(MPI_COMM_WORLD, 2 + has_large_count);
#endif
}

static void shift_numbers(int is_ring, int round) {
#if MPI_VERSION >= 4
  const int left = is_ring || rank > 0 ? (rank + size - 1) % size : MPI_PROC_NULL;
  const int right = is_ring || rank < size - 1 ? (rank + 1) % size : MPI_PROC_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  for (int i = 0; i < ints; ++i) own[i] = rank * kStep + i + round;
  if (rank > 0) usleep(20000);  // The data is then read after its sender's call has returned.
  if (is_plain) {
    MPI_Sendrecv_replace(own, ints, MPI_INT, right, 0, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    MPI_Isendrecv_replace(own, ints, MPI_INT, right, 0, left, 0, MPI_COMM_WORLD, &request);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  for (int i = 0; i < ints; ++i) wrong += own[i] != (left != MPI_PROC_NULL ? left : rank) * kStep + i + round;
#else
  MPI_Abort(MPI_COMM_WORLD, 2 + is_ring + round);
#endif
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  ints = (int)strtol(argv[2], NULL, 10);
  is_plain = argc > 3;
  const int room = 2 * ints + 6;
  own = calloc(room, sizeof(int));
  all = calloc(size, ints * sizeof(int));
  for (int i = 0; i < room; ++i) own[i] = rank * kStep + i;
  if (strcmp(argv[1], "gather") == 0) {
    gather_columns();
  } else if (strcmp(argv[1], "bcast") == 0) {
    for (int root = 0; root < 2; ++root) broadcast_column(root);
  } else if (strcmp(argv[1], "allgatherv") == 0) {
    gather_rows();
  } else if (strcmp(argv[1], "line") == 0 || strcmp(argv[1], "ring") == 0) {
    for (int round = 0; round < 5; ++round) shift_numbers(strcmp(argv[1], "ring") == 0, round);
  } else {
    shift_subarray(strcmp(argv[1], "replace_c") == 0);
  }
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%d wrong\n", wrong);
  return MPI_Finalize();
}
