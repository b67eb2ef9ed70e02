# Training goes on from the last commit

## The problem

In 0.4, `survive` found the start of a step by itself, with `sys.settrace`, bytecode and hooks, and checked its guess by replaying. Eight bugs stayed open because two loops could not be told apart.
With PyTorch 2 it also lost a scheduler's step, and its hooks broke `torch.compile(fullgraph=True)`. It gave every rank one rank's state, so buffers, random generators and shards could not be exact.

The loop now says where it may go on, as in Horovod's elastic training, and each commit is one version of a `Checkpoint`.

## What a commit holds

| option | result |
|---|---|
| The loop lists tensors and plain values, and loads them itself. | A trial of 46 lines was exact through 27 kills. But every old program needs new code for loading, and whatever it forgets is silently wrong. |
| Each object's `state_dict`, with the generators. | Not built. It leaves out gradients, modes, plain attributes and buffers that are not persistent, and an optimizer's `load_state_dict` casts its tensors. Each of these already had a bug's page. |
| The graph of objects, restored in place. | Chosen. |

An object is known by the path on which it was found **when `survive` began**, and not at the commit. Only that path is the same in a replacement: a loop may swap two models, or set `state.best = model`.
Survivors and replacements load a commit by the same code, so what a replacement could not load is known as it is committed.

A module's attribute of an unknown class, such as a configuration, cannot be sent without pickles. To refuse all would refuse most real models, and to skip them would hide a counter. So each commit hashes a pickle of it,
which is never loaded, and refuses one that has changed. At first an object that could not be pickled was skipped whole, and a review showed that a log file then hid a counter beside it. Now only the file or lock itself is skipped.
That review also forgot to put a scheduler into `State`, which is now refused. 
Three things at first gave other weights without an error, and were only warned of.

| | now | not chosen |
|---|---|---|
| the closure of a function that a module holds | Its containers and tensors are restored in place. A variable that has been bound anew is refused. | |
| the state of a communication hook | It is refused once it has changed, unless `State` holds it. | To restore PowerSGD's. It goes by the numbers of buckets, which a new wrapper lays out differently in its first step. |
| a loader that draws from the global generator, in an epoch that is resumed | The commit is refused if anything else has used that generator. | To repeat the draw from a saved state. After an epoch's last batch, one loop makes an empty iterator and another the next epoch's, and the two look alike. A seed that draws nothing would change a run without faults. |

Modules' hooks are still not looked into. One that only observes, as for a log, cannot be told from one that acts, and most only observe. A tester then found that the first rule for loaders missed draws in workers, persistent workers, and a commit at an epoch's last batch. An epoch now lasts as long as its iterator, and each worker reports whether it has drawn.

The first state is still one rank's, but only its `state_dict`s and values: a module may hold its rank's number.

## A new DistributedDataParallel is not the old one

Its constructor gives every rank the buffers of rank 0, which undoes the restore. Its first `forward` broadcasts them again, which the old one would not have done after `no_sync`.
With `find_unused_parameters` its reducer also forgets which parameters had gradients under `no_sync`. While `train` runs, `survive` therefore wraps the constructor, and carries these three over.
The reducer does not tell the last, so hooks on the parameters note it.

The constructor may still broadcast parameters. A loop that has drawn new ones on each rank relies on that, and without it the ranks would silently train different models.
Parameters that differ on purpose, as in local SGD, at first needed `state.restore()` after the constructor, and silently gave other weights without it. Now they are put back too, unless one all-reduce shows that `train` has changed some rank's since the commit. A test met this by accident: PyTorch 1.13 never reduces
a gradient that only `no_sync` has seen, so its ranks differ without any fault. The reducer was wrongly suspected first.

## Copies

In 0.4 any one survivor had the whole state. Now a rank's own part must survive, so the default is two copies where `Checkpoint` has one: a replacement takes seconds to import torch, and a second failure in that time
must not cost the training.

## Shrinking

Each survivor gets its own part, and those of lost ranks are dropped. That would lose shards, so `state.restore` with objects is refused in a job that may shrink. Dealing shards out anew has not been tried.

## Results

`random_kills.sh` kills one of three ranks at a random instant, and in every third round a second one. All ranks ended with the bits of a run without faults after 100 kills with PyTorch 1.13,
100 with 2.13, and 20 under FSDP2. Its first version waited only for `train` to begin, so under FSDP2 every kill fell into an import, and nothing was trained.

A second review found four more ways to other weights, all now mended: attributes of parameters, hooks that `train` registered again on survivors, a loader's seed in the guide's own loop,
and `gradient_as_bucket_view` with three ranks, where the last bits depend on whether a gradient already lies in its bucket.

## Cost

Milliseconds for a step of one sample with Adam and a commit, on two ranks with PyTorch 1.13. Each figure is the median of 14 steps. The versions ran alternately, on four cores that another test shared.

| model | 0.4, which copied the state locally | now | of that, the commit |
|---|---|---|---|
| 3 layers of 128 | 5.3, 4.7, 4.7 | 17.6, 9.9, 10.3 | 13.5, 7.2, 7.3 |
| 6 layers of 1,024 (25 MB) | 148, 147, 171 | 169, 257, 273 | 71, 98, 92 |
| 80 layers of 64 | 94, 91, 55 | 304, 191, 198 | 258, 170, 176 |

So a commit at every step is slower than 0.4 was. The last row has little data, and its time is Python's: each commit walks the objects, encodes them and loads them again as a check. Nothing has been tried against that yet. [The sending has since been cut](cheap-commits.md).
