# Review of old incarnations, and of the security fixes

By a reviewer who had not written the code.

## Found and fixed

- [forged_value_reads_memory](forged_value_reads_memory.md): the loader of Python values let a peer reach other memory, crash a rank or hang it.
- [written_off_rank_still_writes](written_off_rank_still_writes.md): `recover` shut a lost rank out of the job's endpoints only.
- [restart_takes_anothers_address](restart_takes_anothers_address.md): a restarted rank got another's messages, and `refresh` failed for good.
- [fast_clock_admits_old_packet](fast_clock_admits_old_packet.md).

## Tried, and found sound

- Jobs of four ranks in `all_reduce`, with and without `survive` and encryption, were twice suspended as a whole for 9 or 14 s, at once and rank by rank. None failed. What a waking process drops was never acknowledged, so nothing that was confirmed can be lost.
- Three threads call `restarted` at once while domains come and go (`Replaced.ThreadsMaySaySoAtOnceWhileDomainsComeAndGo`). The thread sanitizer reports nothing. No lock is held while another domain's is taken.
- `written_off` in a collective's notice now has a test, `CollectivesUnderFaults.OnlyTheRankThatWasReplacedIsToldThatItIsWrittenOff`.
- By reading only: crossing introductions, a peer's clock that has stood still, the signature and mask of the hop to a relay, the masks of session ids, the keys of torch and `mpirun`, and the witness's limit.

## Limits

- Outside a job, `restarted` refuses whoever was last met at the peer's old address. If another process has taken that address and called since, it is refused for good. It cannot be told from a later life of the peer, which must be refused, so the header says to use `replace` there.
- A machine whose clock stands still while it is suspended took the packets in its sockets for as young as they were before. That [has since been fixed](suspended_machine_takes_old_packets.md).

## The fuzzers

`.ci/run fuzz` runs every target in the folder, and so `collectives` and `saves`. Each fix was taken out in turn:

| taken out | found in 30 s |
|---|---|
| the checks of a save and a restore | Yes. |
| the bound on a bundle of `all_to_all` | No, though the code was reached. The corpus now has three inputs that show it. |
| the check of a notice's code | No: the target judged a failure by the very function that it should test. It now looks at the code itself, and finds it. |

No target reached `Group::split` until [the second review](review-security-2.md).

## Changed tests

| test | verdict |
|---|---|
| `P4-bounded`, under replays | Stricter: runs with replays were exempt, and now have a bound. |
| `P5-fresh`, in the simulator and between processes | Only adds conditions. The mutant `takes_old_packets` is caught. |
| The fixture of `DormantSession` | Needed, since a reset of 11.5 s must now be ignored. The tests' assertions are the same, and a new one covers the old reset. |
| `bootstrap_answers_pile_up` | Stricter. Its request must draw a refusal that names its contents, so a stale format fails the check. |
| `mpirun_sends_encryption_key` | As strict. It must hear `mpirun`'s own key, and shows that this key alone admits no rank. |
| `relay_mask_leaks_session_id` | Stricter. It fails on any shared mask, and if it saw too little. |
| `torch_takes_strangers_key` | Stricter. Its control must get in by the same entry of the store. |
| `notices_grow_without_bound` | As strict. It demands that its notices were taken for real ones. |
