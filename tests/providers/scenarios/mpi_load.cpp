// An MPI program that checks every byte. Rank 0 ends by printing "finished MILLISECONDS".
//
//   mpi_load rounds COUNT GAP   all-to-alls, GAP seconds apart; the time is the mean of those after the first
//   mpi_load late GAP           one all-to-all and GAP seconds of silence; then the last rank sends, unexpectedly
//   mpi_load stream COUNT       the last rank sends rank 0 so many large messages
#define OMPI_SKIP_MPICXX
#include <mpi.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

namespace {

constexpr int kBlockWords = 64 << 10, kStreamWords = 1 << 20;

int rank = 0, size = 0;

void require(bool holds) {
  if (!holds) MPI_Abort(MPI_COMM_WORLD, 3);
}

int word_at(int index, int sender, int round) { return index * 31 + sender * 7 + round; }

/// Returns the seconds that it took.
double all_to_all(int round) {
  const int words = kBlockWords * size;
  std::vector<int> sent(words), received(words);
  for (int i = 0; i < words; ++i) sent[i] = word_at(i, rank, round);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  MPI_Alltoall(sent.data(), kBlockWords, MPI_INT, received.data(), kBlockWords, MPI_INT, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  const double seconds = MPI_Wtime() - start;
  for (int i = 0; i < words; ++i)
    require(received[i] == word_at(rank * kBlockWords + i % kBlockWords, i / kBlockWords, round));
  return seconds;
}

void send_from_last(int words, int round) {
  std::vector<int> expected(words), received(words);
  for (int i = 0; i < words; ++i) expected[i] = word_at(i, size - 1, round);
  if (rank == size - 1) MPI_Ssend(expected.data(), words, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank != 0) return;
  MPI_Recv(received.data(), words, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  require(received == expected);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const std::string mode = argv[1];
  const int number = std::stoi(argv[2]);
  double seconds = all_to_all(0);
  if (mode == "late") {
    sleep(number);
    send_from_last(1, 0);
  } else if (mode == "stream") {
    for (int round = 0; round < number; ++round) send_from_last(kStreamWords, round);
  } else if (number > 1) {
    seconds = 0;
    for (int round = 1; round < number; ++round) {
      sleep(std::stoi(argv[3]));
      seconds += all_to_all(round) / (number - 1);
    }
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) std::printf("finished %.1f\n", seconds * 1e3);
  MPI_Finalize();
}
