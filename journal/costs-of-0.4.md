# What the fixes of 0.4 cost

Version 0.3 (37febe0) and a commit with the fixes ran alternately, three times each, on an otherwise idle machine of 32 cores. The figures are the median and the range of those three.
That machine's speed drifts by up to a third, so small differences mean little.

    sudo bench/run compare -n NETWORK -s 4x2 -c sennit -r 3 --steps 300
    SENNIT_PROVIDERS=PROVIDER SENNIT_INTERFACE=127.0.0.1 sennit run -n 2 -- sennit bench latency
    sudo bench/run mpi solver -s 4x2 -n NETWORK -r 3 -c sennit-mpi sennit-mpirun
    sudo bench/run survive --faults COUNT --kinds KIND --seed 1 --gap 0.25 --step-bytes 100KB

| | 0.3 | with the fixes | at |
|---|---|---|---|
| the night on `clean`, s | 0.394 (0.382-0.408) | 0.523 (0.414-0.576) | f65c834 |
| the night on `lossy`, s | 1.11 (1.08-1.17) | 1.23 (1.21-1.30) | f65c834 |
| half a round trip of 8 bytes over `shm`, µs | 0.37 (0.37-0.37) | 0.37 (0.24-0.37) | f65c834 |
| the same over `udp`, µs | 6.16 (5.78-6.32) | 5.58 (5.53-6.30) | f65c834 |
| an iteration of the MPI solver on `clean`, µs | 169 (158-178) | 163 (160-175) | 7dd88cb |
| the same with buffered sends | 146 (139-147) | 146 (145-148) | 7dd88cb |
| an iteration on `lossy`, µs | 264 (260-270) | 273 (265-310) | 7dd88cb |
| the same with buffered sends | 219 (211-236) | 220 (216-238) | 7dd88cb |
| a recovery from a killed process, s (10 in a run) | 0.08 (0.07-0.11) | 0.08 (0.08-0.08) | 9e92177 |
| a recovery from a silent machine, s (2 in a run) | 8.69 (8.42-8.82) | 10.56 (10.49-10.58) | 9e92177 |

- The night on `clean` took a third longer in this set, and 17 and 21% longer in two earlier ones. The likely cause is that [a read's reply is now copied](bugs/reads_take_effect_out_of_order.md); that has not been measured apart.
- The solver is as fast as it was in each mode. But `sennit mpirun` no longer buffers by default, so with default settings an iteration takes 12% longer on `clean`, and 25% on `lossy`.
- A silent machine is written off later, since a quorum must now find it silent.

Each page in [bugs](bugs/README.md) has the cost of its own fix.
