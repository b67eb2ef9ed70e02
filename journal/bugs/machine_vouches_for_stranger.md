# A machine's word for a stranger put a send's error off

**Found by** `restarts_swap_ports_in_range`, once it had its original's check of hung sends again, on a loaded machine.

**How it showed.** Over `tcp`, sends to a rank whose port another process had taken failed after up to 18 s at 869f71c4, and up to 63 s at 22681cf7. Those were four and five copies of the scenario on four cores.

**Cause.** A machine may vouch only for the process that is meant. Without a session, its word for any holder of the port counted. Since [seats](../seats.md), a stranger there opens no session, so that word went on, and time in which repeated questions had to wait for their turn was not counted.

**Fix.** Without a session, only the word for the named incarnation counts, unless the endpoint would admit anybody at that address. In five such runs no send took 10 s.

**Test.** That scenario. It showed the bug only on crowded cores.

**Cost.** A rank's restart has no word until `refresh` or `recover` has named it, so before that it must answer a crowd itself. Another fix, which kept the word for any successor of a crowd, still left a late send in one of three runs.

## The first fix had a hole

The scenario failed once more, in a whole run of CI, with a send of 11.1 s. Three copies on two loaded cores then failed in all six runs, with errors after up to 18 s.
A trace of each check showed the machine's word going on for a peer that had no session.

Once a rank's restart has been seen, its name is out of date and reads as 0. But 0 also stood for "anybody at this address". So the first fix held only until a rank's first restart.
The two meanings are now apart. Without a session or a name, the word counts only for the last incarnation that was met, and otherwise for nobody.
Three copies then passed, and their latest error came after 8.9 s. `Sessions.AMachineNeverVouchesForAStrangerAtTheAddressOfAnUnnamedPeer` holds the rule without any load.

My wrong guess was that the test had missed a slow join, or that its sender had been starved.
