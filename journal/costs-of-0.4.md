# What the fixes of 0.4 cost

Version 0.3 (37febe0) and a commit with the fixes ran alternately, three times each, on an otherwise idle machine of 32 cores. The figures are the median and the range of those three.
That machine's speed drifts by up to a third, so small differences mean little.

    sudo bench/run compare -n NETWORK -s 4x2 -c sennit -r 3 --steps 300
    SENNIT_PROVIDERS=PROVIDER SENNIT_INTERFACE=127.0.0.1 sennit run -n 2 -- sennit bench latency
    sudo bench/run mpi solver -s 4x2 -n NETWORK -r 3 -c sennit-mpi sennit-mpirun
    sudo bench/run survive --faults COUNT --kinds KIND --seed 1 --gap 0.25 --step-bytes 100KB

| | 0.3 | with the fixes, at 962aafe |
|---|---|---|
| the night on `clean`, s | 0.435 (0.411-0.455) | 0.478 (0.467-0.488) |
| the night on `lossy`, s | 1.12 (1.09-1.20) | 1.19 (1.12-1.23) |
| half a round trip of 8 bytes over `shm`, µs | 0.36 (0.33-0.41) | 0.35 (0.27-0.37) |
| the same over `udp`, µs | 6.55 (6.10-7.49) | 6.24 (5.45-6.51) |
| an iteration of the MPI solver on `clean`, µs | 168 (148-177) | 177 (175-193) |
| the same with buffered sends | 148 (127-154) | 150 (139-159) |
| an iteration on `lossy`, µs | 264 (243-271) | 282 (282-295) |
| the same with buffered sends | 226 (214-232) | 237 (227-254) |
| a recovery from a killed process, s (10 in a run) | 0.09 (0.08-0.09) | 0.08 (0.08-0.08) |
| a recovery from a silent machine, s (2 in a run) | 8.78 (8.76-8.93) | 10.56 (10.45-10.58) |

- The night on `clean` took a tenth longer in this set, and 17 to 33% longer in three earlier ones. The likely cause is that [a read's reply is now copied](bugs/reads_take_effect_out_of_order.md); that has not been measured apart.
- The solver takes up to 7% longer in each mode. And `sennit mpirun` no longer buffers by default, so with default settings an iteration takes 20% longer on `clean`, and 25% on `lossy`.
- A silent machine is written off later, since a quorum must now find it silent.
- In these runs the launchers of the other machines ended a second after the root's.

Each page in [bugs](bugs/README.md) has the cost of its own fix.
