// Every rank adds long arrays of several types to every rank's window, its own too, between short accumulates to the
// same elements, which Open MPI carries by reading and writing. One array lies at an odd address.
#include <complex.h>
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kCount = 30011, kRounds = 10 };

static struct Sums {
  double doubles[kCount];
  float complex pairs[kCount];
  int ints[kCount], guard;
  char odd[1 + kCount * sizeof(int)];
} sums, values;

int main(int argc, char** argv) {
  int rank, size, wrong = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int i = 0; i < kCount; ++i) values.doubles[i] = i, values.pairs[i] = i % 9 + 2 * I, values.ints[i] = -i;
  values.doubles[0] = sums.doubles[0] = -0.0;
  MPI_Win_create(&sums, sizeof sums, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_lock_all(0, win);
  const MPI_Aint pairs = (char*)sums.pairs - (char*)&sums, ints = (char*)sums.ints - (char*)&sums;
  for (int round = 0; round < kRounds; ++round) {
    for (int to = 0; to < size; ++to) {
      MPI_Request request;
      MPI_Accumulate(values.doubles, kCount, MPI_DOUBLE, to, 0, kCount, MPI_DOUBLE, MPI_SUM, win);
      MPI_Accumulate(values.ints + 20000, 100, MPI_INT, to, ints + 20000 * sizeof(int), 100, MPI_INT, MPI_SUM, win);
      MPI_Accumulate(values.ints, kCount, MPI_INT, to, ints, kCount, MPI_INT, MPI_SUM, win);
      MPI_Raccumulate(values.pairs, kCount, MPI_C_FLOAT_COMPLEX, to, pairs, kCount, MPI_C_FLOAT_COMPLEX, MPI_SUM, win,
                      &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      if (round == 0)
        MPI_Accumulate(values.ints, kCount, MPI_INT, to, sums.odd + 1 - (char*)&sums, kCount, MPI_INT, MPI_SUM, win);
    }
  }
  MPI_Win_unlock_all(win);
  MPI_Win_free(&win);
  const int times = kRounds * size;
  for (int i = 0, odd; i < kCount; ++i) {
    memcpy(&odd, sums.odd + 1 + i * sizeof odd, sizeof odd);
    wrong += sums.doubles[i] != values.doubles[i] * times || sums.pairs[i] != values.pairs[i] * times ||
             odd != -i * size || sums.ints[i] != -i * times * (i >= 20000 && i < 20100 ? 2 : 1);
  }
  printf("rank %d: %s\n", rank, wrong == 0 && sums.guard == 0 && signbit(sums.doubles[0]) ? "right" : "WRONG");
  MPI_Finalize();
}
