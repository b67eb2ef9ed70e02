# A review of the later fixes in security, and of torch's finished ranks

By a reviewer who had written neither the code nor [the review before](review-security-2.md).

## Found

| bug | | |
|---|---|---|
| [torch_refuses_own_store](torch_refuses_own_store.md) | Honest torch jobs no longer started. | fixed |
| [torch_unnamed_stores_mix](torch_unnamed_stores_mix.md) | It was open. The same design settles it. | fixed |
| [torch_stranger_serves_store](torch_stranger_serves_store.md) | That design's price: a stranger's forwarder is taken, like an honest one. | fixed later |
| [torch_crashed_rank_passes_for_finished](torch_crashed_rank_passes_for_finished.md) | A receive waits for its timeout after a rank's exception. | fixed |
| [torch_inquiries_put_error_off](torch_inquiries_put_error_off.md) | An error comes after more than 10 s. | fixed |
| [slow_loading_is_refused](slow_loading_is_refused.md) | An honest value is refused, by the clock. | fixed |
| [shared_numbers_collide](shared_numbers_collide.md) | A holder of the key still keeps a Python rank busy for hours. | fixed |
| [stranger_stops_count_of_launches](stranger_stops_count_of_launches.md) | Another user lets a late rank into the next job. | fixed |
| [fuzzers_skip_their_corpus](fuzzers_skip_their_corpus.md) | CI fuzzed from one input for each target. | fixed |

## Tried with programs, and found sound

- **Honest torch jobs**, on two machines with two adapters each: torchrun with the static and c10d rendezvous, and standalone; a name that its own machine knows as 127.0.1.1, with that name or either address on the other;
  nested `PrefixStore`s, a `HashStore`, subgroups, and a second default group. Under torchrun, `--master_addr localhost` on the first machine fails in torch itself, which passes that word on to the others.
- **The hop to a relay.** Each bit of the envelope flipped, with its checksum mended; packets cut short or lengthened; and envelopes, tags and masked ids moved from one packet to another. Each went to the relay, right after
  the genuine packet, and to both ends. None was taken (`RelayPort.NothingThatIsCutAndPasted*`).
- **`written_off_rank_still_writes`.** The rank was paused amid small writes, writes of 64 MB or atomics, over both providers. Its session was open, in another domain with another key and a timeout of a minute.
  No byte changed after `recover`.
- **`restart_takes_anothers_address`.** The newcomer holds the other rank's fixed port while it joins, which was made to last over 5 s. Of 3,008 sends to the dead rank, none succeeded, and none reached it.
- **Python's values.** Colliding flags and titles of fields, and flags of a million bits, take no time. The count of probes puts keys into the same order as a real `set` does, at seven sizes.
- **A torch rank's exception**, with 20% loss: the others still finish the collective that it had finished, and their next one fails at once.

## By reading only

- The fixes of `stat_opens_any_file`, `lease_blocks_trace`, `mpirun_sends_launchers_key`, `python_gather_believes_length`, `forged_shape_kills_rank`, `candidates_pile_up`, `rejection_outgrows_packet` and
  `stale_challenges_are_answered`. Nothing was found.
- **The count of launches.** Another user cannot read or change it, and links, pipes and leases at its name lead nowhere. It can see that the file exists, and can stop the count by filling `/tmp`.
- A torch rank that is killed after it has left word counts as finished. All sends that it had waited for have been received by then.

## Changed tests

| test | verdict |
|---|---|
| `torch_takes_strangers_key`, as the review before changed it | Needed, and as strict: a rank that was altered to take the store's key failed it. That change has gone with the stores' names. |
| The fuzzers' harness passes on `payload_lost`, and marks packets as filler | It only adds. The flag is the wire's, and 7 inputs of the corpus reach `RecordInput::payload_lost`. But CI did not read that corpus. |

This review changed three tests itself, and [a later one](review-tests.md) has checked those.

- `torch_takes_strangers_key`: the stranger leaves its mark in the victim's store, or the control would fail. The altered rank fails this version too.
- `torch_rank_led_to_other_job` and `torch_unnamed_stores_mix`: the stranger is now a second user, and copies marks too. The trial with an altered name has gone with the names, and the honest job has moved to `torch_refuses_own_store`.
  Each fails on the code before its fix.
- The test of a lease on the count of launches now also demands that they are counted.
