# A back end for PyTorch

gloo ends a job when it loses a peer, and waits half an hour for a silent one. The aim was a back end that needs two changed lines,
and a training loop that outlives its ranks. [docs/pytorch.md](../docs/pytorch.md) describes the result.

## Python or C++

A back end in C++ is tied to the ABI of one build of torch, so the wheel would fit only that. One in Python was to be kept unless it cost speed.
At 4 x 1 on `clean`, an all-reduce of 25 MB took 24 to 28 ms through torch and 26 to 32 ms from a C++ program just after, on a busy machine.
One of 4 KB takes a ninth of gloo's time. Autograd runs without the GIL, so the thread that completes futures does not wait for it. PyTorch 2 later needed [an adapter in C++](pytorch-backend.md).

Python has three costs, all in `_work.py`.

- torch 1.13's C++ does not keep the Python half of a `Work` alive, and waits for ever on one that has lost it. Keeping the latest 256, as a trial did, pins
  their tensors and is still a guess, since `DistributedDataParallel.join` holds one for a whole step. So a `Work` that Python drops reads the C++ reference count,
  and is kept for as long as that is above one. This relies on the layouts of pybind11 and `c10::intrusive_ptr_target`.
- `Future.set_exception` is invisible to C++. Only an exception in a callback makes a future fail, so each future is the child of another, and its error keeps only its text.
- PowerSGD starts collectives from callbacks, which race with the next bucket's. It is written for NCCL, whose futures end at once. Its module, and that of the
  quantization hooks, are recognised by name and get such futures. Giving them to every hook would end the overlap of `fp16_compress_hook` with the backward pass.

`Tensor.numpy` forbids a tensor ever to be resized again, and knows no bfloat16, so the arrays are made from `data_ptr`.

## What the library lacked

| | why |
|---|---|
| `Group::subgroup` | torch tells a back end of a new group only on its members, and `split` needs every rank. |
| `JoinOptions::manual` | Under `torch.multiprocessing.spawn` or `file://` no variable names the rank. |
| `Float16`, `BFloat16` | A custom operation took five times as long as the same bytes of `float`. |
| `ReduceOp::average` | It divides once, on the rank that has combined a segment, so no rank makes another pass over the array. |

Gigabytes of result a second, for a sum on one core of a Xeon. The vector kernels use AVX2 and F16C, or NEON, which was checked only under qemu.

| | `float` | float16 | bfloat16 | portable float16 | portable bfloat16 |
|---|---|---|---|---|---|
| 512 MiB, from memory | 6.6 | 5.7 | 5.4 | 0.6 | 1.4 |
| 256 KiB, in the cache | 33.9 | 23.6 | 15.4 | 0.6 | 1.6 |

## Who is late

A rank that times out aborts its group, so all others would blame the one rank that is certainly innocent. Each rank therefore keeps the number of its
collectives in registered memory. After a timeout the others read it, which works while the late rank's program is stuck. This also gives `monitored_barrier`.

## Surviving

Data-parallel ranks all hold the whole state, and the optimizer runs only after the last gradient has arrived. So a failure leaves every survivor at the end of
some step, and the furthest can give its state to the rest. Checkpoints in memory would copy in every step what is there already. Horovod's elastic mode has the same
shape, a function that is called again, but commits copies to roll back to. The price of having none is that buffers see an interrupted batch twice.

At first only the ranks with a lower step took the state, and gradients were left alone. An ordinary loop over epochs showed both to be wrong. A failure at the end of an
epoch left ranks at one step but in different epochs, with different learning rates. And a loop that clears its gradients after the optimizer's step, not before `backward`, added
the interrupted step's gradients to the repeated one's, without any error. Now every rank takes the state, and drops its gradients. That is one broadcast to all, where it was
one to a few; DistributedDataParallel broadcasts the weights to all straight afterwards anyway.

There is no store, since it would die with rank 0's machine. Results do not depend on how gradients fall into buckets, which a new DistributedDataParallel
chooses afresh. That is why the weights are bit for bit those of a run without faults.

`bench/run torch-faults` gave those weights in all four runs of 50 faults that ended, one with seed 2807 and three with 6541. [Below](#fifty-faults) is the last, which was also the slowest of those three.
The driver itself had two defects. A paused rank of gloo's got SIGHUP from the driver's process group, so that three faults fell into one outage. And a fifth run of Sennit's
waited for a replacement that was never started, because `nsenter` had stopped with its child. Both runs were repeated with the driver mended.

A crash costs at most 0.14 s beyond starting the replacement. The aim of 1 s is missed when rank 0's launcher is killed with it: three of eight such kills cost 8.5 to 8.8 s.
The others cost about 1 s, probably because the new launcher came while the killed process still held the machine's table of endpoints. A replacement on any other machine
reaches the job through the root. One on the first machine finds only its own new bootstrap server, and the job announces itself there only once it has missed the rank.

Now one member on another machine watches that server with a receive that never matches, and announces the job again when the server has restarted. That costs the whole job the keepalives of one session.
With the driver changed to kill only rank 0 and its launcher, six times, the kills cost 1.05 s once and 8.9 to 9.1 s five times before, and 1.0 to 1.4 s after. The weights were right in both runs.

## Fifty faults

![The loss over time through 50 faults, with Sennit and with gloo restarted by torchrun](../docs/images/training.png)

The picture is of version 0.4, with `training.py` on four [netlab](../bench/README.md) hosts. Every kind of fault struck rank 0's host too, and the final weights had the digest of a run
without faults. gloo has a timeout of 10 s and a checkpoint every 20 steps, and torchrun's rendezvous is on a host that nothing strikes.

    sudo bench/run torch-faults --seed 6541 --picture training.png

| seconds lost: median and worst | faults | Sennit | of those, after the replacement had started | gloo |
|---|---|---|---|---|
| a rank is killed | 22 | 1.1, 1.7 | 0.10, 0.14 | 4.4, 4.7 |
| a rank and its launcher are killed, and started again at once | 8 | 1.3, 8.8 | 0.30, 7.8 | 14.5, 15.9 |
| a pause of 0.5 to 4 s | 6 | 2.3, 2.8 | | 2.2, 2.7 |
| a cut of 0.5 to 4 s | 6 | 2.8, 3.6 | | 4.3, 4.5 |
| a pause of 11 to 12 s | 4 | 12.8, 13.0 | 0.10, 0.12 | 15.0, 15.6 |
| a cut of 11 to 12 s | 4 | 13.0, 13.2 | 0.11, 0.12 | 20.1, 20.6 |

The slow cases of the second row are the two on rank 0's host, and were measured before the job watched for a new launcher there.
Six such kills now cost 1.0 to 1.4 s.

## Large all-reduces

The target is missed for 25 MB at 4 x 1, and so for the step of a model of that size. A rank sends and receives 37.5 MB on one core. A profile shows the kernel's copies and
clearing of pages, the checksums, cache misses, and 7% in the sums. gloo has a second thread for its sockets. It took 17 ms on a quiet machine, and 24 to 31 ms on a busy one.

| milliseconds for 25 MB | `clean`, 4 x 1 | `clean`, 4 x 2 | `lossy`, 4 x 1 | `lossy`, 4 x 2 |
|---|---|---|---|---|
| as it is: 32 segments of 256 KiB under way | 20 to 22 | 25 to 48 | 62 to 66 | 53 to 61 |
| 16 of 128 KiB, which fit the cache | 19 to 31 | 25 to 64 | 64 to 71 | 57 to 68 |
| in another run: as it is | 23 to 25 | 29 to 32 | 75 to 81 | 59 to 63 |
| the halves on two jobs, with a thread each | 16 to 18 | 40 to 42 | 48 to 49 | 74 to 77 |

Smaller segments gain nothing beyond the noise. A second thread is 1.5 times as fast where a core is idle, and a quarter to a third slower where none is. In real training the cores
compute while gradients travel, and a rank cannot tell how many its neighbours leave it. So it was not built. If it is, it belongs in the collectives, as a domain for each stripe.

The ranges behind the table in the guide, as the least and most milliseconds of Sennit and of the better gloo:

| | `clean`, 4 x 1 | `clean`, 4 x 2 | `lossy`, 4 x 1 | `lossy`, 4 x 2 |
|---|---|---|---|---|
| 4 KB | 0.10-0.14 / 0.94-1.06 | 0.15-0.25 / 5.9-6.7 | 0.15-0.16 / 2.1-2.5 | 0.16-0.27 / 6.4-7.5 |
| 1 MB | 1.08-1.27 / 1.49-1.73 | 1.10-1.52 / 7.9-8.3 | 2.6-2.9 / 4.0-6.4 | 2.6-3.4 / 13.0-15.0 |
| 25 MB | 23-26 / 15-17 | 28-29 / 39-42 | 63-65 / 79-90 | 60-72 / 109-126 |
| step, 1.6 MB | 5.3-6.3 / 7.4-8.2 | 6.4-7.2 / 21-23 | 6.9-7.5 / 8.6-12.4 | 9.1-10.7 / 34-40 |
| step, 25 MB | 66-71 / 57-60 | 82-87 / 89-94 | 91-98 / 118-121 | 108-130 / 141-178 |

Without communication the two steps take about 2 and 28 ms. The small model was added after the first run had shown the large one's misses. On `clean`, gloo ran only with cubic.

The medians with PyTorch 1.13 on eight cores were, for Sennit and for gloo, with their ratio:

| | `clean`, 4 x 1 | `clean`, 4 x 2 | `lossy`, 4 x 1 | `lossy`, 4 x 2 |
|---|---|---|---|---|
| all-reduce of 4 KB | 0.11 / 1.04, 9.5 | 0.16 / 6.2, 40 | 0.15 / 2.2, 15 | 0.25 / 7.5, 30 |
| all-reduce of 1 MB | 1.09 / 1.70, 1.56 | 1.12 / 8.0, 7.2 | 2.8 / 5.6, 2.0 | 2.8 / 13.8, 5.0 |
| all-reduce of 25 MB | 25 / 17, **0.68** | 29 / 42, 1.44 | 65 / 89, **1.37** | 61 / 125, 2.1 |
| the same of float16 | 28 / 99, 3.6 | 31 / 139, 4.6 | 62 / 145, 2.3 | 61 / 190, 3.1 |
| a training step with 1.6 MB of weights | 5.7 / 7.6, 1.32 | 7.0 / 22, 3.2 | 7.5 / 10.4, **1.39** | 9.7 / 34, 3.5 |
| a training step with 25 MB of weights | 69 / 59, **0.85** | 84 / 89, **1.06** | 96 / 119, **1.24** | 111 / 149, **1.34** |

## torch's own tests

`torch.testing._internal.distributed.distributed_test` of 1.13.1 was run on four forked ranks. It chooses tests by the back end's name, so it was told "gloo", and for the
all-to-alls "mpi", while its groups were made with the back end under test. Its replicated tensors were turned off for both, since their import fails on Python 3.11.
Of its 279 tests, 153 need a GPU, NCCL or torchvision.

| passed | tests | Sennit | gloo |
|---|---|---|---|
| chosen for gloo | 114 | 108 | 114 |
| all-to-alls, chosen for MPI | 12 | 12 | 8 |

Of the six, one reduces a sparse tensor, which is refused. Five expect the wording of gloo's errors from `monitored_barrier`, and pass if ours is put in its place.
`test_get_backend` was run under Sennit's own name. The suite found that `monitored_barrier` also takes its timeout as a number.
