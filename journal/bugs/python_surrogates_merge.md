# Python's plain data joins two surrogates into one character

**How it showed.** `Job.all_gather("\ud83d\ude00")`, a string of two code points, gives `"\U0001f600"`, which has one and is not equal. A dictionary with both as keys silently loses an entry. Checkpoints use the same form, but were not tried. Such strings are rare.

**Found by** a tester of the clients.

**Cause.** `json.dumps` escapes both strings alike.

**Fix.** The text is written as UTF-8 that lets surrogates pass, which `json.loads` reads as it is. It costs nothing.

**Test.** The scenario `python_surrogates_merge`.
