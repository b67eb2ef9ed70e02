# A path that drops all data, and passes few probes, gives its error after 48 s

**How it showed.** With all data dropped and one probe a second let through, a send failed after 48 s.

**Cause.** Stuck data ended a session only after 48 failed retransmissions, and each of those needs an answer first.

**Fix.** Once data has been stuck for two thirds of the deadline, one failed retransmission shrinks packets to the least size, and one at that size ends the session when the deadline has passed. The count of 32 is gone.

**Test.** `JumboPath.OneFailureAtEachSizeIsEnoughOnceTimeRunsOut`, and the scenario `starved_session_gives_no_error`: 8.5 s. `EachSmallerSizeGetsItsOwnTriesBeforeThePathIsHopeless` now says that time has run out where it expects `hopeless`.

**Cost.** A session whose data is stuck for 5.7 s and is then lost again uses packets of 512 bytes for half a minute. The verdict takes three answers, so a path that passes a probe only every few seconds still delayed the error by up to three such gaps: see [rare_probes_delay_error](rare_probes_delay_error.md).
