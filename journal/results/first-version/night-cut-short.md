**lossy**, 8x3, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 3.16 (3.10-3.22) | 9.85x                    | 15.3 (14.2-16.4) | 6.46 (6.34-6.58) |             |        | 2 of 2    |
| sennit-plugin | 3.02 (3.01-3.03) | 10.31x                   | 14.5 (14.0-15.0) | 6.20 (6.18-6.22) |             |        | 2 of 2    |
| mpi-tcp       | 34.9 (31.3-38.1) | 0.89x                    | 354 (232-416)    | 69.5 (62.1-75.8) |             |        | 3 of 3    |
| mpi-ucx       | 31.2 (30.1-32.4) | 1.00x                    | 123 (114-139)    | 62.3 (60.2-64.7) |             |        | 3 of 3    |
| ofi-rxm       | 34.1 (33.6-34.7) | 0.91x                    | 314 (284-345)    | 67.8 (66.8-68.9) |             |        | 2 of 2    |
