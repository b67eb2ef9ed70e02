// mpi STORY SEED: a rank of an unchanged MPI program. Each step passes data round a ring in another way, and has an
// all-to-all and small calls with a root, until $FOLDER/stop exists. Then all send rank 0 a burst and finalize at once;
// in the story `late` it takes them 12 s later.
#include <mpi.h>

#include "calls.hpp"

constexpr int kMost = 1 << 16, kBurst = 50, kBurstWords = 100;
int rank, size;

Words payload(int words, u64 id) {
  Words data(words);
  fill(data.data(), 8 * words, id);
  return data;
}

/// Returns what the rank before has given.
Words pass_on(const Words& mine, int way, MPI_Win window, const u64* exposed) {
  const int next = (rank + 1) % size, previous = (rank + size - 1) % size, count = mine.size();
  Words got(count), spread(2 * count);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Datatype strided;
  MPI_Type_vector(count, 1, 2, MPI_UINT64_T, &strided), MPI_Type_commit(&strided);
  if (way <= 2) {
    MPI_Irecv(got.data(), count, MPI_UINT64_T, previous, 1, MPI_COMM_WORLD, &request);
    (way == 0 ? MPI_Send : way == 1 ? MPI_Ssend : MPI_Bsend)(mine.data(), count, MPI_UINT64_T, next, 1, MPI_COMM_WORLD);
  } else if (way <= 4) {
    MPI_Isend(mine.data(), count, MPI_UINT64_T, next, 1, MPI_COMM_WORLD, &request);
    if (MPI_Message message; way == 3) {
      MPI_Mprobe(previous, 1, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
      MPI_Mrecv(spread.data(), 1, strided, &message, MPI_STATUS_IGNORE);
    } else {
      MPI_Recv(spread.data(), 1, strided, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    for (int i = 0; i < count; ++i) got[i] = spread[2 * i];
  } else {
    MPI_Win_fence(0, window);
    MPI_Put(mine.data(), count, MPI_UINT64_T, next, 0, count, MPI_UINT64_T, window);
    MPI_Win_fence(0, window);
    got.assign(exposed, exposed + count);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Type_free(&strided);
  return got;
}

/// Returns whether every block of an all-to-all is right.
bool exchange_blocks(MPI_Comm group, u64 step) {
  int place = 0, members = 0;
  MPI_Comm_rank(group, &place), MPI_Comm_size(group, &members);
  const int words = 1 + word(step, 1) % (2048 >> word(step, 2) % 12);
  Words mine, wanted;
  for (int other = 0; other < members; ++other) {
    std::ranges::copy(payload(words, step << 16 | place << 8 | other), std::back_inserter(mine));
    std::ranges::copy(payload(words, step << 16 | other << 8 | place), std::back_inserter(wanted));
  }
  Words got = mine;
  MPI_Alltoall(step % 3 == 0 ? MPI_IN_PLACE : mine.data(), words, MPI_UINT64_T, got.data(), words, MPI_UINT64_T, group);
  return got == wanted;
}

/// Returns whether a burst of small broadcasts and sums was right. Some ranks may run ahead of the others in those.
bool make_rooted_calls(MPI_Comm group, u64 step) {
  int place = 0, members = 0;
  MPI_Comm_rank(group, &place), MPI_Comm_size(group, &members);
  bool right = true;
  for (u64 call = step << 8; call < (step << 8) + kBurst; ++call) {
    const int words = 1 + word(call, 1) % 64, root = word(call / 16, 1) % 1009 % members;
    Words got = payload(words, call << 8 | place), wanted = payload(words, call << 8 | root);
    if (word(call / 8, 1) % 1009 % 2 == 0) {
      MPI_Bcast(got.data(), words, MPI_UINT64_T, root, group);
      right &= got == wanted;
      continue;
    }
    MPI_Reduce(Words(got).data(), got.data(), words, MPI_UINT64_T, MPI_SUM, root, group);
    for (int other = (root + 1) % members; other != root; other = (other + 1) % members)
      std::ranges::transform(wanted, payload(words, call << 8 | other), wanted.begin(), std::plus());
    right &= place != root || got == wanted;
  }
  return right;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  std::mt19937_64 random(std::stoul(argv[2]));
  static char room[64 << 20];
  static u64 exposed[kMost];
  MPI_Win window;
  MPI_Buffer_attach(room, sizeof room);
  MPI_Win_create(exposed, sizeof exposed, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Comm part;  // The first four ranks, whose machines alternate in it, or else the rest.
  MPI_Comm_split(MPI_COMM_WORLD, rank / 4, rank % 2, &part);
  MPI_Comm machine;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  note("entered", "'rank':%d", rank);
  for (u64 step = 1, stops = 0; stops == 0; ++step, usleep(2000)) {
    const int words = 1 + random() % (kMost >> random() % 16), way = random() % 6;
    const Words got = pass_on(payload(words, step << 8 | rank), way, window, exposed);
    note("result", "'step':%lu,'way':%d,'right':%d", step, way,
         got == payload(words, step << 8 | (rank + size - 1) % size));
    note("result", "'step':%lu,'way':6,'right':%d", step, exchange_blocks(step % 2 == 0 ? part : MPI_COMM_WORLD, step));
    const MPI_Comm groups[] = {machine, part, MPI_COMM_WORLD};
    note("result", "'step':%lu,'way':7,'right':%d", step, make_rooted_calls(groups[step % 3], step));
    if (step % 8 != 0) continue;
    const u64 stop = access((std::string(getenv("FOLDER")) + "/stop").c_str(), F_OK) == 0;
    MPI_Allreduce(&stop, &stops, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Win_free(&window);
  if (rank == 0 && std::string(argv[1]) == "late") sleep(12);
  for (int sender = 1; sender < size; ++sender) {
    for (int i = 0; i < kBurst; ++i) {
      Words wanted = payload(kBurstWords, i << 8 | sender), got(kBurstWords);
      if (rank == sender) MPI_Send(wanted.data(), kBurstWords, MPI_UINT64_T, 0, 2, MPI_COMM_WORLD);
      if (rank != 0) continue;
      MPI_Recv(got.data(), kBurstWords, MPI_UINT64_T, sender, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      note("result", "'step':0,'way':-1,'right':%d", got == wanted);
    }
  }
  note("finished");
  MPI_Finalize();
}
