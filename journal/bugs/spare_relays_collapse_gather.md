# Spare relays make a gather of 8,000 collapse: 4 of 7,999 messages arrive

**How it showed.** In a simulated gather of 8,000 at 150 µs a packet, 4 of 7,999 messages arrived. It had finished before spare relays came in.

**Cause.** A machine that had met only a neighbour took that as its spare, so a thousand relays passed trials on to the late root, and not 64. A trial through a live member of the pool draws no answer from the member itself, so nothing showed that the pool was there.

**Fix.** While a process needs spares it also pings each relay that it tries. Once four members of the pool have answered its machine, it leaves the spares alone.

**Test.** The scenario `spare_relays_collapse_gather`: all 7,999 arrive. `AddressVectorOfAbsentMachines.HasADetourByAnyMachineThatHasEverAnswered` still holds.

**Cost.** A few pings for each machine that searches. The gather's senders send 181,000 packets, where they sent 1,000,000.

**Attempts that failed.** Slowing each spare by the number of machines in the job also passed (155,000 packets). But with 8,000 absent addresses a spare would pass one trial in 80 s, which loses the detours that spares are for.
