# A restarted spare left with the only files

**Found by** an independent test of 9eaccee6, made by a model.

**How it showed.** A process crashed, came back as a spare, got notice and exited with 0. Its disk had the only files of a durable version.

**Cause.** A spare knew only the folders that a restore or a write had asked that very process about.

**Fix.** Spares are told the job's folders when they enlist, and a leaver asks every machine again. One that no member answers says to keep its disk. See [the rule](../leavers-evidence.md).

**Test.** The scenario of this name.
