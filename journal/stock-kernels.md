# Stock kernels

## The table of neighbours

This is worked out from the kernel's rules, and **was not tried**: the table belongs to the whole machine, and no namespace can make it smaller.

The table holds `gc_thresh3` entries, 1,024 by default, for all interfaces together. When it is full, a new entry is made only if an old one can go, and none can that has changed in the last 5 s. Otherwise
the send fails with `ENOBUFS`, and the other machine's ARP requests go unanswered too.

| machines in one subnet | what follows |
|---|---|
| under about 1,000 | Nothing. |
| 1,024 | The job's 1,023 neighbours fit, with one entry to spare. Each further gateway or server that is in use keeps one machine out, for up to 5 s at a time. |
| more | A step of the night draws over 500 random peers on each machine, so all entries are in use. Whichever machines come last are shut out for up to 5 s, again and again. |

A refused send holds the endpoint's others up for 250 ms in every 5 s, and a detour may carry the shut-out pair. But two such spells in a row exceed the peer timeout, and no unprivileged process can
pin an entry or choose a route. So `join` refuses a job whose other machines alone exceed the table, and names the setting. We refuse nothing smaller, since any margin for other traffic would be a guess.
The price is that a larger job with very sparse traffic, which might have run, is refused too. MPI and NCCL jobs, machines that join later, and ranks in containers are not checked.
