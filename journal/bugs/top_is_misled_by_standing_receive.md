# A standing receive from any peer made `sennit top` blame an idle machine

**Found by** the author of the fix for `top_blames_unneeded_rank`. Two ranks waited for each other, and a third that slept was named.

**Cause.** Among operations with a named peer the youngest counted, but a receive from any peer counted at any age.

**Fix.** One rule for both: it counts only if it is younger than all others. A program that polls does not say what it waits for, so this stays an estimate.

**Test.** The scenario of this name.
