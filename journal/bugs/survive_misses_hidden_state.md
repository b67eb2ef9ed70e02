# What happened

Of 18 shapes of training that were tried on two ranks, seven ended with other weights after a kill than without one, and none of those got an error.
No commit was lost. Four got other random numbers, and three got another order for the rest of an epoch.

**Cause.** [The check of draws](../hidden-state.md#random-numbers) looked for what a resumed call does once more. It did not look for what that call leaves out, such as a validation between the commit and the end of the round.
A sampler draws within the header of the loop over its loader, so that draw counted as the loop's own. And the check of loaders passed any that had a generator, without asking whether the sampler used it, or when it was seeded.

The check also refused a correct program whose loop began with a draw such as `np.random.permutation`, whose amount varies.

**Fix.** Each commit now knows what a resumed call would repeat and leave out, and [what happens there is taken back or refused](../../docs/internals/training.md#the-one-path).

**Test.** The scenarios `survive_misses_hidden_state`, `a_change_at_any_place_of_a_loop_is_exact_or_refused` and `plain_loaders_and_a_late_validation_keep_every_bit`.
