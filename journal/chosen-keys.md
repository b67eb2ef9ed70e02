# Which incarnation a chosen key is for

**Problem.** A process that restarts at its address may choose its old region key again, and a write that was meant for the old memory then lands in the new. Ten pages in [bugs](bugs/README.md), from
[chosen_key_reaches_new_incarnation](bugs/chosen_key_reaches_new_incarnation.md) on, each added a way to fail the *first* access and to let the next one pass. That needed a guess at whether the caller had read the failure, in a queue, a request or
the plug-in. Two holes stayed: an address alone, and a failure that a device held back. An endpoint that read events had no protection at all once the successor had spoken first.

An independent study of 9eaccee6, made by a model, proposed that such an access be only for an incarnation that the caller has named, and fail after a restart until the caller speaks again.

## The rule

Only the initiator knows whom its program has named, and only the target knows whether a key was chosen. So each access carries one byte, the error with which to refuse it if its key was chosen, and `Responder::refusal_of` enforces that.
`Stack::refusal_of_chosen_keys` fixes the byte at the post, and a session that opens with another incarnation sets it for what has waited. A drawn key is never refused, since it proves its incarnation itself.

| the caller has inserted | the session is with | an access under a chosen key |
|---|---|---|
| an address alone | anybody | fails with `ambiguous_restart`, or with `peer_restarted` once a restart was seen |
| an identity, or `@first` | that incarnation | succeeds |
| the same | another | fails with `peer_restarted`, until `restarted`, a new identity or `forget_keys` |

This deleted `FailureSite`, `set_holding_failures`, `reads_no_events`, `draws_keys` with its bit in both handshakes, four sets in the messenger, and the restarts that endpoints shared with later ones.

## Options

- **Refusing at the initiator** needs to know whether a key was chosen. No key can show that ([marked_chosen_key_reaches_successor](bugs/marked_chosen_key_reaches_successor.md)), and a flag in the handshake covers only domains that never choose one. Every program that inserts addresses would have had to change.
- **A flag in the record's first byte** costs no byte, but a write has none left. The accumulate's header was full too, so its `has_tally` now shares a byte with the type.
- **Letting each insert of `@first` mean the present incarnation** would have spared `forget_keys`. But Python inserts a peer that is given as text at every call, which would have ended the protection unseen.
- **Making libfabric clients insert a name again,** as the study's rule would. A server that gets new keys in messages would then fail for good, against the manual's "the next operation reaches it afresh".
  The plug-in instead calls `forget_keys` at the moment when `fi_cq_readerr` hands a peer's failure to the client. That is a fact and no guess, and whatever was posted earlier keeps its refusal.
  A host and a port mean `@first` there, since libfabric has no other word for it.

**A wrong first idea** was to drop the old name when the failure is read. MPI admits only named incarnations, and `restarted` needs the name to refuse the old life. So `forget_keys` keeps the accepted successor beside the name.

**What stays of the old mechanism.** The first access that finds a successor fails at the initiator, also under a drawn key, because the header promises that. It happens once for each address vector, so new endpoints get through.

**A caller that was missed.** The torch back end leaves word of a finish, or of a failed exit, through an endpoint of its own and under chosen keys. It gave addresses alone, and it ignores errors there, so every word was refused unseen.
`torch_failed_exit_passes_for_finished` and three other tests failed. It now gives the ranks' identities.

## A host and a port in libfabric

A client inserts a host and a port, and writes under the key 7. In one run 7 is a constant of both programs, and the server has only just started, so the write must land. In another, an earlier server has passed 7 on by other means and died before any packet of the client's reached it.
The client's calls are the same, and so are the new server's calls and packets. Comparing the server's age with the time of the insert does not help, since a client may start before its server. Refusing both would end every client that is given its peer's address on a command line.

Only the client can say which it means, and libfabric has two ways: a name from `fi_getname` holds the incarnation, and a key from `FI_MR_PROV_KEY` proves it. The author of the rule found this case, and another model wrote the proof.

## Cost

One byte in each read, write and atomic, and one look into the array of names at its post, in place of two looks into sets. An access that is refused takes a round trip, where some were refused as they were posted.

By callgrind, over shared memory in one thread and without LTO, a write of 8 bytes and its completion took 6,162 instructions where they had taken 6,154. A send with its receive took 5,426 and 5,420, which is
[the look for replacements](bugs/other_domain_hears_of_successor_late.md). Times on that busy machine varied twofold between runs, and so showed nothing.
