# Machines that are slow for each packet gave live peers up, with no fault injected

**How it showed.** In simulation, with no fault: all-to-alls on hosts that take 200 to 400 µs for a packet, one seed of twelve at 100 µs where tunnels fall silent, and a gather from 7,999 strangers at 150 µs.

**Causes.** A census of one host's packets showed that its own probes starved the proofs. The first windows did not: they were over within a second, so sharing them was not tried.

1. Each process had a trickle of 100 probes a second that no answer had paid for. With 64 processes that is 6,400, on a link that carries 5,000. The queue overflowed until the tunnel fell silent.
2. The gap of an overloaded machine allowed for the questions that it is asked, and not for those that it asks. With 504 sessions it was still no hub. It sent 2,300 packets a second on a link of 2,500, and could hear next to nothing.
3. A hub behind a queue of seconds answered thousands of path trials and sent copies, while its peers took the delay for loss.

**Fix.** The processes of a machine share one trickle of 400 probes a second, which changes nothing for up to four of them. An overloaded machine's gap counts both directions.
A process whose packets keep waiting for over 50 ms before its link says that it is behind, and is spared as [a slow root](slow_root_is_given_up.md) is. All nine cases of the check now pass, and so does D below.
[A gather from strangers at 170 µs](strangers_overload_slow_root.md) does not.

**Tests.** The scenario `overload_gives_up_live_peers`, and two of `AllToAll.GivesNobodyUp...`. The test of an overloaded machine's gap now expects twice the figure.

**Cost.** An overloaded machine becomes a hub at 285 sessions and not 570, so [a fault of one port](hub_error_is_late_amid_trouble.md) is then late in smaller jobs. A process that has run out of earned probes opens the machine's shared memory.
In 40,000 fault seeds no new failure showed.

**Attempts that failed.** The figures are failures. A is `all-to-all --ranks 64 --per-host 8 --size 100K --tunnel-us 400`, B `all-to-all --ranks 128 --per-host 64 --size 20K --real-machines --tunnel-us 200`,
C `all-to-all --ranks 64 --per-host 8 --size 100K --real-machines`, and D `hub --round-trip-us 1000 --socket 8M --queue 4M --sending --tunnel-us 200`. The last column is for fault seeds from 2000641000001.

| | A | B | C | D | live peers given up beside broken relays |
|---|---|---|---|---|---|
| before | 5,641 | 16,637 | 1,225 | 72 | 0 of 40,000 |
| no path trials at all | 41 | 16,684 | 0 | 0 | |
| no trials while the link counts as overloaded | 152 | 16,632 | 0 | 0 | |
| no quick trials then | 900 | 16,626 | 0 | 0 | |
| no hurry then | 443 | 16,647 | 0 | 0 | 5 of 5,000 |
| no hurry then, if the peer's machine answers others directly | 427 | 16,630 | 0 | 96 | 2 of 10,000 |
| no hurry then, with over 16 searches | 3,667 | 16,645 | 0 | 0 | |

A link also counts as overloaded after a short queue amid loss, which is why detours suffer.

These were tried on the way to the fix, when A had 6,612 failures and B 16,623.

| | A | B |
|---|---|---|
| The trickle and the last retries divided by the number of busy neighbours, while overloaded | 5,482 | 16,651 |
| One trickle of 100 a second for the machine, at all times | 5,299 | 0 |
| That, and no guesses at paths while behind | 3,050 | 0 |
| That trickle, a budget for trials, and a gap that grows with the link's queue | 74 | |
