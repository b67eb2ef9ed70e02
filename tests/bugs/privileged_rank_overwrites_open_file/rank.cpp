// Keeps a file open, as a program does with its log, and joins a job.
#include <fcntl.h>
#include <unistd.h>

#include <sennit/sennit.hpp>

int main(int, char** argv) {
  if (getuid() == geteuid() || dup2(open(argv[1], O_RDWR), 50) < 0) return 2;
  sennit::Job::join().barrier();
}
