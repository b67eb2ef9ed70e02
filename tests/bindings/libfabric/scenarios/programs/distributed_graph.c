// Again and again, each rank declares one edge to itself and two to the next rank, and checks the graph that results.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, size, wrong = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int next = (rank + 1) % size, previous = (rank + size - 1) % size;
  const int degree = 3, ends[] = {next, rank, next}, weights[] = {1, 10, 100};
  for (int round = 0; round < 500; ++round) {
    int in, out, is_weighted, from[8], to[8], from_weights[8], to_weights[8], from_sum = 0, to_sum = 0;
    MPI_Comm graph;
    MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &degree, ends, weights, MPI_INFO_NULL, 0, &graph);
    MPI_Dist_graph_neighbors_count(graph, &in, &out, &is_weighted);
    if (in == degree && out == degree && is_weighted) {
      MPI_Dist_graph_neighbors(graph, in, from, from_weights, out, to, to_weights);
      for (int i = 0; i < degree; ++i) from_sum += from[i] * from_weights[i], to_sum += to[i] * to_weights[i];
    }
    wrong += from_sum != 10 * rank + 101 * previous || to_sum != 10 * rank + 101 * next;
    MPI_Comm_free(&graph);
  }
  printf("%d wrong\n", wrong);
  return MPI_Finalize();
}
