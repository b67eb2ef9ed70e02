# Ten folders

**The problem.** The tree had 17 visible folders at its top, and whoever wanted the library also built a simulator and a fault lab.

**The choice.** What ships is in `src`, `include`, `bindings`, `tools`, `packaging` and `examples`. What tests it is in `tests`, and what measures it in `bench`. The night went
to `tools` and not to `bench`, because `sennit night` is installed. A developer's build links the `sennit` command twice, so that even it installs one without `sim` and `chaos`.
The moves were one commit, 04e2616, across which 20,000 simulator seeds [kept their trace hash](owners.md).

| folder | text files | lines | at 029b97a: files, lines |
|---|---|---|---|
| `src` | 517 | 41,649 | `src` 461, 35,562 |
| `include` | 32 | 2,744 | `include` 29, 2,287 |
| `bindings` | 97 | 7,960 | `plugin` 46, 3,084; `python` 29, 2,304 |
| `tools` | 121 | 7,760 | `tools` 58, 4,733; `night` 59, 2,628 |
| `packaging` | 21 | 591 | `packaging` 8, 237; `cmake` 11, 224; `scripts` 2, 113 |
| `examples` | 15 | 828 | `examples` 15, 768 |
| `tests` | 514 | 42,201 | `tests` 231, 19,449; `sim` 85, 6,167; `chaos` 74, 5,087; `fuzz` 25, 2,175 |
| `bench` | 66 | 5,588 | `bench` 58, 5,115 |
| `docs` | 27 | 3,929 | `docs` 28, 3,260 |
| `journal` | 96 | 8,593 | `journal` 87, 7,142 |

**A user's build** took 677 CPU seconds against 1,164 at 029b97a, in one run of each without a compiler cache. That was before checkpoints were added.

**The aim of a tenth fewer lines was missed by far.** There are about 102,500 lines of code without PyTorch and checkpoints, against 88,700. Tests grew most, by the table of
[lifetimes](lifetimes.md) and by a test for each defect that was found. [Giving each mechanism its own state](owners.md) added 860 lines of constructors and interfaces, and
[merging the tools](one-of-each.md) saved only 250. Searches for dead and repeated code found five functions.

**A reader new to the project** was given twenty members' comments and ten test names, drawn at random, and said correctly what 17 and 7 of them mean. The aim was nine in ten.
Those six were reworded, and the trial was not repeated.
