# Matching in constant time, and cheaply when it is easy

**The problem.** A million entries in random order should cost at most three times as much each as a thousand, with ignore
bits on every receive. Yet nearly all real matches are at the front of a short queue, where one hash is a waste.

**The choice.** Entries wait in plain lists. A search tries the first four, and only then enters the list's tail into a hash
table: one for each ignore mask in use, with and without a source. So in-order traffic never hashes, at any depth, and an
entry is hashed once for each table. Four is a guess, and was not swept. Messages have at most 16 tables; a program that
cycles through more masks than that on a deep queue rebuilds one each time. `cancel` walks all receives.

**The wrong guess** was that constant time would be enough. It is all cache misses. These are nanoseconds a message for the
layer alone, both sides together, from `build/bin/micro-messaging --benchmark_filter=matching`; single runs on a busy machine.

| | early, 1,000 | early, a million | posted, 1,000 | posted, a million |
|---|---|---|---|---|
| e3b1e49, random order | 192 | 1,742 | 176 | 1,345 |
| cfd1e27 | 179 | 745 | 175 | 725 |

What cfd1e27 changed, all at once: huge pages for pools and tables beyond the default sizes; a pool that has emptied starts
again from its first slot, since a shuffled free list made even posting miss; buckets are fetched ahead while a tail is
entered; tiny payloads lie in the early record. Some of its prefetches did nothing, because g++ drops calls to a function that
only prefetches. 8ca1632 restored them, and any gain was lost in the noise.

**Where it stands**, at 4057ce0: medians of 7 interleaved runs, with the machine's 32 cores all busy. Add
`--benchmark_repetitions=7 --benchmark_enable_random_interleaving`, and `SENNIT_PROVIDERS=udp` for that row.

| 1,000, a million (ratio) | early, reverse | posted, reverse | early, random | posted, random |
|---|---|---|---|---|
| endpoints over udp | 580, 993 (1.7) | 418, 712 (1.7) | 597, 1,201 (2.0) | 439, 984 (2.2) |
| endpoints over shm | 387, 769 (2.0) | 422, 560 (1.3) | 484, 1,458 (3.0) | 291, 962 (3.3) |
| the layer alone | 184, 385 (2.1) | 141, 439 (3.1) | 201, 643 (3.2) | 165, 662 (4.0) |

Runs of one case differed by up to 1.8 times. **Random order over shm misses the aim**, narrowly, and by more on the fastest
runs (3.4 for early messages). What is left is a chain of dependent misses: the bucket, the entry and its neighbours in
the list, and then the sender's request and its neighbours. Unlinking lazily would spare the neighbours.

## The easy case

An 8-byte message to a posted receive, in a window of 64, both sides together (`--benchmark_filter=stream`; instructions
from callgrind; the best of 15 runs):

| | instructions | ns |
|---|---|---|
| cfd1e27 | 1,762 | 123 |
| the same as one translation unit | | 121 |
| one unit, with the entry points flattened | 1,281 | a fifth less |
| be5281e: a short cut for a whole message into a plain receive, and lists of pieces out of line | 1,411 | 97 |

The profile pointed at stalls in store forwarding, and removing one changed nothing: the path runs at about five
instructions a cycle, so only fewer instructions help. Flattening triples the layer's code and needs link-time optimisation,
so it was not kept at the time ([two-hosts.md](two-hosts.md) brought both in). A fetch-add went from 254 to 200 ns in the same commit, which also removed a `rep movs` and a `rep stos`
that g++ had chosen for copying a notice and for clearing a record.
