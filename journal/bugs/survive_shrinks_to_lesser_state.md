# What happened

Rank 0 alone had loaded a file, and was lost for good as `survive` began. The others trained from their untrained state, without an error.

**Cause.** If it died before it had told its step, nobody knew of that. If the file held only weights to start from, its step was 0 like the others'.

**Fix.** A job that has shrunk before its first state was passed on goes on only if the chosen holder is still there, or another rank has the highest step that was told and that is not 0. Otherwise `survive` raises an error.

**Test.** `FirstState.IsNeverALesserOneInAJobThatShrinks`.

**Cost.** That error also comes where the lost rank held nothing special: if any rank is lost for good between joining and telling its step, or rank 0 during the first copy at step 0. No step has been trained by then.
