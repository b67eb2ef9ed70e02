# Cheap commits

## The problem

[A commit](commits.md#cost) sent each rank's whole state to `copies` others, and waited for that. Under data parallelism nearly all of it is the same on every rank.
The aim was that a step with 25 MB of weights, and so 75 MB with Adam, gets at most 15% longer.

## Choices

| question | options | why the last |
|---|---|---|
| How is it known what is alike? | What DistributedDataParallel wraps; the caller marks buffers; **a vote on each buffer's digest.** | Local SGD and `no_sync` make wrapped weights differ. The digest was at first the copy's CRC-64, which cost nothing and [gave a wrong answer](bugs/alike_by_crc.md). It is now OpenSSL's GMAC. |
| Where is it kept? | In one further part that all ranks share; **each holder's copy has holes, which it fills from its own when needed.** | Restoring, inheriting and the stored format stay as they are. The price is that a disk gets every rank's whole part. |
| Does a commit wait? | Never; **unless the loop says `wait=False`.** | A commit that has returned is never lost, and programs rely on that. With alike data left out, the wait took 0.1 ms. |

`skip_alike` is off in a plain `Checkpoint`, since the digests need the whole copy before any of it can leave. [Without that overlap](checkpoints.md#saving-as-fast-as-sending), a save takes 1.3 times as long as a send.
`survive` at first always used it, and unlike weights then made a step 79 and 83% longer. So it now does only where there is a DistributedDataParallel.

All figures below are from while the digest was the CRC, except the one row that says otherwise.

## The limit

Each rank must still copy its state once, before the next step changes it. For 75 MiB, one core of this machine took 17 ms for a `memcpy`, 11 ms for the CRC alone, and 16 ms for both in stretches of 4 KiB.
That is 18% of an 89 ms step already. Non-temporal stores with prefetching took 13 to 14 ms, and were left out as code for one processor. So up to four threads share the copy, as far as the rank has cores.

## What each change gains

Milliseconds within one commit, with two ranks on four cores of a busy machine, and PyTorch 1.13. Each is the median of one run.

| | the commit |
|---|---|
| before | 44 |
| alike buffers are not sent, and each rank has one core | 29 to 32 |
| and each has two, which share the copy | 20 to 22 |

Of the 20 ms, 12 are the copy, and 7 are Python's walk over the objects, their encoding, and the check that they can be loaded. Nothing has been tried against those 7.

## The step

    sennit run -n 2 -- python3 bench/python/commits.py 6 1024 1

| 25 MB of weights | a step without a commit, in ms | longer, before | longer, after | with `wait=False` |
|---|---|---|---|---|
| a batch of 1 | 74 to 97 | 49, 49% | 21, 23, 24, 26, 28% | 20, 26, 27, 28% |
| the same, with GMAC as the digest, as it is now | 83 to 84 | | 23, 28, 28% | 24, 28, 32% |
| a batch of 64, with a slow BLAS | 910 to 1,065 | not measured | -2, 0, 3% | -1, -1, 6% |
| a batch of 1, and each rank has other weights; one run each | 53 to 60 | 61% | 76% | 55% |

**The aim is missed for a step of one sample.** The last row is 40 ms against 37 before, which one run cannot tell apart. Where weights are alike, a commit adds 18 to 25 ms, so it is met from steps of about 170 ms. More cores for each rank, and ranks on several machines, were not measured.
