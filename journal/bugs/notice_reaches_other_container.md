# Notice to one launcher made another container's ranks leave

**Found by** an independent test of c69290e7, made by a model. All ranks left with status 0.

**Cause:** A launcher was known by its IP address and process number.

**Fix:** Its machine and process namespace count too.

**Test:** the scenario `notice_reaches_other_container`.

**Cost:** None was measured.
