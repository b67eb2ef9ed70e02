# What happened

A parent in the tree changed a rank's own colour in the result of `split`, and the rank crashed in a group that it was not in.

**Cause.** The rank trusted its own entry.

**Fix.** A changed colour aborts the parent group and throws `protocol_error`.

**Test.** The scenario `split_crashes_on_wrong_colour`, and the fuzz target `groups`.

**Cost.** None.
