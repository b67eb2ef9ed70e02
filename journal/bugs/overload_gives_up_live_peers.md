# Machines that are slow for each packet give live peers up, with no fault injected

**How it showed.** In simulation, with no fault: all-to-alls on hosts that take 200 to 400 µs for a packet, one seed of twelve at 100 µs where tunnels fall silent, and a gather from 7,999 strangers at 150 µs.

**Cause.** There are at least two. From a quarter of the deadline on, searches for other paths add hundreds of packets a second to a link that is already full. And the first windows and keepalives
of 64 processes on one host exceed what it carries, with no trials at all.

**It is open.** No attempt cured all the cases, and those that helped cost detours. None is in.

**Test.** `tests/bugs/overload_gives_up_live_peers`, an expected failure.

**Attempts that failed.** The figures are failures. A is `all-to-all --ranks 64 --per-host 8 --size 100K --tunnel-us 400`, B `all-to-all --ranks 128 --per-host 64 --size 20K --real-machines --tunnel-us 200`,
C `all-to-all --ranks 64 --per-host 8 --size 100K --real-machines`, and D `hub --round-trip-us 1000 --socket 8M --queue 4M --sending --tunnel-us 200`. The last column is for fault seeds from 2000641000001.

| | A | B | C | D | live peers given up beside broken relays |
|---|---|---|---|---|---|
| as it is | 5,641 | 16,637 | 1,225 | 72 | 0 of 40,000 |
| no path trials at all | 41 | 16,684 | 0 | 0 | |
| no trials while the link counts as overloaded | 152 | 16,632 | 0 | 0 | |
| no quick trials then | 900 | 16,626 | 0 | 0 | |
| no hurry then | 443 | 16,647 | 0 | 0 | 5 of 5,000 |
| no hurry then, if the peer's machine answers others directly | 427 | 16,630 | 0 | 96 | 2 of 10,000 |
| no hurry then, with over 16 searches | 3,667 | 16,645 | 0 | 0 | |

A link also counts as overloaded after a short queue amid loss, which is why detours suffer. Sharing the first window among a machine's processes has not been tried.
