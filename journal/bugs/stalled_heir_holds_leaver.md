# Another team's stalled disk held a leaver and its files

**Found by** an independent test of 2429bcc2, made by a model. A team with notice stayed in `resize` for as long as another team's disk stalled, and its files did not reach the healthy machines.

**Cause.** `Bequests::ask` had no deadline, and the heirs were served in turn.

**Fix.** Each transfer has a thread. When an heir has not answered for the membership's patience, the next is asked beside it. Once one heir has the version, another that has not answered for a peer timeout is given up, and counts as one of the `copies` that may fail. A large file is synced every 64 MiB, so that its last sync does not look like a stall.

| option | why not |
|---|---|
| A deadline for each answer. | It would give up a slow disk that is the only one. If all were slow, each would get a piece, and none the whole. |
| Serve all heirs at once. | They would share the leaver's link, so the first whole copy would come later. |

**Limits.** A leaver waits for a stalled disk while no other has its files, since it could otherwise only lose them. That includes the case in which `copies` + 1 heirs stall, or two with `copies` = 0. An heir that is given up may keep an unfinished file until that version is replaced.

**Cost.** With a stalled heir, the leaver takes a peer timeout longer.

**Test.** The scenario of this name, with either heir stalled.
