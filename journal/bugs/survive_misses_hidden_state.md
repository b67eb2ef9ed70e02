# What happened

**This bug is open.** Of 18 shapes of training that were tried on two ranks, seven ended with other weights after a kill than without one, and none of those got an error.
[The internal page](../../docs/internals/training.md#what-is-not-seen) lists the kinds. No commit was lost. Four got other random numbers, and three got another order for the rest of an epoch.

**Cause.** [The check of draws](../hidden-state.md#random-numbers) looks for what a resumed call does once more. It does not look for what that call leaves out, such as a validation between the commit and the end of the round.
A sampler draws within the header of the loop over its loader, so that draw counts as the loop's own. And the check of loaders passed any that had a generator, without asking whether the sampler used it, or when it was seeded.

The check also refuses a correct program whose loop begins with a draw such as `np.random.permutation`, whose amount varies, if `State` was last read two statements before the loop. `state.restore()` before the loop ends that.

**The three with another order are now refused.** A generator of torch's has just been seeded if its state equals that of a new one with its `initial_seed`. A commit within an epoch is refused unless that held for the sampler's generator when some epoch since the last commit began, so two loaders may share one seeding.
That also refuses a correct program that sets the generator's state itself, or draws from it between the seed and the epoch.

**An option that was rejected.** The other four differ only because starting a loader draws a seed, which a loader without workers never uses. Undoing that draw would make them exact, but a program would then get other numbers under `survive` than without it.

**Test.** The scenario `survive_misses_hidden_state`, whose five cases are expected to fail. Its two cases on samplers moved to `hidden_state_is_restored_or_refused/Samplers`, where they demand the refusal.
