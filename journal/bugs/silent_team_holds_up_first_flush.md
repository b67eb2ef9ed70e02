# Another team's silent rank held a first restore or save up for 17 s

**Found by** an independent test of 897ed339, made by a model.

**Cause.** The question to that rank's disk failed just before the job wrote the rank off. It was asked again, and took a second peer timeout.

**Fix.** A question to a member ends once the job has lost that member. The wait until then remains, since its disk may have the latest version.

**Test.** The scenario of this name.
