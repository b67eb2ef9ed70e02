// The small collectives of the plug-in, in every form and on many kinds of communicator. It prints how much was wrong.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { CALLS = 48, MOST = 70 };  // The slots open in the 32nd call, and take up to 64 doubles.

static _Atomic long wrong;
#define CHECK(right) ((right) ? 0 : (fprintf(stderr, "WRONG in line %d\n", __LINE__), ++wrong))

static int rank_in(MPI_Comm group) {
  int rank;
  return MPI_Comm_rank(group, &rank), rank;
}
static int size_of(MPI_Comm group) {
  int size;
  return MPI_Comm_size(group, &size), size;
}

static void sum(MPI_Comm group, int count, int salt) {
  const long size = size_of(group);
  long in[MOST + 1], out[MOST + 1] = {0};
  for (int i = 0; i < count; ++i) (salt % 2 ? out : in)[i] = rank_in(group) * (i + 1L) + salt;
  MPI_Allreduce(salt % 2 ? MPI_IN_PLACE : in, out, count, MPI_LONG, MPI_SUM, group);
  for (int i = 0; i <= count; ++i) CHECK(out[i] == (i < count ? size * (size - 1) / 2 * (i + 1) + size * salt : 0));
}

// Its last bits depend on the order of the additions.
static double rounded_sum(MPI_Comm group) {
  double value = (rank_in(group) % 2 ? -1e15 : 1e15) + 1 / (rank_in(group) + 3.0);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, group);
  return value;
}

// The gaps of the result must stay as they are.
static void locate(MPI_Comm group, int salt) {
  struct {
    double value;
    int rank, gap;
  } in[2], out[2] = {{.gap = 7}, {.gap = 7}};
  for (int i = 0; i < 2; ++i) in[i].value = (rank_in(group) + salt + i) % size_of(group), in[i].rank = rank_in(group);
  MPI_Allreduce(in, out, 2, MPI_DOUBLE_INT, MPI_MINLOC, group);
  for (int i = 0; i < 2; ++i)
    CHECK(out[i].value == 0 && (out[i].rank + salt + i) % size_of(group) == 0 && out[i].gap == 7);
}

static void keep_left(void* left, void* right, int* count, MPI_Datatype* type) {
  int size;
  MPI_Type_size(*type, &size);
  memcpy(right, left, (size_t)*count * size);
}

// With an operation of the program's own, the order counts and the datatypes may differ.
static void take_first(MPI_Comm group) {
  const int is_derived = rank_in(group) % 2;
  int value = rank_in(group) + 5;
  MPI_Op op;
  MPI_Datatype one;
  MPI_Op_create(keep_left, 0, &op);
  MPI_Type_contiguous(1, MPI_INT, &one);
  MPI_Type_commit(&one);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, is_derived ? one : MPI_INT, op, group);
  CHECK(value == 5);
  MPI_Type_free(&one);
  MPI_Op_free(&op);
}

// The ranks give four layouts of the same bytes. What lies between and behind those must stay.
static void spread(MPI_Comm group, int count, int salt) {
  const int root = salt % size_of(group), form = (rank_in(group) + salt / 3) % 4, stride = form < 2 ? 1 : 2;
  long data[2 * MOST + 2];
  MPI_Aint start;
  MPI_Datatype vector, absolute;
  MPI_Get_address(data, &start);
  MPI_Type_vector(count, 1, stride, MPI_LONG, &vector);
  MPI_Type_create_hindexed_block(1, 1, &start, vector, &absolute);
  MPI_Type_commit(&vector), MPI_Type_commit(&absolute);
  for (int i = 0; i < 2 * MOST + 2; ++i) data[i] = -1;
  for (int i = 0; i < count && rank_in(group) == root; ++i) data[i * stride] = salt + i;
  if (form == 0) MPI_Bcast(data, count, MPI_LONG, root, group);
  if (form == 1 || form == 2) MPI_Bcast(data, 1, vector, root, group);
  if (form == 3) MPI_Bcast(MPI_BOTTOM, 1, absolute, root, group);
  for (int i = 0; i < 2 * MOST + 2; ++i)
    CHECK(data[i] == (i % stride == 0 && i / stride < count ? salt + i / stride : -1));
  MPI_Type_free(&vector), MPI_Type_free(&absolute);
}

// Only the root has a buffer for the result.
static void sum_at_root(MPI_Comm group, int count, int root, int salt) {
  const long size = size_of(group), is_root = rank_in(group) == root, in_place = is_root && salt % 2;
  long in[MOST + 1], out[MOST + 1] = {0};
  for (int i = 0; i < count; ++i) (in_place ? out : in)[i] = rank_in(group) * (i + 1L) + salt;
  MPI_Reduce(in_place ? MPI_IN_PLACE : in, is_root ? out : NULL, count, MPI_LONG, MPI_SUM, root, group);
  for (int i = 0; i <= count && is_root; ++i)
    CHECK(out[i] == (i < count ? size * (size - 1) / 2 * (i + 1) + size * salt : 0));
}

static double rounded_sum_at_last(MPI_Comm group) {
  double value = (rank_in(group) % 2 ? -1e15 : 1e15) + 1 / (rank_in(group) + 3.0), result = 0;
  MPI_Reduce(&value, &result, 1, MPI_DOUBLE, MPI_SUM, size_of(group) - 1, group);
  return result;
}

// Rank 1 begins only once rank 0 is through with more calls than shared memory holds.
static void run_ahead(MPI_Comm group) {
  if (size_of(group) == 1) return;
  if (rank_in(group) == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, group, MPI_STATUS_IGNORE);
  for (int call = 0; call < 20; ++call) spread(group, 2, call * size_of(group));
  if (rank_in(group) == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, group);
}

// Rank 0 comes late, since it needs the last rank to go on with a collective that this has only begun.
static void serve_meanwhile(MPI_Comm group) {
  MPI_Request request;
  MPI_Ibarrier(group, &request);
  if (rank_in(group) == 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Barrier(group);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void* check_all(void* pointer) {
  const MPI_Comm group = *(MPI_Comm*)pointer;
  const double first_at_last = rounded_sum_at_last(group), first = rounded_sum(group);
  double everywhere = first;
  MPI_Bcast(&everywhere, 1, MPI_DOUBLE, 0, group);
  CHECK(everywhere == first);
  for (int call = 0; call < CALLS; call += 4) {
    if (call >= CALLS - 8 && rank_in(group) == call % size_of(group)) usleep(30000);  // The others leave the slots.
    CHECK(rounded_sum(group) == first);
    sum(group, (int[]){1, 64, 65, 3, 1}[call / 4 % 5], call / 4);
    locate(group, call);
    take_first(group);
    serve_meanwhile(group);
    if (call >= CALLS - 8 && rank_in(group) == call / 4 % size_of(group)) usleep(30000);
    spread(group, (int[]){1, 64, 65, 0, 3}[call / 4 % 5], call / 4);
    sum_at_root(group, (int[]){3, 64, 65}[call / 4 % 3], call / 8 % size_of(group), call / 4);
    CHECK(rounded_sum_at_last(group) == first_at_last);
  }
  run_ahead(group);
  return NULL;
}

static void check_between_groups(void) {
  const int side = rank_in(MPI_COMM_WORLD) < 2;
  MPI_Comm half, both;
  MPI_Comm_split(MPI_COMM_WORLD, side, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, side ? 2 : 0, 0, &both);
  for (int call = 0, others; call < CALLS; ++call) {
    MPI_Allreduce(&call, &others, 1, MPI_INT, MPI_SUM, both);
    CHECK(others == call * (side ? size_of(MPI_COMM_WORLD) - 2 : 2));
    MPI_Barrier(both);
  }
  MPI_Comm_free(&both);
  MPI_Comm_free(&half);
}

static int segments(void) {
  char line[512];
  int count = 0;
  FILE* maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof line, maps)) count += strstr(line, "SYSV") != NULL;
  return fclose(maps), count;
}

static long bytes_read(void) {
  long bytes = 0;
  FILE* counts = fopen("/proc/thread-self/io", "r");
  if (counts) fscanf(counts, "rchar: %ld", &bytes), fclose(counts);
  return bytes;
}

// More communicators than get slots, and then others that take over their addresses and their memory.
static void check_many(int with_slots) {
  enum { GROUPS = 20 };
  MPI_Comm groups[GROUPS];
  MPI_Barrier(MPI_COMM_WORLD);  // The first datagrams bring segments of their own.
  const int before = segments();
  for (int turn = 0; turn < 2; ++turn) {
    for (int i = 0; i < GROUPS; ++i)
      MPI_Comm_split(MPI_COMM_WORLD, 0, rank_in(MPI_COMM_WORLD) * (i + turn) % 5, &groups[i]);
    for (int call = 0; call < 36 * GROUPS; ++call) sum(groups[call % GROUPS], 2, call / 3);
    CHECK(segments() == before + (with_slots ? 16 : 0));
    const long read_before = bytes_read();
    for (int i = 0; i < GROUPS; ++i) MPI_Comm_free(&groups[i]);
    CHECK(bytes_read() - read_before < 4096);  // Open MPI's hook of shmdt would read /proc/self/maps for each.
    CHECK(segments() == before);
  }
}

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  MPI_Comm world = MPI_COMM_WORLD, shuffled;
  int level;
  MPI_Init_thread(NULL, NULL, argc > 1 ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &level);
  const int rank = rank_in(world);
  if (strcmp(mode, "many") == 0) {
    check_many(argc == 2);
  } else if (strcmp(mode, "repeated") == 0) {
    for (int call = 0; call < 1000; ++call) call % 2 ? sum(world, 1, call) : (void)MPI_Barrier(world);
  } else if (strcmp(mode, "rooted") == 0) {
    for (int call = 0; call < 1000; ++call) call % 2 ? spread(world, 1, 0) : sum_at_root(world, 1, 0, call);
  } else if (strcmp(mode, "paused") == 0) {
    for (int call = 0;; ++call) {
      if (call == CALLS) rank == 2 ? raise(SIGSTOP) : alarm(20);
      argc == 2                       ? sum(world, 1, call)
      : strcmp(argv[2], "bcast") == 0 ? spread(world, 1, 2)
                                      : sum_at_root(world, 1, 0, call);
    }
  } else if (strcmp(mode, "open_file") == 0) {  // MPI_Finalize closes it, by barriers.
    MPI_File file;
    MPI_File_open(world, argv[2], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    for (int call = 0; call < CALLS; ++call) MPI_File_sync(file);
  } else {
    pthread_t thread;
    MPI_Comm_split(world, rank == 1, rank * 5 % 7, &shuffled);
    pthread_create(&thread, NULL, check_all, &shuffled);
    check_all(&world);
    pthread_join(thread, NULL);
    MPI_Comm_free(&shuffled);
    check_between_groups();
  }
  long own = wrong, all = 0;
  MPI_Reduce(&own, &all, 1, MPI_LONG, MPI_SUM, 0, world);
  if (rank == 0) printf("%ld wrong\n", all);
  return MPI_Finalize();
}
