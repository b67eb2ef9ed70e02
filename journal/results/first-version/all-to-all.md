**clean**, 4x2, all-to-all

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.161 (0.156-0.172) | 0.75x                    | 2.70 (2.31-2.93) | 1.76 (1.62-1.81) |             |        | 5 of 5    |
| sennit-plugin | 0.146 (0.146-0.153) | 0.83x                    | 2.34 (2.13-2.74) | 1.56 (1.55-1.69) |             |        | 5 of 5    |
| mpi-tcp       | 0.130 (0.128-0.139) | 0.93x                    | 2.11 (2.07-2.34) | 1.33 (1.31-1.44) |             |        | 5 of 5    |
| mpi-ucx       | 0.121 (0.117-0.130) | 1.00x                    | 1.99 (1.71-2.03) | 1.28 (1.19-1.33) |             |        | 5 of 5    |
| ofi-rxm       | 0.126 (0.122-0.131) | 0.96x                    | 2.07 (1.86-2.42) | 1.34 (1.25-1.36) |             |        | 5 of 5    |
