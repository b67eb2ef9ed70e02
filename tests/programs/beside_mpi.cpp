// A program that uses both Sennit and MPI, which then share the launcher's PMIx server.
#define OMPI_SKIP_MPICXX
#include <mpi.h>

#include <cstdio>
#include <sennit/sennit.hpp>

int main(int, char** argv) {
  const bool mpi_first = std::string_view(argv[1]) == "mpi-first";
  if (mpi_first) MPI_Init(nullptr, nullptr);
  sennit::Job job = sennit::Job::join();
  if (!mpi_first) MPI_Init(nullptr, nullptr);

  int rank = -1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  job.barrier();
  if (rank == job.rank()) std::printf("ok %d of %d\n", rank, job.size());
  MPI_Finalize();
}
