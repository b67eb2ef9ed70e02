# Checking 0.5 as it is released

A language model that wrote none of the library listed the promises, and ran [the check](../docs/internals/chaos.md) against them on five cores.

## New trials

| trial | what it adds | the planted fault that it caught |
|---|---|---|
| `lean` | Small messages between neighbours that `Receives::succeed_plain` matches. A temporary counter there showed 35,000 to 68,000 matches in each of three runs. | One wrong bit, and one dropped message, in every 5,000 such matches: 14 and 22 violations. A load of workers saw nothing of the first. |
| `narrows` | A cut of large packets that becomes a one-way cut, with 2 or 18 nodes on a host. | A peer timeout of 10.5 s: 112 late errors. |
