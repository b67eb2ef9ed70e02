# `refresh` failed across a cut that the job routes round

**How it showed.** A job without `survive` went round a cut between machine 2 and the root's. After a rank of machine 3 had restarted, each `refresh` on machine 2 threw "cannot ask the bootstrap server" for as long as the cut lasted.
**Found by** a tester of what operators use.

**Cause.** A relay forwards only between endpoints that it lists, and in its own epoch. Nobody listed the bootstrap server, or the endpoint through which `refresh` asks, and both are in the library's epoch.

**Fix.** The control endpoints also forward between *guests*: the server, and the port through which each rank joined. If `refresh` has had no answer for 2 s, it also asks from that port, with the other machines' control endpoints as relays.
It keeps the endpoint that got the answer. The port may still be sent answers for its last user, so a question has a number that the answer repeats.

**Test.** The scenario `refresh_takes_no_detour`. A paused server, an interrupted call and cuts that move were tried too.

**Cost.** A new field in the server's messages, and 18 bytes for each rank in each rank. The first `refresh` across a cut takes 2.1 s. With three machines or more, one that reaches nobody throws after 9.0 s and not 8.5 s.

**Limit.** There is no detour if another socket has been given that port, or for a rank that is still joining.
