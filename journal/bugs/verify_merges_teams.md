# `verify` took teams for disks of one checkpoint

An independent test of c69290e7, made by a model, found it. `verify night/*` passed although a team had lost every part.

**Cause.** The team was noticed only below an argument.

**Fix.** It is taken from the checkpoint's own path.

**Test.** `OnDisk.TheCommandKeepsTeamsApartHoweverTheirFoldersAreNamed`.

**Cost.** None.
