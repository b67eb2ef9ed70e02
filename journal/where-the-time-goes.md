# Where the night's time goes

**The question, written before any machine was borrowed.** With 64 ranks on each of many machines, what sets the time of a step: the machines' cores, a few late machines, or the
waiting for them? And how far is that from what the hardware can do? One machine cannot tell, since there all hosts share the same cores, so none is idle while another is late.
The simulator charges nothing for a core. The brief's 8,000 processes at the target's 64 a machine need 125 machines, and two cores each are the least on which that density has run.
The scripts are first tried on three such machines.
