# A back end of PyTorch 2's dispatcher

The back end was a whole `ProcessGroup` in Python, written for torch 1.13. In torch 2 a group holds a back end for each device, keeps its name there, and reaches it
through the dispatcher. Ours had none, so nothing that is built on DeviceMesh started: a user's trial passed 9 of 22 common uses.

## The options

| | result |
|---|---|
| Complete the Python group: names, new method names, a device. | FSDP2, tensor and pipeline parallelism and checkpoints work. But its calls bypass the dispatcher, it cannot share a group with NCCL, and `backward` must be wrapped to keep a signal's exception. It stays, for torch 1.13 and for machines without a compiler. |
| A `c10d::Backend` in the wheel. | Not built. torch's C++ ABI changes with each release, so a wheel would fit one torch. |
| The same, compiled by `torch.utils.cpp_extension.load`. | Not used. It needs ninja and setuptools, and a rank that is killed while it compiles leaves a lock file on which later jobs wait for ever. |
| The same, compiled by one command under `flock`. | Chosen. It takes 26 s, once for each build of torch. |

The adapter only passes calls on to the Python class that the Python group uses too, so each call is written once. Its futures hold a list of torch's own, so `backward` runs
no Python to unpack them. A wrapper tensor, such as a functional collective's result, has no memory of its own, and is copied by torch's operators.

The import replaces no function of torch's. Under a launcher that sets no `MASTER_ADDR` it takes over the handler of `env://`, which would fail there. The first group wraps
`monitored_barrier` before 2.14, where torch refuses every back end but gloo by name.

## torch's own tests

The scenario `torchs_own_tests` runs `torch.testing._internal.distributed.distributed_test` of 2.13 on three ranks. Of its 285 tests, 195 skip themselves, for want of a GPU, another back end or more ranks.
Sennit passes 85 of the other 90 as they are. The scenario adapts five, which then pass:

- `test_monitored_barrier_gloo`, and the same with `_subgroup` and `_rank_0_timeout`, expect the wording of gloo's errors.
- `test_get_backend` expects the name "gloo". `test_ddp_logging_data_cpu` expects the back end's name where torch logs "custom" for all but its own.

The tests in torch's source tree, such as `test_c10d_gloo.py`, are not in its packages, and were not run. Nor was NCCL: `"cpu:sennit,cuda:gloo"` stands in for it.

- Under load the suite found that a timeout did not name a rank that had yet to make the group, which torch 2's `new_group` no longer waits for.
  `TORCH_DIST_INIT_BARRIER=1` brings that wait back, in torch's store, where only the timeout ends it.
- `destroy_process_group` did not wait for the group's collectives, as gloo's does.
- A hang with `"cpu:sennit,cuda:gloo"` was gloo's. A group that only its members make gets its old name when it is made again, and gloo reads a stale address from the store.
  The same loop fails under torchrun without Sennit.

## Speed

These are the ranges behind [the manual's table](../docs/pytorch.md#speed), in milliseconds for Sennit and for the better gloo. The first three columns ran side by side on an otherwise idle machine of 32 cores, with LTO (690928ab).
The fourth ran beside them, but did not finish in the time allowed. It was measured again on four cores of a busy machine, without LTO and against BBR alone.

| | `clean`, 2 x 1 | `clean`, 4 x 1 | `lossy`, 2 x 1 | `lossy`, 4 x 1 |
|---|---|---|---|---|
| all-reduce of 4 KB | 0.22-0.25 / 0.91-1.1 | 0.33-0.34 / 3.6-4.9 | 0.25-0.31 / 1.0-1.5 | 0.47-0.86 / 9.7-10.9 |
| all-reduce of 1 MB | 1.0-1.2 / 1.3-1.9 | 1.8-2.7 / 3.7-4.2 | 3.3-3.6 / 4.5-5.2 | 5.7-9.5 / 14.0-18.7 |
| all-reduce of 25 MB | 12.3-17.0 / 15.3-19.9 | 34-45 / 26-38 | 49-51 / 106-138 | 108-133 / 159-184 |
| the same of float16 | 10.9-16.8 / 29-33 | 35-39 / 54-62 | 46-57 / 132-143 | 110-129 / 161-236 |
| a training step with 1.6 MB of weights | 5.0-6.2 / 6.7-8.6 | 7.7-9.0 / 16.1-20 | 8.5-11.3 / 14.9-16.5 | 12.5-13.9 / 23-34 |
| a training step with 25 MB of weights | 52-62 / 52-72 | 82-92 / 76-91 | 70-101 / 148-184 | 143-155 / 187-220 |

Before [lanes](lanes.md), on four cores, the all-reduce of 25 MB had 0.71, 0.97, 1.11 and 1.07 of gloo's speed, with the ranges below. The build had no link-time optimisation, and the machine's other
cores were overloaded: a step without any communication varied by up to 60% between contenders. Ratios near 1 therefore decide nothing.

| | `clean`, 2 x 1 | `clean`, 4 x 1 | `lossy`, 2 x 1 | `lossy`, 4 x 1 |
|---|---|---|---|---|
| all-reduce of 4 KB | 0.12-0.13 / 0.24-0.29 | 0.19-0.32 / 3.4-4.7 | 0.14-0.17 / 0.23-0.41 | 0.33-0.38 / 5.3-9.9 |
| all-reduce of 1 MB | 1.1-1.3 / 0.81-1.0 | 1.8-1.9 / 3.4-4.9 | 2.8-3.2 / 3.0-3.3 | 4.8-5.7 / 8.6-15.8 |
| all-reduce of 25 MB | 25-27 / 18.1-24 | 36-54 / 37-53 | 59-81 / 76-81 | 101-132 / 107-177 |
| the same of float16 | 27-30 / 38-42 | 36-50 / 77-100 | 62-88 / 83-97 | 98-132 / 152-241 |
| a training step with 1.6 MB of weights | 5.4-6.0 / 6.1-6.7 | 7.7-9.3 / 15.3-16.7 | 7.9-10.0 / 9.7-11.5 | 13.6-18.7 / 18.3-33 |
| a training step with 25 MB of weights | 67-87 / 64-75 | 80-122 / 97-105 | 80-124 / 86-109 | 150-202 / 154-250 |

## Packages

pip installs the wheel's data under the environment's prefix, so the provider lands in `lib/libfabric`, where the command looks anyway. Keeping it inside the package would have needed
a Python script in front of the command.

The conda build found that Sennit did not compile with fmt 12. The recipe takes libfabric's and PMIx's headers from builds that still include them, since the packages that hold them
today could not be tried.

The recipe's first run from start to end found that the package could not be installed beside PyTorch. conda-forge ties whatever links fmt to one minor version, which was 12.2 for ours and 12.1 for PyTorch's.
Pinning ours would last only until either moved, so the recipe compiles fmt in. It then built, and passed its tests with Open MPI, mpi4py and PyTorch 2.14.1.
