# A user's attempts on the new interfaces

Somebody who had not written them tried to make four new interfaces lose data, answer wrongly or hang. All trials used real processes on one machine, and Python. None cut a link, or called C or C++ directly.

## `survive` and `state.commit()`

Three ranks trained 22 small models in one loop, with accumulated gradients. One rank was killed just before a commit, and another between a `forward` and its `backward`. Each model's weights were compared with those of a run without faults.

Sixteen were exact at once. They had AdamW, several buckets, a static graph, an LSTM's carried state, tied weights, bfloat16, an averaged model, three schedulers, two normalizations of weights, a new group of parameters,
`get_extra_state`, a compressing hook, and a step that swallows exceptions. Six silently had other weights:

| the program | after [the fixes](commits.md) |
|---|---|
| The manual's loop over epochs, with a loader's worker that draws random numbers | exact, with the manual's new line that seeds each epoch |
| A tensor kept as an attribute of a parameter | exact |
| `gradient_as_bucket_view`, with gradients in the commit | exact |
| A hook that `train` registers | exact |
| A module's counter called `_hook_calls` | exact |
| A module's object that has both a lock and a changing number | refused, by its name |

The second column holds for PyTorch 1.13 and 2.13. A job that lost rank 0 and shrank kept each survivor's own state.

**Still open.** If only rank 0 commits, or commits once more at the end, the job waits without a word. It was ended after 45 s. The manual forbids this, but it is how people write `torch.save`.

## Identities

A peer streamed numbered messages and writes of 1 MB, and was replaced 20 times with shared memory and 20 times over UDP. Half of the old lives were killed and replaced at their address. The others were paused, replaced elsewhere, and woken
after `restarted`. Half of the time a receive had matched, and was dropped unread. No old message or write came through, none of a successor's messages was missing, and an outdated `restarted` was always refused.

## Regions that own their memory

On each of those providers, 600 regions under one key were closed or dropped while a peer wrote and read them. No view changed afterwards, and no read returned foreign bytes. An array outlived its endpoint.
Empty shapes and unusual dtypes worked, and impossible ones were refused.

## Plain data

166 tables and sets went through `all_gather`. Keys with their own hash were refused, also within tuples and frozen sets, and large honest tables with regular keys were not. If one rank refused, the other got `PeerFailed`.

**One wrong answer was found.** NumPy's string scalars lost their trailing zero bytes, so `{np.bytes_(b"a\0"): 1, np.bytes_(b"a"): 2}` arrived with one entry. That is fixed, and the trial now finds no wrong value.
