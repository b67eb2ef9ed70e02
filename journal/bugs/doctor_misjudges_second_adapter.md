# `sennit doctor` misjudges a second adapter

**Found by** a model that tested a7e0636c. With `SENNIT_INTERFACE=eth0,eth1` and the machines' second addresses, a sound path was called blocked.

**Cause.** The doctor always took the first adapter of the list, whichever address it was given.

**Fix.** It takes the listed adapter whose subnet has that address. So each link can now be tried with the job's variables.

**Test.** The scenario of this name.

**What is left.** A run still tries one pair of adapters, and the survey only first ones. A doctor also answers only the address that it was given, so naming an adapter outside the list fails, although the remedy then prints the right address.
Both need the doctors to exchange their lists of addresses, which was not tried. The expected failures are `doctor_tries_only_one_adapter` and `doctor_needs_adapters_own_address`.
