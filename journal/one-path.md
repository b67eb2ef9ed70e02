# One path for every call of `train`

**The problem.** At 9eaccee6 a later call of `train` found [a mixture](before-the-loop.md): the first models, and the commit's other values. The commit was loaded before `train` and again as its loop began, and a first call loaded nothing. Ten of the known wrong answers were in `survive`. Most showed only after a failure, in programs whose first run was right, and each fix had added a rule for telling two programs apart.

| option | what it ends | what it costs |
|---|---|---|
| Go on case by case | One entry at a time | The list had grown that way |
| **One path in the present process** | 9 of the 10 entries, with `per_rank` | Some programs need a changed line |
| A fresh process for each survivor | The same, and four refusals of methods become exact | Time in each recovery, and programs that cannot execute themselves again |

The figures for the third are from an independent study of 9eaccee6, made by a model, with two ranks on a busy machine and 25 MB of weights. From a kill to the end of the next step, PyTorch 2.13 took 4.2 to 5.3 s with a replacement, 1.5 s with a spare and 1.2 to 1.3 s when shrinking. With a fresh process it took 4.9 to 5.6 s, 4.1 to 4.3 s and 3.9 to 4.8 s, of which importing torch was 2.6 to 2.9 s. PyTorch 1.13 went from 2.8, 1.2 and 1.3 s to 2.9, 2.4 and 2.4 s. A fork from a snapshot took 0.02 s, but hung under 1.13 once the parent had computed on two threads. A variable outside `State` gave the same wrong weights either way.

**The choice** is the second. Every call loads the whole first state, runs the set-up, and loads the last commit as its loop begins. A first call loads what its set-up has left. The rest follows from that:

- Before the loop, `state.step` would be 0 in every call, and `islice(stream, state.step, None)` wrong with no error. So a read there must say `state.first` or `state.saved`. A subclass watches the state only until the loop begins, since a permanent `__getattribute__` would slow each round.
- A round may not replace a model or an optimizer, and `train` may leave no method on one.
- An older commit that does not name an object is loaded, packed again with the names that the set-up's objects have in those places, and loaded once more. No new format was needed.
- After an older commit at an epoch's end, a made-up round used to find the code that ends the epoch. With `state.seen += 1` after that code, four rounds counted five. The program now passes that code as `end_older_epoch`.

**Wrong guesses.**

- The study expected about 450 of 4,300 lines to go, with adoption, `Sharing` and the first draws. Those three stay. Stored commits name objects by adoption's paths, a parameter that a round makes may still be in both inventories, and an added rank's generators are in no first state. The refusals, `state.saved` and the conversion cost nearly as many lines as went, so the count fell only from 4,297 to 4,287.
- Pointing from a replaced optimizer to `load_state_dict` seemed enough. But that call makes new groups too, so a variable that followed the new group was detached as before. Commits now refuse a variable from before the loop that has followed a replaced part.
- A copy that the set-up makes has the same fault as a round's: nobody registers its hooks, so their variables were not committed. The loop now looks at the hooks of all that the set-up has made.
- `state.first.stream` seemed safe for any object that the loop restores in place. But `zip` asks for the iterator at once, and an `__iter__` that reads the position then began again at the first sample after a failure, with no error. One of 16 fresh programs by another model showed it.
  The set-up's iterators of such objects are now watched, and one that is alive as the loop begins is refused (`survive_restarts_eager_stream`). Putting the call off until the first round would move its draws into a round that only a resumed run repeats.

**Three cases were left** at 94bd49c3, each with other weights or a stopped log and no error.

*A read through the program's own name,* such as a global dictionary, gave the first value before the loop, where 9eaccee6 gave the commit's. Only the last of these was built:

| option | why not, or what it costs |
|---|---|
| The data hold the commit's contents | `size = progress["size"]` is right, but `base = progress["rate"]` is wrong with no error. A list that the set-up appends is detached again. |
| Refuse every such name | It ends `log = []; State(log=log)`, though only the rounds use `log`. |
| Fill the data with unusable values | `len`, `in` and `get` would still answer. |
| Find the read in the source | [That has failed before](checking-survive.md). |
| **The names hold a stand-in that refuses every use** | A set-up that reads a constant that way needs one more line. Each call walks all that `train` can reach, if `State` has such data. |

A tuple, a default or a view cannot hold a stand-in, so to reach the data through one is refused even if nothing reads it. What only a library's own globals or a C extension refers to is not found.

*A draw that depended on `state.saved`* shifted the later ones. Comparing the generators with the first call's would show that only in a recovery, and not if the set-up ends with a seed. So a first call may not move them once it has read `state.saved`. Whatever a later call draws from there on, the first call had no draw there to shift, so a validation on resuming stays exact. The price is that `print(state.saved.step)` must follow `make_model()`. Two programs of the tests had it the other way round.
The rule does not see a generator that `State` lacks, draws that are undone as under `fork_rng`, or a job that never makes a first call since it goes on from a folder.

*A folder that 9eaccee6 had upgraded* has what `train` had added in its first state, and no name for it in any commit. From such a folder the log had 7 losses in place of 14. Those objects now get names as the parts of formats 1 and 2 do. The steps that 9eaccee6 made with the detached mask stay as they were.

These fixes took about 150 lines and made none needless, so `survive` is now larger than at 9eaccee6.

**A scheduler's count** was a fourth case. `islice(stream, schedule.last_epoch, None)` began at the first sample after a failure, with no error. 9eaccee6 had it too: after a failure at step 3 its set-up read a `last_epoch` of 0, and the weights differed. The last of these was built (`StepCounts`):

| option | why not, or what it costs |
|---|---|
| Load their commit before the set-up | A rate that the set-up takes would differ, and the one path would be gone. |
| Treat a scheduler as plain data | It refuses `state.restore(schedule=...)` and `end_older_epoch=schedule.step`, and leaves an optimizer's count. |
| **Refuse the program's read of the counts, by whatever name** | About 60 lines. A set-up that clears or saves an optimizer's `state` needs one more word. |

No rule can refuse every count. DistributedDataParallel must read a model's buffers, `num_batches_tracked` among them. And `rate = optimizer.param_groups[0]["lr"]` is right as a base rate and wrong as the present one, with the same read. Such reads keep their first values.

`survive` is frozen from here on. Take the fresh process only if survivors are again found to differ from replacements.
