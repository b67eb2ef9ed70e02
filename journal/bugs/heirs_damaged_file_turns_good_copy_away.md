# An heir's damaged file turned a good copy away

**Found by** an independent test of 9eaccee6, made by a model.

**How it showed.** One file on the disk that stayed was torn. The spare with the other copy left with status 0, and the next job got `data_lost`.

**Cause.** An heir wanted files by their names.

**Fix.** The heir reads each file as a restore does, and a good one replaces a damaged one. See [the rule](../leavers-evidence.md).

**Test.** The scenario of this name.
