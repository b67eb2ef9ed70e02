# `sennit run` read `--node-rank 012` as 10

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** CLI11 reads integers as C does, with a base from their prefix.

**Fix.** The leading zeros of every integer option of every subcommand are dropped, in one place.

**Test.** The scenario `run_reads_padded_numbers_as_octal`.

**Cost.** None.
