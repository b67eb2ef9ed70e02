**clean**, 4x2, night

| contender                       | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB            | queue drops | resent | good runs |
| ------------------------------- | ------------------- | ------------------------ | ---------------- | ------------------- | ----------- | ------ | --------- |
| sennit                          | 0.163 (0.150-0.173) | 1.13x                    | 1.51 (1.43-1.88) | 0.841 (0.773-0.895) | 0.00%       | 0.00%  | 5 of 5    |
| sennit:SENNIT_SOCKET_BYTES=208K | 0.190 (0.163-0.218) | 0.98x                    | 1.83 (1.71-2.35) | 0.980 (0.841-1.12)  | 0.00%       | 0.00%  | 5 of 5    |
| mpi-tcp                         | 0.185 (0.181-0.194) | 1.00x                    | 1.88 (1.70-1.97) | 0.932 (0.911-0.977) | 0.00%       |        | 5 of 5    |
| ofi-rxm                         | 0.202 (0.196-0.260) | 0.92x                    | 1.81 (1.73-1.86) | 1.02 (0.985-1.31)   | 0.00%       |        | 5 of 5    |

**wire**, 4x2, night

| contender                       | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit                          | 0.386 (0.298-0.420) | 1.62x                    | 3.50 (2.48-3.54) | 1.99 (1.54-2.16) | 0.00%       | 0.10%  | 5 of 5    |
| sennit:SENNIT_SOCKET_BYTES=208K | 0.392 (0.335-0.402) | 1.60x                    | 3.81 (3.55-4.11) | 2.01 (1.72-2.07) | 0.00%       | 0.00%  | 5 of 5    |
| mpi-tcp                         | 0.627 (0.468-0.692) | 1.00x                    | 11.8 (5.65-16.4) | 3.15 (2.36-3.48) | 0.00%       |        | 5 of 5    |
| ofi-rxm                         | 0.626 (0.453-0.848) | 1.00x                    | 14.4 (6.62-17.8) | 3.13 (2.27-4.22) | 0.00%       |        | 5 of 5    |

**lossy**, 4x2, night

| contender                       | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit                          | 0.419 (0.354-0.435) | 7.63x                    | 3.49 (3.20-3.66) | 2.15 (1.82-2.24) | 0.00%       | 1.08%  | 5 of 5    |
| sennit:SENNIT_SOCKET_BYTES=208K | 0.449 (0.379-0.485) | 7.12x                    | 4.47 (3.85-4.59) | 2.31 (1.95-2.49) | 0.00%       | 1.07%  | 5 of 5    |
| mpi-tcp                         | 3.28 (3.07-3.46)    | 0.97x                    | 56.3 (49.3-83.3) | 16.4 (15.3-17.2) | 0.00%       |        | 5 of 5    |
| ofi-rxm                         | 3.20 (2.71-3.85)    | 1.00x                    | 71.9 (47.4-89.0) | 16.0 (13.6-19.3) | 0.00%       |        | 5 of 5    |
