# Accumulates of any size

**The problem.** An atomic on a vector stopped at 4 KiB, was copied at both ends, and took a locked instruction for each element. It had a fifth of a write's speed. A farm of shots also
needs each image added exactly once, although its sender may die in the middle, or be cut off and come back.

## What is atomic

| option | |
|---|---|
| Lift the limit of `atomic` | A locked instruction for each float is the whole gap, so this could not reach a write's speed. Dropping it would break `atomic`'s agreement with `std::atomic_ref`. Not built. |
| **A new call, with vector instructions under the domain's lock** | Chosen. It promises what MPI's accumulate does, and `atomic` keeps its own promise. |

## Exactly once

| option | |
|---|---|
| Keep the whole operand at the target, and apply it when all has come | It takes an image of memory for each sender and a second pass through it, and still needs a record of which shots are in. Not built. |
| **A tally in the target's memory, which counts the elements that are done** | Chosen. It costs a load and a store for each 16 KiB. Any rank can finish what another began, two at once do no harm, and it lies in the program's own memory, so a checkpoint holds it. |

The price is that a shot whose two computations differ in rounding gets some elements from each.

## Speed

Over shared memory the values are combined straight from the bounce buffer. Over the network they pass through a block of 16 KiB, since the transport reports bytes only after it has
copied them. The kernels use 16-byte vectors, which every x86-64 and Arm has. Wider ones were not tried, since memory sets the pace.
