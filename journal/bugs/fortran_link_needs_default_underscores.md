# A Fortran program that was built with `-fno-underscoring` did not link

**Found by** a model that tested 0884e05c.

**How it showed.** `sennit_receive_1` was undefined. c69290e7 linked.

**Cause.** a10eef3c declared external procedures without `bind(c)`, whose names depend on the caller's flags.

**Fix.** The library defines all three spellings.

**Test.** The scenario of this name, which ports the tester's check.
