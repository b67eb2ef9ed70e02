# What happened

A replacement was admitted, was cut off before it heard of that, and was written off. Back in touch, it was still a candidate, and was admitted again. The survivors' second `Recovery`
named it neither as lost nor as new, so a program would not have sent it its state. This was found by reading.

**Cause.** `Recovery` was the difference between two lists of members, and they were equal.

**Fix.** A view lists the slots that its epoch admitted, and `Recovery` follows that list.

**Test.** `Replacement.OneThatIsAdmittedTwiceIsReportedAsLostAndAsNew`, which also shows that the lists are equal. **Cost.** Four bytes of a view for each replacement.
