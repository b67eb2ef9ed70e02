# A machine that came back was never found if its path to one other was cut

**How it showed.** The path between machines 0 and 1 was cut, and the job went round it. Machine 0's launcher was run again. Its ranks and the job then waited for each other until the cut healed.
**Found by** a tester of what operators use.

**Cause.** Only the first member called for replacements, and no detour leads to a contact point.

**Fix.** The first member of a second machine calls too. A machine that is cut off from both still needs `--join`, like any rank that cannot reach a bootstrap server.

**Test.** The scenario `returning_machine_needs_one_path`.

**Cost.** Twice the announcements while a slot is vacant: twenty a second for each such machine.
