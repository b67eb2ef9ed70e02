# The caller says which incarnation is meant

## The problem

`restarted(peer, address)` must drop the old life's waiting messages and keep the successor's. At the old address, with one life met and nobody answering,
[two histories look the same](bugs/restarted_takes_only_known_life_for_old.md) and need opposite results. The library guessed, and lost a successor's message.
C++ could give an incarnation as a second number. C and Python could not.

It also guessed about a process that it had met at a peer's old address. That was presumed to be replaced, and the presumption was withdrawn when the address was inserted again, whoever was there.

## Options

| option | verdict |
|---|---|
| A better guess. | There is none. The bug's page lists the five that were weighed. |
| Put the incarnation into `Address`. | Programs compare addresses, bind to them and use them as keys, and a restarted process must be able to have its old one. All of that would silently change its meaning, and `sennit_address` its size. |
| Always refuse a bare address. | It is the simplest rule, but breaks every program that follows the documents, though the call is right whenever the peer has moved, the successor answers, or no message waits. Python's `restarted` is new, so it does this. |
| A second type, `Identity`, and a refusal only where the answer matters. | Chosen. |

A bare address now means whoever answers there. If nobody does, and messages wait that are not those of a named predecessor, they stay and the call fails with `ambiguous_restart`.
The text of an identity always has 16 digits after the `@`, so that a cut one is refused and names no other life.

Nothing is inferred from the insertion of an address any more. A life that was met at the old address, and that nobody has named, is refused until its identity is given.
To let it in instead would let an old life write, since it may be a later life of the peer that has been replaced in its turn. So the process still keeps a second list, of those that wait to be identified.

## A ping that met only the end of the old session

`Replaced.WhatASecondLifeHasLeftAtClosingGoesIfAnythingShowsThatItIsOld` failed once over shared memory. Beside a build on four cores it failed in 82 of 993 runs at 06e6643e, always in the case where a third life answers.

The second life had closed, but the receiver had not yet read that. So `restarted` sent its ping into the old session, which ended with `peer_closed`. That was taken to show a vacant address, the third life was never asked,
and the old message stayed. With identities alone the same race gives a needless `ambiguous_restart`.

If messages wait for the answer, a ping that ends with the closing or exit of a session that was already open is now repeated once. To repeat it after every failure would double the wait at a silent address.
