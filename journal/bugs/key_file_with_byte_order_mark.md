# A key file with a byte order mark silently gave another key

**Found by** a review of the known issues, made by a model. It showed as the title says.

**Cause.** Only white space at the end was dropped.

**Fix.** The mark and white space at the start are dropped too, and UTF-16 is refused. Settings also lose the mark, so `SENNIT_KEY=$(cat FILE)` gives the same key.

**Test.** `KeyFile.GivesOneKeyHoweverAnEditorHasSavedIt`.

**Cost.** None.
