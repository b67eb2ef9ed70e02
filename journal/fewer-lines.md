# A shorter data path

**The problem.** The data path was to have fewer lines than at 9eaccee6, apart from the cipher. Fan-in and [the turns of many peers](cost-per-byte.md#many-peers) had taken it from 5,642 to 5,994. It now has 5,623. This counts them:

    cat src/reliable/{send,receive}/* src/reliable/{short_path,packet_protection}.* src/lanes/* src/wire/{burst_codec,session_packet}.* | wc -l

That leaves out the ciphers, with their keys and the 22 lines of `packet_run.hpp`, which is their argument. An earlier count had about 110 more lines at each commit, but did not name its files.

## What went

| | lines | what it had gained |
|---|---|---|
| Sending from a registered region without a copy | 237 | Nothing: see below. |
| A second parser and writer for the short path's packet | 67 | Not measured by itself. The general ones are inlined there. |
| An object around each snapshot | 31 | It cost an allocation. |
| Prefetching a lane's place, and the source of a read's next snapshot | 16 | Without them, transfers took 95% to 105% of the time, in eight paired trials on a Zen 3. |
| A second account of unfinished bursts, a second way to copy part of a snapshot, and functions with one caller | about 40 | |

## No device reads the application's memory

On a provider that needs registration, an unencrypted packet could name its payload in a registered region. That took a table of keys, a gather list for each burst, and a queue of payloads that a device might still be reading.
Encryption is now the default, and never used it, yet every region was still registered with the device. Without encryption, each packet was built by itself, and the checksum read every byte anyway, which it can copy as it goes.

These are ms for a GB of 1 MiB transfers between registered regions over `direct`, with `SENNIT_ENCRYPT=0`, on an idle Zen 3. Each is of two runs in turns.

| | send | read | write |
|---|---|---|---|
| from the region (0586ef71) | 451-466 | 238-417 | 319-370 |
| from the endpoint's buffer | 384-505 | 254-405 | 227-471 |

The ranges are wide, and show no gain. `direct` only emulates an adapter, and a real one that also computed the checksum might gain. 0586ef71 has the code.

## What stayed

Each of these was switched off between passes of 256 MiB, 15 times in each of two runs, with four cores a side.

| without | sends, % of the time | reads |
|---|---|---|
| each lane copying its own part of a reply | 97, 103 | 125, 112 |
| leaving a copy to the lane that read it for 30 µs | 101, 105 | 100, 101 |

The second gains little, but has never lost, here or [at first](lanes.md#what-each-change-gains).
