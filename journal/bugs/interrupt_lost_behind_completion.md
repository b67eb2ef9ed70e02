# `CompletionQueue::interrupt` was lost just after a completion

**How it showed.** One thread ran `while (queue.next())`, and another stopped it by `cancel` and then `interrupt`. In 19 runs of 20 it took the canceled receive, and then waited for ever. **Found by** a tester of the core.

**Cause.** A waiter that a completion had woken still counted as waiting. It used the interrupt up, and returned the completion.

**Fix.** An interrupt lasts until a wait has shown it, by returning nothing.

**Test.** The scenario `interrupt_lost_behind_completion`.

**Cost.** None.
