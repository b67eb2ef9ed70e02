# A second look where features meet

After the features of epochs, witnesses, fork and put-back had landed, somebody who had written none of them read the code, guessed where two of
them meet, and tried the guesses. These were real. Each has a test that failed before its fix.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| An epoch's end, and shared memory | In a ring of four that lost a fifth rank 30 times, 21 of 60 errors on two ranks named a live neighbour. | The neighbour falls silent, as it does over the network, so the error is always the monitor's. Reporting `revoked` at once would have named nobody. |
| `recover`'s timeout, and `wait_for_replacements` | Each call began the wait afresh, so short calls never shrank the job. | The wait counts from the first call. |
| `recover`'s timeout, and Python | The binding revoked before each call, so a second call ended the epoch that the first had begun. | It revokes once for each recovery. |
| `recover`, and a lack of descriptors | It threw half-way into the epoch. The next call reported that nobody was lost, unlike the other ranks'. | The report is kept before anything is opened. |
| Put-back, and a failed session | The message was delivered after the failure. | The receive that would have had it fails. See [python.md](python.md). |
| Put-back, and a peer's number | After `restarted` at another address, or `remove` and `insert`, an old message was delivered as the new peer's. | It is refused. An address in every completion would have cost the short path. |
| A reduction's operation, and the groups' lock | An operation that owned a group deadlocked as it was copied or destroyed. | The engine only refers to it. |
| `close`, and its deadline | No FIN was sent, and peers waited for their own deadline. | One is sent all the same. |
| A second claimant, and a pause | A holder that was silent for 1 s lost its rank. | The question fails as any operation does. A restart after a machine's death now waits for the peer timeout. |

What cannot be mended: of several receives that run at once, a later one may have shown its message before an earlier one is given up. The
messages matched in order, and the only other choices are to lose the first or to ignore the cancellation.
