/* leaving_teams FIRST REDO: teams of one rank. Those from number FIRST on leave on notice, and the others finish. */
#include <sennit/sennit.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char** words) {
  sennit_job* job = NULL;
  int error = SENNIT_OK, resizes = 0;
  if (count != 3 || sennit_join_teams(&job, 60, 0, 1, atoi(words[2])) != SENNIT_OK) return 2;
  if (sennit_own_team(job) >= atoi(words[1])) sennit_give_notice();
  if (sennit_should_resize(job, 0, &resizes) != SENNIT_OK) return 2;
  if (!resizes) {
    error = sennit_finish(job);
  } else if (sennit_resize(job, 0) != SENNIT_OK || sennit_recover(job, 0, NULL, NULL) != SENNIT_OK ||
             !sennit_has_left(job)) {
    return 2;
  }
  if (error == SENNIT_DATA_LOST) puts("work is lost");
  if (sennit_exit_status() == SENNIT_EXIT_RUN_AGAIN) puts("run me again");
  sennit_leave(job);
  return 0;
}
