# Bugs

One page for each bug: how it showed, its cause, its fix, its test and what the fix cost.
