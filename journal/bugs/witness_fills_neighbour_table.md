# A witness could be made to fill the machine's table of neighbours

**How it showed.** By reading only. The table is shared by all namespaces of a machine, so the attack was not tried.

**Cause.** A witness cannot tell who asks, and answered up to 50,000 packets a second. Each answer to a forged address of the machine's own subnet makes the kernel look for that neighbour for 3 s, which takes one of the table's 1,024 entries. Meanwhile the answer
is charged to its socket, so one socket stops itself after about 280. But each vacant port has its own, and half of all answers left from fresh ones. On a subnet of more than 1,024 addresses, a sender that can forge sources could thus keep the machine
from reaching any neighbour that it did not know yet, for the minute after an exit. Endpoints answer unknown addresses only 20 times a second, for this very reason.

**Fix.** That rate would not do here, since a thousand machines may rightly ask at once. Their answers leave at once, and forged ones do not. So a witness gives no answer while its vacant ports together hold 64 KiB of unsent ones. That is about 160 lookups at a time, with those from fresh ports.

**Test.** `Witness.StopsAnsweringWhileItsAnswersWaitForNeighboursThatDoNotExist` forges one address, which takes one entry, and counts the answers to 2,000 packets. Without the limit there were 1,268. An honest asker is answered again once they have gone.

**Cost.** One `ioctl` for each answer. Under such an attack an exit may be reported as `peer_unreachable`, at the timeout, to peers that were not among its latest 64. Notices to machines that are down count towards the limit, and can delay answers by 3 s.
The limit is for each witness, and without `sennit run` a machine may have several.
