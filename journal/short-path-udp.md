# A short path over datagrams

**The problem.** Under Open MPI a small send and its receive took 11,750 instructions over UDP, where Open MPI's own TCP takes 3,420. Half were in the
reliability layer. No line stood out: every packet updated the round trip, the queueing delay, the loss classifier, the grants, the proof of life, the rate
contract and the machine's notes on paths, and every call asked seven timers for their deadlines.
