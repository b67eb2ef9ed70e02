# A second look where features meet

After the features of epochs, witnesses, fork and put-back had landed, a review read the code afresh, guessed where two of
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

## A third look

Another review did the same for introductions, the short paths, witnesses and checkpoints. Again each defect has a test that failed first.

| what met | what happened | the fix, and what it was chosen over |
|---|---|---|
| Put-back, and wildcards | A message that had matched by its tag, and was put back, overtook its sender's earlier messages with other tags (P2). | A message is numbered as it arrives, and not as it matches. |
| `restarted`, and kept sockets | An introduction that waited in the socket between two epochs was delivered after the application had reported its sender's restart (P5). | The address vector remembers the restart for endpoints that start later. |
| Exit notices, and `successor` | The successor of an aborted endpoint has the incarnation that a witness has declared gone. Anybody could fetch that notice, and end its sessions at will. | After epoch 0 a notice must echo a challenge. A new incarnation would have made the job's address table wrong. |
| A witness, and a second address | The kernel picks a port that is free at one address, but the witness needs it at all of them. With a quarter of the ports in use at another address, a job of two hung within 30 epochs. This is the likely cause of two rare failures of `tests/faults/crash_test.cpp` under load. | Ports are picked on the wildcard address. A witness on the exact address would share packets with a replacement. |
| The launcher as witness, and namespaces | Ranks that did not share the launcher's table still left the work to it, so a crash took the timeout. | The launcher's variable names its table, and not the key. |
| A reduction's exception, and the groups' lock | One that owned a group deadlocked as it was destroyed. | The engine holds a stand-in for it. |
| A failed group, and `close` | A rank that had heard of a mistake and left was blamed, as a failed peer, by one that the notice had yet to reach. | A closed peer is blamed only after the tree exchange. Telling all members before closing would cost the square of their number. |
| A named incarnation, and `remove` | The name outlived the number, so the first send to the address's next owner failed. | It goes with the number. |

These held:

- Requests and replies at full speed with random injects, buffered sends, fences, pieces, atomics, claims, cancels and truncation, over every provider, with
  small budgets, loss and encryption.
- Jobs of 2 to 5 ranks through 60 epochs of kills, revokes, closed endpoints, short `recover` timeouts and kills during `finish`.
- Checkpoints through 400 epochs of kills and revokes at random moments. Mappings and descriptors stayed level. The resident size
  over `direct` grows, from 16 MB at epoch 100 to 27 MB at 1,500, but the heap in use stayed between 2.3 and 3.7 MB from epoch 150 to 900: the rest is free heap.
- Buffered MPI sends beyond the room for copies, with wildcards, truncation, `MPI_Ssend`, and a receiver that sleeps 12 s after its sender has reached `MPI_Finalize`.
- On reading alone: nonces across sessions, epochs and forks; replayed introductions; the relay's checks; and the rule for minorities.

Three gaps remain. A message that is put back can still overtake one with another tag that its sender is *holding* under backpressure, since held messages have no
place in the receiver's order. A fixed `SENNIT_PORT` at two addresses of a machine still gets no witness. And a stranger who binds a dead
endpoint's port before the witness does prevents the proof. In the last two cases the crash is reported after the timeout.
