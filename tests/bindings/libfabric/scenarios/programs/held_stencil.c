// Linked into the example, this makes its 10,000th step wait for the file "struck", so that no fault comes too late.
#include <mpi.h>
#include <unistd.h>

enum { kSaves = 200 };

int MPI_Allgatherv(const void* own, int count, MPI_Datatype own_type, void* all, const int counts[], const int starts[],
                   MPI_Datatype type, MPI_Comm comm) {
  static int calls;
  for (++calls; calls == kSaves && access("struck", F_OK) != 0;) usleep(1000);
  return PMPI_Allgatherv(own, count, own_type, all, counts, starts, type, comm);
}
