# A second review of security

By a reviewer who had written neither the code nor [the first review](review-security.md).

## Found

| bug | who can do what | |
|---|---|---|
| [torch_rank_led_to_other_job](torch_rank_led_to_other_job.md) | A stranger leads a rank into another job of the same user. | fixed |
| [torch_unnamed_stores_mix](torch_unnamed_stores_mix.md) | The same, where the two stores cannot be told apart. | fixed [later](review-values.md) |
| [stat_opens_any_file](stat_opens_any_file.md) | Another user makes root's `sennit stat` open any file, or hang. | fixed |
| [mpirun_sends_launchers_key](mpirun_sends_launchers_key.md) | A listener gets the key of an encrypted `sennit mpirun` under `sennit run`. | fixed |
| [lease_blocks_trace](lease_blocks_trace.md) | Another user blocks the opening of an endpoint, or a launch, for 45 s. | fixed |
| [forged_shape_kills_rank](forged_shape_kills_rank.md) | A holder of the key kills a Python rank. | fixed |
| [python_gather_believes_length](python_gather_believes_length.md) | It fills a Python rank's memory with 8 bytes. | fixed |
| [colliding_keys_hang_loading](colliding_keys_hang_loading.md) | It keeps a Python rank busy for hours. | fixed |
| [candidates_pile_up](candidates_pile_up.md) | It makes a surviving job's member grow without bound. | fixed |
| [rejection_outgrows_packet](rejection_outgrows_packet.md) | A made-up packet of 13 bytes draws 74. | fixed |
| [stale_challenges_are_answered](stale_challenges_are_answered.md) | Padding had disabled a guard against overload. | fixed |

Somebody else later took the fixes of the last nine out of the code again, and saw their tests fail: eight in C++, four in Python, and the check of `python_gather_believes_length`.

## The fuzzers

All ran clean, under the address and undefined-behaviour sanitizers, on busy cores.

| target | seconds | inputs | |
|---|---|---|---|
| `collectives` | 2 × 600 | 327,048 | |
| `saves` | 2 × 600 | 216,857 | |
| `groups` | 2 × 600 | 73,530 | It is new, and calls the public `split`. With the check of a rank's own colour taken out, its corpus fails at once. |
| `packets` | 2 × 360 | 579,739 | The harness dropped `payload_lost`, so no filler had ever reached messaging. Now it does, and any packet may be marked as filler. |
| `bootstrap` | 240 | 2,130,792 | It reaches the adapters in requests and tables. |
| `membership` | 240 | 7,559 | It reaches both stages of suspicion, and garbles their counters. |

## Tried with programs, and found sound

- **Answers that a peer never reads.** 30 million messages that nobody receives cost 8 MB. Of those that are received, each costs 8 bytes: a session is ended at 23 million and 185 MB, and all peers together are stopped at 1.9 GB. After that
  honest peers' sessions are ended too. So the state is bounded, and SECURITY.md now gives the figures. A smaller pool for all would end the sessions of honest senders with deep queues, which is the worse bug.
- **Amplification.** A path challenge that lacks any of its padding draws nothing, and a padded hello without it only a refusal. A replayed one draws at most three answers of its own size (`tests/security/amplification_test.cpp`).
- **Crossing introductions.** 4,000 first contacts, half of them encrypted, with 30% loss, reordering and 200 replays each. No session ended, all data arrived, and no nonce was used twice.
- **The age of packets.** 2 million packets between clocks that drift by up to a thousandth: the oldest that was admitted was 8.49 s old. If the sender's clock stands still, what it sent just before passes for new once it has woken and answered.
  That sender is alive, and would send those bytes again. SECURITY.md now says so.
- **Session ids.** In 4,000 sessions between the same two addresses, no bit of an id was biased, either alone or against a nonce or the other direction's id.
- **The witness's limit** holds, and honest askers are answered again afterwards.
- **Forged tensors** whose shapes overflow are refused by torch.

## By reading only

- The signature and mask of the hop to a relay. Their five tests alter every byte, and pass.
- The short path cannot send filler unmarked, since a turn that leaves bytes unsent withdraws the prediction.
- A stranger at a likely adapter's port gets only sealed challenges. Passing them on moves nobody, since a path is taken from the signed `via`.
- A forged counter of suspicion can wrap. That does no more than a forged exit, which any holder of the key can report.
- Each address that a holder of the key names as a replacement's takes an entry in the monitor's address vector, for good. The bound on contacts limits the rate, and `Limits::peers` the number. Removing the entry would not end the growth, since an endpoint keeps a little for each address that it has tried, and a lower cap would in time refuse a long job's true replacements. No test shows it, because that needs a forger of very many reports.
- The fixes of `written_off_rank_still_writes` and `restart_takes_anothers_address`. Nothing was found beyond what their pages list as left.

## SECURITY.md

Each sentence was compared with the code. These did not hold. The table at the top is unchanged.

| sentence | what was changed |
|---|---|
| Another user "cannot make a call block", "diverts no session"; root may point `sennit stat` at any process | The code. |
| A peer with the key "crashes no one, hangs no one, and causes bounded state" | The code, four times. |
| With encryption `sennit mpirun` does not pass the key on | The code. |
| A packet that fails admission "draws at most 13 bytes" | The code, so that no answer is larger than its packet. And the sentence: the answer may have an envelope, and a signed hello draws a hello. |
| A replayed hello draws "one small answer" | The sentence: it has up to 512 bytes, and a hub may send three. |
| ICMP can only make a minority stop waiting | The sentence: or a replacement. |
| A trace in another user's file is refused | The sentence: root's is taken. |
| Shared liveness | The sentence: it left out the witnesses' table. |

Those on the key file, shared rings, local peers, passed descriptors, the UDP port, encryption, exit notices, paths, relays, the bootstrap server, regions and guessing hold as they stand.

## Changed tests

| test | verdict |
|---|---|
| `bootstrap_answers_pile_up`, and the count of adapters in its request | Needed, and as strict. Without that byte the check refuses to run, and with the bounds taken out of the server it fails at 330 MB. |
| The dissector's test has tshark try heuristics first | As strict. It only keeps a port that another protocol has registered from deciding. The old script still fails the new test, which does without that option. |
| `P4-bounded`, under replays | Stricter: such runs were exempt. |
| `P5-fresh` | It only adds conditions, and a mutant. |
| The fixture of `DormantSession` | As strict: the assertions are the same, and the old timing has a test of its own. |
| `mpirun_sends_encryption_key` | As strict. It looks for the keys themselves and no longer needs a packet's format. It fails on 0.3. |
| `relay_mask_leaks_session_id` | Stricter. It fails on 0.3, with a forged message. |
| `notices_grow_without_bound` | As strict. It fails on 0.3, at 201 MB. |
| `torch_takes_strangers_key` | Stricter, through its control. This review has changed it again: the stranger now names the victim's store, or it would be turned away before its key mattered. Nobody else has checked that yet. |
