// Heat spreads over a ring of rows, and the job goes on when it loses a rank or a whole machine. It needs Open MPI 5:
//
//     mpicc -O2 stencil.c -o stencil
//     sennit mpirun --with-ft ulfm -np 4 --host a,b,c,d ./stencil [STEPS [COLUMNS]]
//
// Every 50 steps each rank saves a copy of the whole grid. After a failure the survivors shrink their communicator,
// share the rows out again and go on from that copy. The checksum is the same whichever ranks were lost. A program with
// a larger grid would save each block on one or two other machines only.
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
// It needs mpi.h first.
#include <mpi-ext.h>

enum { kRows = 96, kStepsPerSave = 50 };

static int columns = 256;
static MPI_Comm comm;
static int rank, size;

static double* row(double* grid, int index) { return grid + (size_t)((index + kRows) % kRows) * columns; }
static int first_row(int of_rank) { return kRows * of_rank / size; }

// Computes this rank's rows of `next`. Returns whether it got its neighbours' rows.
static int step(double* grid, double* next) {
  const int first = first_row(rank), end = first_row(rank + 1), up = (rank + size - 1) % size, down = (rank + 1) % size;
  if (size > 1 && (MPI_Sendrecv(row(grid, first), columns, MPI_DOUBLE, up, 0, row(grid, end), columns, MPI_DOUBLE, down,
                                0, comm, MPI_STATUS_IGNORE) != MPI_SUCCESS ||
                   MPI_Sendrecv(row(grid, end - 1), columns, MPI_DOUBLE, down, 1, row(grid, first - 1), columns,
                                MPI_DOUBLE, up, 1, comm, MPI_STATUS_IGNORE) != MPI_SUCCESS))
    return 0;
  for (int i = first; i < end; ++i) {
    const double *above = row(grid, i - 1), *here = row(grid, i), *below = row(grid, i + 1);
    for (int j = 0; j < columns; ++j) {
      const double left = j > 0 ? here[j - 1] : 1, right = j + 1 < columns ? here[j + 1] : 0;
      row(next, i)[j] = here[j] + 0.001 * (above[j] + below[j] + left + right - 4 * here[j]);
    }
  }
  return 1;
}

// Takes some steps from the saved grid. Returns whether this rank then has the whole new grid, in `grids[steps % 2]`.
static int advance(const double* saved, double* grids[2], int steps) {
  memcpy(grids[0], saved, sizeof(double) * kRows * columns);
  for (int i = 0; i < steps; ++i) {
    if (!step(grids[i % 2], grids[(i + 1) % 2])) return 0;
  }
  int counts[kRows], starts[kRows];
  for (int each = 0; each < size; ++each) {
    starts[each] = first_row(each) * columns;
    counts[each] = first_row(each + 1) * columns - starts[each];
  }
  return MPI_Allgatherv(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, grids[steps % 2], counts, starts, MPI_DOUBLE, comm) ==
         MPI_SUCCESS;
}

static void use(MPI_Comm survivors) {
  comm = survivors;
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
}

// Returns the same on every survivor: whether all ranks have succeeded. If not, it drops the failed ones.
static int agree_or_shrink(int succeeded) {
  if (!succeeded) MPIX_Comm_revoke(comm);  // Others may be waiting for this rank.
  if (MPIX_Comm_agree(comm, &succeeded) == MPI_SUCCESS && succeeded) return 1;
  MPI_Comm survivors;
  if (MPIX_Comm_shrink(comm, &survivors) != MPI_SUCCESS) MPI_Abort(comm, 1);
  use(survivors);
  return 0;
}

static uint64_t checksum(const void* data, size_t bytes) {  // FNV-1a.
  uint64_t hash = 0xcbf29ce484222325;
  for (size_t i = 0; i < bytes; ++i) hash = (hash ^ ((const unsigned char*)data)[i]) * 0x100000001b3;
  return hash;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  const int steps = argc > 1 ? (int)strtol(argv[1], NULL, 10) : 100000;
  if (argc > 2) columns = (int)strtol(argv[2], NULL, 10);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (MPI_Comm_dup(MPI_COMM_WORLD, &comm) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 1);
  use(comm);
  const size_t cells = (size_t)kRows * columns;
  double* const saved = steps > 0 && columns > 0 && size <= kRows / 2 ? calloc(3 * cells, sizeof(double)) : NULL;
  if (saved == NULL) {
    if (rank == 0) fprintf(stderr, "usage: stencil [STEPS [COLUMNS]], on at most %d ranks\n", kRows / 2);
    MPI_Finalize();
    return 2;
  }
  double* grids[2] = {saved + cells, saved + 2 * cells};
  for (size_t i = 0; i < cells; ++i) saved[i] = (double)(i * 7919 % 1009) / 1009;
  if (agree_or_shrink(1) && rank == 0) printf("started with %d ranks\n", size);

  for (int done = 0; done < steps;) {
    const int more = steps - done < kStepsPerSave ? steps - done : kStepsPerSave;
    if (agree_or_shrink(advance(saved, grids, more))) {
      memcpy(saved, grids[more % 2], cells * sizeof(double));
      done += more;
    } else if (rank == 0) {
      printf("going on from step %d with %d ranks\n", done, size);
    }
  }
  if (rank == 0)
    printf("finished with %d ranks: checksum %016llx\n", size,
           (unsigned long long)checksum(saved, cells * sizeof(double)));
  free(saved);
  MPI_Finalize();
}
