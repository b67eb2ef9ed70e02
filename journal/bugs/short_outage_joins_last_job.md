# After a short outage, a rank of the script's next job joined the last one

**How it showed.** Three machines ran a loop of jobs with one command line. One was cut off for 2.5 s as its rank exited with status 0. Its next launch rejoined the job that was still running, and its message was taken for a result of that.
**Found by** a tester of what operators use.

**Cause.** [The report of a rank's orderly end](next_job_joins_the_last.md) is given up after 1 s, and nothing else told the server.

**Fix.** The machine notes the job that a rank has left in order, in the file in which it counts its launches. A newcomer that is offered a place in that job waits for the next.

**Rejected.** Waiting for the whole timeout would add 8.5 s to the end of every job whose first machine finishes first, and would only move the limit.

**Test.** The scenario `short_outage_joins_last_job`.

**Cost.** Once any rank of a launcher has exited with status 0, running that launcher again restarts none of its ranks. A machine that loses its /tmp at every launch still depends on the report.
