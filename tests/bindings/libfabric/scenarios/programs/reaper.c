// reaper COMMAND...: runs the command, and waits for all of its descendants.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc < 2 || prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return 2;
  const pid_t child = fork();
  if (child == 0) return execvp(argv[1], argv + 1);
  int status = 1;
  waitpid(child, &status, 0);
  while (wait(NULL) > 0) continue;
  return status != 0;
}
