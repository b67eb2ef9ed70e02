**clean**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB            | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ------------------- | ----------- | ------ | --------- |
| sennit        | 0.446 (0.436-0.489) | 1.24x                    | 1.65 (1.64-1.89) | 0.921 (0.904-1.01)  | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.434 (0.428-0.443) | 1.27x                    | 1.60 (1.48-1.66) | 0.910 (0.897-0.932) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.551 (0.548-0.592) | 1.00x                    | 2.05 (1.89-2.30) | 1.11 (1.10-1.19)    | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 1.08 (0.889-1.20)   | 0.51x                    | 2.99 (2.71-3.36) | 2.15 (1.79-2.36)    | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.630 (0.474-0.639) | 0.88x                    | 1.97 (1.65-2.18) | 1.25 (0.954-1.27)   | 0.00%       |        | 5 of 5    |
