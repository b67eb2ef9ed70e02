/* Two teams of two, and a spare. The last rank of team 1 leaves, the spare replaces it, and team 0 only hears of it. */
#include <math.h>
#include <sennit/sennit.h>
#include <stdio.h>
#include <stdlib.h>

#define REQUIRE(holds) \
  if (!(holds)) exit((fprintf(stderr, "line %d: %s\n", __LINE__, sennit_last_error()), 3))

int main(void) {
  sennit_job* job = NULL;
  sennit_team event;
  const sennit_team* teams = NULL;
  sennit_completion done;
  int answer = 0, count = 0, lost[2], team = 0, other = 0, others_team = -1;
  REQUIRE(sennit_join_elastic(&job, 60, 4, 2) == SENNIT_OK && sennit_size(job) == 2);
  team = sennit_own_team(job);
  if (team == 1 && sennit_epoch(job) == 0) {
    if (sennit_rank(job) == 1) sennit_give_notice();
    REQUIRE(sennit_should_resize(job, 0, &answer) == SENNIT_OK && answer == 1);
    REQUIRE(!sennit_is_leaving(job, 0) && sennit_is_leaving(job, 1));
    REQUIRE(sennit_resize(job, 0) == SENNIT_OK && sennit_recover(job, INFINITY, lost, &count) == SENNIT_OK);
    if (sennit_has_left(job)) return sennit_leave(job), 0;
    REQUIRE(count == 1 && lost[0] == 1);
  }
  if (team == 0) {
    REQUIRE(sennit_next_team_event(job, &event, 60) == SENNIT_OK && !event.is_running && event.size == 1);
    REQUIRE(sennit_next_team_event(job, &event, 60) == SENNIT_OK && event.is_running && event.number == 1);
    REQUIRE(sennit_next_team_event(job, &event, 0) == SENNIT_TIMED_OUT && sennit_epoch(job) == 0);
  }
  REQUIRE(sennit_teams(job, &teams, &count) == SENNIT_OK && count == 2 && teams[1].epoch == 1);
  other = teams[1 - team].peers[sennit_rank(job)];
  REQUIRE(sennit_receive(sennit_wide_endpoint(job), other, 1, 0, &others_team, sizeof team, NULL) == SENNIT_OK);
  REQUIRE(sennit_send(sennit_wide_endpoint(job), other, 1, &team, sizeof team, NULL) == SENNIT_OK);
  for (count = 0; count < 2; ++count) REQUIRE(sennit_wait(sennit_wide_endpoint(job), &done, 1, 60) == 1 && !done.error);
  REQUIRE(others_team == 1 - team && sennit_finish(job) == SENNIT_OK);
  printf("ok %d of 4\n", 2 * team + sennit_rank(job));
  sennit_leave(job);
  return 0;
}
