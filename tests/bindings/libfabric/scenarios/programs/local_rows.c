// One rank copies rows with gaps between them to itself. Their last bytes lie just beyond a multiple of 64 KiB.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kRows = 3, kWidth = 2860, kStride = 4290, kCount = kRows * kWidth };
static double rows[kRows * kStride], got[kCount];

static int count_wrong(void) {
  int wrong = 0;
  for (int i = 0; i < kCount; ++i) wrong += got[i] != i / kWidth * kStride + i % kWidth;
  memset(got, 0, sizeof got);
  return wrong;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int i = 0; i < kRows * kStride; ++i) rows[i] = i;
  MPI_Datatype row;
  MPI_Type_create_subarray(1, (int[]){kStride}, (int[]){kWidth}, (int[]){0}, MPI_ORDER_C, MPI_DOUBLE, &row);
  MPI_Type_commit(&row);
  MPI_Gather(rows, kRows, row, got, kCount, MPI_DOUBLE, 0, MPI_COMM_SELF);
  const int gathered = count_wrong();

  MPI_Win window;
  MPI_Win_create(got, sizeof got, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  MPI_Put(rows, kRows, row, 0, 0, kCount, MPI_DOUBLE, window);
  MPI_Win_fence(0, window);
  printf("gather: %d wrong, put: %d wrong\n", gathered, count_wrong());
  MPI_Win_free(&window);
  return MPI_Finalize();
}
