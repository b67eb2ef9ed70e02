**clean**, 4x2, night

| contender          | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB            | queue drops | resent | good runs |
| ------------------ | ------------------- | ------------------------ | ---------------- | ------------------- | ----------- | ------ | --------- |
| sennit             | 0.426 (0.352-0.450) | 1.07x                    | 1.52 (1.38-1.92) | 0.872 (0.727-0.925) | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin      | 0.423 (0.417-0.440) | 1.08x                    | 1.58 (1.54-1.70) | 0.882 (0.871-0.921) | 0.00%       |        | 5 of 5    |
| mpi-tcp            | 0.456 (0.440-0.567) | 1.00x                    | 1.83 (1.73-2.09) | 0.915 (0.884-1.14)  | 0.00%       |        | 5 of 5    |
| ofi-rxm            | 0.671 (0.530-0.689) | 0.68x                    | 2.11 (2.01-4.53) | 1.28 (1.06-1.38)    | 0.00%       |        | 5 of 5    |
| mpi-ucx            | 0.905 (0.730-1.19)  | 0.50x                    | 2.65 (2.01-3.49) | 1.82 (1.47-2.37)    | 0.00%       |        | 5 of 5    |
| sennit at baseline | 1.00 (0.942-1.10)   | 0.45x                    | 3.93 (3.39-4.23) | 2.41 (2.30-2.70)    | 0.00%       | 0.00%  | 5 of 5    |

**wire**, 4x2, night

| contender          | wall, s            | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ------------------ | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 0.924 (0.728-1.02) | 1.91x                    | 3.41 (2.41-3.65) | 1.90 (1.50-2.00) | 0.00%       | 0.10%  | 5 of 5    |
| sennit-plugin      | 0.925 (0.757-1.01) | 1.91x                    | 3.60 (2.61-4.33) | 1.95 (1.60-2.08) | 0.00%       |        | 5 of 5    |
| mpi-tcp            | 1.77 (1.27-1.86)   | 1.00x                    | 13.6 (12.5-17.2) | 3.51 (2.52-3.67) | 0.00%       |        | 5 of 5    |
| ofi-rxm            | 1.79 (1.77-1.92)   | 0.99x                    | 14.6 (12.5-18.7) | 3.53 (3.49-3.78) | 0.00%       |        | 5 of 5    |
| mpi-ucx            | 2.13 (1.96-2.43)   | 0.83x                    | 17.4 (15.6-26.7) | 4.26 (3.91-4.81) | 0.00%       |        | 5 of 5    |
| sennit at baseline | 1.47 (1.38-1.55)   | 1.20x                    | 5.16 (5.01-5.59) | 3.63 (3.40-3.79) | 0.00%       | 0.01%  | 5 of 5    |

**lossy**, 4x2, night

| contender          | wall, s           | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ----------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 1.15 (1.10-1.62)  | 7.59x                    | 4.03 (3.60-5.15) | 2.36 (2.17-3.32) | 0.00%       | 1.09%  | 5 of 5    |
| sennit-plugin      | 1.06 (0.912-1.50) | 8.25x                    | 3.75 (3.40-5.78) | 2.22 (1.92-3.12) | 0.00%       |        | 5 of 5    |
| mpi-tcp            | 9.43 (7.65-9.60)  | 0.93x                    | 86.4 (68.0-92.0) | 18.6 (15.3-19.1) | 0.00%       |        | 5 of 5    |
| ofi-rxm            | 8.75 (7.35-10.2)  | 1.00x                    | 61.7 (57.8-99.6) | 17.5 (14.6-20.4) | 0.00%       |        | 5 of 5    |
| mpi-ucx            | 13.7 (13.2-15.7)  | 0.64x                    | 104 (101-107)    | 26.9 (26.4-31.3) | 0.00%       |        | 5 of 5    |
| sennit at baseline | 1.83 (1.66-2.64)  | 4.78x                    | 6.71 (6.17-9.04) | 4.26 (3.72-5.87) | 0.00%       | 1.22%  | 5 of 5    |
