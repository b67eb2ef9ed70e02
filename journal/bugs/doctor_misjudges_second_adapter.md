# `sennit doctor` misjudges a second adapter

**Found by** a model that tested a7e0636c. With `SENNIT_INTERFACE=eth0,eth1` and the machines' second addresses, a sound path was called blocked.

**Cause.** The doctor always took the first adapter of the list, whichever address it was given.

**Fix.** It takes the listed adapter whose subnet has that address. So each link can now be tried with the job's variables.

**Test.** The scenario of this name.

**The other links.** A run still tried one pair of adapters, and the survey only first ones, so a dead second link passed. Naming an adapter outside the list made a sound path seem blocked.
Each doctor now greets the other from all its adapters, with the signed list of those that its jobs would use, and then tries each link. The survey does the same with gathered lists.
The tests are `doctor_tries_only_one_adapter`, `doctor_needs_adapters_own_address` and `survey_tries_only_one_adapter`.

**Cost.** A dead link takes the doctor 10 s, and the survey 2 s for each pair.
