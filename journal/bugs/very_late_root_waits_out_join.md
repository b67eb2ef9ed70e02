# A root that starts after a failed rank's launcher has gone waits out its join

Found with [late_root_is_taken_for_gone](late_root_is_taken_for_gone.md). In a script, the machines then stay one job apart, and every later job fails. No two jobs mix.

**Cause.** Only that launcher knows of the failure, and it stays for 6 s.

**Why it stays.** To the root, a machine whose launcher has gone looks like one that is late. That launcher could stay for the whole timeout of `join`, but then every mistyped command would give its status two minutes late. The next launcher could report the failure from a file, but a name may be used again, and an old failure must not end a new job. Neither was built.

**Test.** The scenario of this name is an expected failure.
