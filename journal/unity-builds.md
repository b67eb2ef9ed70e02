# Each folder is compiled as one unit

## The problem

The first `./run` took 27 minutes of processor time, and CI compiles the library six times. An independent study of 9eaccee6, made by a model, found that the build parses the same headers hundreds of times.
`src/job` was 44% of the library's time, and the 71 files of `tools` took as long again.

## The options

| option | numbers | verdict |
|---|---|---|
| Precompiled headers | 22% less in `src`, and 4 to 30% more in the commands ([scenarios.md](scenarios.md#precompiled-headers)) | Too little. |
| A unit for each folder | The study's samples, in seconds: 15.1 to 4.0 for six collective algorithms, 73.5 to 21.3 for five benchmarks, and 24.2 to 14.4 for five tests. | Chosen. |
| Units of a fixed number of files | Not measured. | A new file would move the others between units, and so bring clashes far from the change. |

`cmake -S . -B build -G Ninja && cmake --build build --target bin/sennit` from a clean checkout, without a compiler cache, on 32 idle cores of a Zen 3, once each:

| | processor time | wall time |
|---|---|---|
| 9eaccee6 | 1,570 s | 90 s |
| 599937c7 | 685 s | 78 s |

That is 0.44 of the processor time. The wall time on many cores hardly falls, since the largest folder and the whole-program link take most of it. The short night that follows was not timed.

## What it cost

About seventy private names clashed, and were renamed. Two files define macros for their headers, and stay apart. So do the files that a mutation test replaces, since the linker can leave out only a whole object.
The tests' support library stays apart too. My guess that it could be a unit broke the scenarios' runner, which takes some of it without the library.

**A clash need not be an error.** `using membership::Member` in one file changed which `Member` a later one meant, and the only sign was a warning about a temporary. So the files of the library, the tools and the libfabric plug-in were compiled
both ways without optimization, and each function's callees and constants were compared. Seventeen functions differed, by their clean-up code, the variant of a constructor, the order or number of the same calls, or the size of their frame. One took another type for a mere tag. I found no other callee or constant.
That comparison was made once. Lint sees each file alone, so a file that leans on its neighbours fails there.

A rebuild after an edit now takes its whole folder. `-DCMAKE_UNITY_BUILD=OFF` suits those who edit one file many times. Such a build does not show a new clash, which twice stopped a run of CI.
