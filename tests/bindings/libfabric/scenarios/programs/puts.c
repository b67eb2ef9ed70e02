// Every rank puts a number into its own slot of every rank's window, between two fences. argv[1]: the kind of window.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, size, wrong = 0, total;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  static long own[64], values[64];
  long* slots = own;
  MPI_Aint base = 0, bases[64];
  MPI_Win window;
  if (!strcmp(argv[1], "allocate")) {
    MPI_Win_allocate(sizeof own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &slots, &window);
  } else if (!strcmp(argv[1], "create")) {
    MPI_Win_create(own, sizeof own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  } else {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_attach(window, own, sizeof own);
    MPI_Get_address(own, &base);
  }
  MPI_Allgather(&base, 1, MPI_AINT, bases, 1, MPI_AINT, MPI_COMM_WORLD);
  for (int i = 0; i < size; i++) slots[i] = -1, values[i] = 100 * rank + i;
  MPI_Win_fence(0, window);
  for (int to = 0; to < size; to++)
    MPI_Put(&values[to], 1, MPI_LONG, to, bases[to] + rank * sizeof(long), 1, MPI_LONG, window);
  MPI_Win_fence(0, window);
  for (int from = 0; from < size; from++) {
    if (slots[from] == 100 * from + rank) continue;
    printf("rank %d has %ld from rank %d, which put %d\n", rank, slots[from], from, 100 * from + rank);
    wrong++;
  }
  MPI_Reduce(&wrong, &total, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("%d wrong\n", total);
  MPI_Win_free(&window);
  MPI_Finalize();
}
