# `verify` passed a renamed or linked folder

**Found by** an independent test of 7b46d8f8, made by a model. The command passed a folder that had only `checkpoint.bak`, one whose `checkpoint` was a link to a sibling, and a link that `night/*` had named. It could fail for a link `checkpoint.latest`, which no job follows.

**Cause.** The rule is that `verify` looks where a job looks. It took each name that began with `checkpoint`, let a link and its target hide each other, and resolved a typed link before it looked for links.

**Fix.** It uses the job's own test of names, and resolves no link that stands in the place of a checkpoint's or a team's folder.

**Cost.** A copy under a name such as `checkpoint.bak` must be renamed to be checked.

**Test.** The scenario of this name.
