# A leaver's files took the room for other teams' next versions

**Found by** an independent test of 2429bcc2, made by a model. Each disk had room for 2.7 versions, and a write needs two. After one team had left, no version of the other two became durable.

**Cause.** `copies` + 1 heirs took whatever fitted.

**Fix.** The leaver first asks for the heir's free room, and for what the teams that write there need to hold two versions. It sends nothing that does not fit. It passes over an heir that would be left with too little, and comes back to that only if no other has the version.

**What remains.** If every heir is cramped, one still takes the files, and its team's writes fail until room is made. To refuse them would pass the test, but would lose a confirmed version with the leaver's disk, whereas a failed write loses none. Leavers that ask one heir at the same moment may also count on the same room.

**Cost.** Among cramped disks a version has fewer copies. An heir that lacks files opens those that it has, to learn their sizes.

**Test.** `bequest_fills_needless_disks`. The scenario of this name shows what remains, and is expected to fail.
