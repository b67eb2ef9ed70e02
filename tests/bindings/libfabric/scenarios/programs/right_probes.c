// Right programs that probe, and that no watch may end. The other process is spawned, so that it can finalize first.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char text[32 << 10];  // It is too long to be injected, so its send is over when it returns.

static void probe_for(double seconds, MPI_Comm other) {
  int found;
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end; usleep(1000))
    MPI_Iprobe(0, 9, other, &found, MPI_STATUS_IGNORE);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int pauses = strcmp(argv[1], "pause") == 0, meets = strcmp(argv[1], "unmet") != 0;
  int pid = getpid(), found;
  MPI_Comm other;
  MPI_Comm_get_parent(&other);
  if (other != MPI_COMM_NULL) {
    if (meets) MPI_Ssend(&pid, 1, MPI_INT, 0, 0, other);
    sleep(1);
    if (pauses) MPI_Send(text, sizeof text, MPI_CHAR, 0, 1, other), mkdir("sent", 0700), sleep(14);
    if (pauses) MPI_Send(&pid, 1, MPI_INT, 0, 1, other);
    return MPI_Finalize();
  }
  MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
  if (meets) MPI_Recv(&pid, 1, MPI_INT, 0, 0, other, MPI_STATUS_IGNORE);
  if (pauses) {  // It is paused after the last probe that names it.
    MPI_Probe(0, 1, other, MPI_STATUS_IGNORE);
    MPI_Recv(text, sizeof text, MPI_CHAR, 0, 1, other, MPI_STATUS_IGNORE);
    while (access("sent", F_OK) != 0) probe_for(0.01, other);
    probe_for(0.5, other);
    kill(pid, SIGSTOP);
    for (int i = 0; i < 120; ++i) usleep(100000), MPI_Iprobe(MPI_ANY_SOURCE, 9, other, &found, MPI_STATUS_IGNORE);
    kill(pid, SIGCONT);
    MPI_Probe(0, 1, other, MPI_STATUS_IGNORE);
    MPI_Recv(&pid, 1, MPI_INT, 0, 1, other, MPI_STATUS_IGNORE);
  } else {  // It finalizes during the probes, or before them.
    if (strcmp(argv[1], "during") != 0) sleep(3);
    probe_for(11, other);
  }
  printf("%s: finished\n", argv[1]);
  return MPI_Finalize();
}
