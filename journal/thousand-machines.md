# The night on 1,000 machines

**The question, written before any machine was borrowed.** Do 8,000 processes on 1,000 machines of one core run the night through one lost machine, and then through 5% at once, with default settings, no wrong byte and no live rank given up?
No version has. One machine cannot hold 8,000 processes with a core for every eight, and the simulator runs the night and the membership protocol only apart, with a guessed model of the tunnels. The size is the brief's, so no smaller cluster answers it.

**The second question.** Do the scripts work on such machines, does the target's density of 256 ranks on eight cores survive a lost machine, and why do a few launchers exit 10 s late? In the lab all hosts share two cores, so none is gone while another still closes.
Four machines are the fewest that keep a quorum through both faults of the script.
