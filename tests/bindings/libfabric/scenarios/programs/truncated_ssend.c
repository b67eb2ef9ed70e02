// Rank 1 has room for argv[1] halves of what rank 0 sends, in each way of sending and of receiving. Errors are
// returned.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kMost = 1 << 20, kTag = 7 };
enum Send { kSsend, kIssend, kSend, kSends };
enum Receive { kRecv, kAnySource, kStrided, kPersistent, kMrecv, kReceives };

static char message[kMost], buffer[2 * kMost + 1];

static void send_by(enum Send way, int bytes) {
  MPI_Request request;
  if (way == kSsend) MPI_Ssend(message, bytes, MPI_CHAR, 1, kTag, MPI_COMM_WORLD);
  if (way == kSend) MPI_Send(message, bytes, MPI_CHAR, 1, kTag, MPI_COMM_WORLD);
  if (way != kIssend) return;
  MPI_Issend(message, bytes, MPI_CHAR, 1, kTag, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int receive_by(enum Receive way, int room, MPI_Status* status) {
  MPI_Request request;
  MPI_Message matched;
  MPI_Datatype every_other;
  switch (way) {
    case kAnySource:
      MPI_Irecv(buffer, room, MPI_CHAR, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &request);
      return MPI_Wait(&request, status);
    case kStrided:
      MPI_Type_vector(room, 1, 2, MPI_CHAR, &every_other);
      MPI_Type_commit(&every_other);
      return MPI_Recv(buffer, 1, every_other, 0, kTag, MPI_COMM_WORLD, status);
    case kPersistent:
      MPI_Recv_init(buffer, room, MPI_CHAR, 0, kTag, MPI_COMM_WORLD, &request);
      MPI_Start(&request);
      return MPI_Wait(&request, status);
    case kMrecv:
      MPI_Mprobe(0, kTag, MPI_COMM_WORLD, &matched, MPI_STATUS_IGNORE);
      return MPI_Mrecv(buffer, room, MPI_CHAR, &matched, status);
    default:
      return MPI_Recv(buffer, room, MPI_CHAR, 0, kTag, MPI_COMM_WORLD, status);
  }
}

static void check_receive(enum Receive way, int room, int bytes) {
  MPI_Status status;
  int class, written = 0;
  memset(buffer, 0, sizeof buffer);
  MPI_Error_class(receive_by(way, room, &status), &class);
  for (size_t i = 0; i < sizeof buffer; ++i) written += buffer[i];
  const int names_sender = status.MPI_SOURCE == 0 && status.MPI_TAG == kTag;
  if (class != (room < bytes ? MPI_ERR_TRUNCATE : MPI_SUCCESS) || written != room || (way != kMrecv && !names_sender))
    printf("WRONG: receive %d of %d bytes into %d gave %d, and wrote %d\n", way, bytes, room, class, written);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  memset(message, 1, sizeof message);
  for (int bytes = 4; bytes <= kMost; bytes *= 64) {
    for (enum Send send = 0; send < kSends; ++send) {
      // Open MPI never answers a synchronous send from MPI_Mrecv, even with enough room.
      for (enum Receive receive = 0; receive < (send == kSend ? kReceives : kMrecv); ++receive)
        rank == 0 ? send_by(send, bytes) : check_receive(receive, bytes / 2 * atoi(argv[1]), bytes);
    }
  }
  if (rank == 0) puts("all sends returned");
  return MPI_Finalize();
}
