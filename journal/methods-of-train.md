# Methods that `train` sets

**The problem.** `train` may replace a model's `forward` or an optimizer's `step`. No commit holds a function, and a survivor calls `train` again on the same objects. A program that wraps a method in each call needs the old wrapper gone. One that wraps it once in each process, guarded by a variable of its own, needs it kept. Which of the two it is shows only after the next call's set-up has used the method.

| Rule | Set in each call | Set once in each process |
|---|---|---|
| Leave methods alone (a86206d6) | [Wrapped twice, with no error](bugs/survive_wraps_forward_twice.md) | Exact, unless the set-up uses the method before it is set |
| Take them back, and miss some (0b264fd0, 1440ab88) | Exact | Refused, but [not an optimizer's](bugs/survive_drops_optimizers_patched_step.md), and then [not under a scheduler](bugs/survive_drops_wrapped_step_under_scheduler.md) |
| Take them back, and give missing ones back as the loop begins (9199e379) | Exact | [Wrong if the set-up uses it](bugs/survive_gives_method_back_too_late.md) or [makes a scheduler](bugs/survive_new_scheduler_hides_wrapped_step.md) |
| Take them back, and refuse a call that has not set them again | Exact | [Refused](bugs/survive_refuses_method_set_once.md) |

**The first choice** was the last. A survivor then has what a replacement has, so a program that keeps its state in `State` is exact. The variable that guards a single wrap is state outside `State`. Going back to a86206d6 would have made that program exact again, but the plainer one, which the guide asks for, silently wrong.

It compared methods by their names, so [one of two wrappers of one method](bugs/survive_drops_one_of_two_wrappers.md) could go missing unseen.

**The present rule,** in `_functions.py`, refuses every method of `train` at the first loop. It ends programs that were exact, but does so on their first run, and moving a line before `survive` mends them. It came with [the one path](one-path.md).
