# What the fixes of 0.4 cost

Version 0.3 (37febe0) and 5d16f95 ran alternately, three times each, on an otherwise idle machine of 32 cores. The figures are the median and the range.
That machine's speed drifted by a third during the set, so small differences mean little.

    sudo bench/run compare -n NETWORK -s 4x2 -c sennit -r 3 --steps 300
    SENNIT_PROVIDERS=PROVIDER SENNIT_INTERFACE=127.0.0.1 sennit run -n 2 -- sennit bench latency

| | 0.3 | 5d16f95 |
|---|---|---|
| the night on `clean`, s | 0.436 (0.335-0.453) | 0.512 (0.407-0.542) |
| the night on `lossy`, s | 1.18 (0.954-1.20) | 1.21 (1.21-1.22) |
| half a round trip of 8 bytes over `shm`, µs | 0.24 (0.24-0.36) | 0.37 (0.33-0.42) |
| the same over `udp`, µs | 7.96 (6.09-8.51) | 6.39 (6.19-8.69) |

The night on `clean` took 13 to 24% longer in each pair. The likely cause is that [a read's reply is now copied](bugs/reads_take_effect_out_of_order.md); that has not been measured apart.
An MPI solver and the time of a recovery have yet to be measured in this way. Each page in [bugs](bugs/README.md) has the cost of its own fix.
