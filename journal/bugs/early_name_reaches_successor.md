# A write by a name that was taken before `fi_enable` landed in a successor

**How it showed.** It is [chosen_key_reaches_unmet_successor](chosen_key_reaches_unmet_successor.md), for a client that calls `fi_getname` before `fi_enable`.

**Cause.** Only an enabled endpoint's name held its incarnation.

**Fix.** That of an endpoint which can expose memory under chosen keys always does.

**Test.** `Incarnations.ANameThatWasTakenBeforeEnabling*`.

**Cost.** Such an endpoint's name never reads back byte for byte as it was given. Its host and port do.
