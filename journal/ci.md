# CI's order, and scheduling by measured load

## The problem

Three of five submissions were refused, each for another cause, and in four of them no whole run had passed on the final commit. An independent study of 9eaccee6, made by a model, timed CI at 1,560 to 1,970 s.
Its 1,550 scenarios declared 34,600 core-seconds, or 19.5 minutes of 32 cores, while 333 of them had once used 530 s of processor time in 4,200 s. Compilers and fuzzers shared cores with tests that assert deadlines,
and the first failed stage hid the later ones.

## The options

| question | option | verdict |
|---|---|---|
| Where do compilers run? | Beside the tests, with `nice`, as before. | It does not keep them off a test's cores. |
| | On cores of their own. | The split would have to fit two totals that change. Not tried. |
| | Before all tests. | Chosen. It needs no split, and works on two cores. |
| How many sequences of builds? | Two. | The load fell to 17 on 32 cores while both linked whole programs, and lint began only after 488 s. |
| | Three. | Chosen. |
| How much room does a test get? | A core, or its declared cores. | A test that sleeps through a timeout holds a core. |
| | A quarter of a core for all. | 11 of 333 failed so ([scenarios.md](scenarios.md#the-first-run)). |
| | One and a half times its measured load, in quarters. | Chosen. Declared cores are kept, since a load's average does not show that two processes must run at once. |
| Who schedules? | A runner of our own. | It could pin every test, but would repeat ctest. |
| | ctest, counting in quarters. | Chosen. |

## What was measured

The first table of costs comes from a run that other work slowed, at a load of about 100 on 32 cores. Its 5,485 tests took 34,250 s, and 20,750 s of processor time.

| tests | seconds | processor seconds | core-seconds reserved |
|---|---|---|---|
| PyTorch 2.13's scenarios | 7,971 | 7,525 | 15,888 |
| PyTorch 1.13's scenarios | 5,420 | 4,090 | 10,110 |
| the job layer's scenarios | 6,204 | 1,683 | 3,394 |
| libfabric's and MPI's scenarios | 2,686 | 1,980 | 5,262 |
| all others | 11,969 | 5,473 | 10,044 |

I had guessed that sleeping tests were the cost. They are a small part. PyTorch's scenarios have 56% of the processor time, and 212 of them reserve two cores and use less than one on average.
Starting PyTorch 2.13 takes 2.7 s of processor time, and its first optimizer 2.9 s more, in each process and after each kill. Its modules are all compiled already, so that is not the cause.

My first schedule gave each measured scenario its default room as well, since ctest adds a second `RESOURCE_GROUPS` to the first. Only eight ran at a time on 24 cores. Its test had looked only at `PROCESSORS`.
A scenario now gets at least half a core. A quarter has not been tried on the whole suite.

Lint takes about 300 s of 32 cores, and the wheel 310 s, mostly in links that use few cores.

Two whole runs took 2,517 s on an idle machine, and 2,673 s beside other work. In the second, the plain tests used 20,760 s of processor time and the address sanitizer's 6,330 s.
Those alone are 14 minutes of 32 cores, and compiling, linting and fuzzing take another 14. So I was wrong to think that a better schedule could reach 18 minutes: the work itself must shrink.
clang-tidy 22 took 53 to 64% of the processor time of clang-tidy 19 on three files. It has not been run on the whole tree.

The tables of costs now come from a run of 1,956 s, which had little other work beside it.

## What remains

The aim of 18 minutes is not met. Besides a quicker lint, these levers are left.

1. Let PyTorch's scenarios go by their measured load, and start fewer interpreters.
2. Give the cores of the lane that ends first to the other.
3. ctest gives each freed quarter to the first test that fits, so wide tests can be left for the end. In the first run 84 were.
