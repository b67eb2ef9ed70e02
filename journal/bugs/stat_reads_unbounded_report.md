# `sennit stat` read a report of any size

**How it showed.** Found by reading, and then shown by the test below. A process can name a huge, sparse memfd as its report at no cost to itself, and root's `sennit stat` copied all of it into memory.

**Cause.** `contents_of` read to the end of the file.

**Fix.** All the reports of one process together may have 64 MiB. Beyond that the command fails with `too_large`.

**Test.** `Stat.DoesNotReadAllOfAHugeFileThatAProcessPassesOffAsItsReport` in `tests/security`.

**Cost.** None.
