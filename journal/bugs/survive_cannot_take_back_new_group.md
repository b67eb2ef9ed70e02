# `survive` dies as it goes back to before a new group of parameters

**How it showed.** A job goes on without replacements. It accumulates gradients, has a leftover batch, and calls `add_param_group` between two epochs. After one kill in the next step every survivor ends with
`ValueError: loaded state dict has a different number of parameter groups`. Before that fix it finishes; it is exact if the loop clears the leftover gradients. With replacements the loop dies in both, as the guide warns.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** [To go back for carried gradients](survive_drops_carried_gradients.md) restored the earlier round's snapshot without comparing its structure with the state's.

**Fix.** A recovery does not go back across a change of structure. So it loses the gradients that were carried across one, as before that fix.

**Test.** The scenario `survive_cannot_take_back_new_group`.
