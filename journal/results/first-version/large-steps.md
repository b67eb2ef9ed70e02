**clean**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB            | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ------------------- | ----------- | ------ | --------- |
| sennit        | 0.502 (0.480-0.543) | 0.98x                    | 12.7 (11.9-13.0) | 0.900 (0.863-0.962) | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.485 (0.463-0.499) | 1.02x                    | 11.8 (11.3-12.6) | 0.878 (0.835-0.901) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.527 (0.506-0.542) | 0.94x                    | 13.8 (12.3-14.7) | 0.881 (0.846-0.907) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 0.727 (0.692-0.824) | 0.68x                    | 14.3 (13.7-15.2) | 1.21 (1.16-1.37)    | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.493 (0.482-0.709) | 1.00x                    | 12.7 (11.5-96.8) | 0.821 (0.804-1.16)  | 0.00%       |        | 5 of 5    |

**wire**, 4x2, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 1.23 (1.09-1.32) | 1.89x                    | 20.3 (18.5-23.1) | 2.10 (1.92-2.25) | 0.00%       | 0.04%  | 5 of 5    |
| sennit-plugin | 1.26 (1.20-1.31) | 1.85x                    | 22.5 (20.6-58.5) | 2.18 (2.09-2.27) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 2.32 (2.09-2.62) | 1.00x                    | 44.3 (41.2-64.1) | 3.78 (3.38-4.29) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 2.55 (2.47-3.34) | 0.91x                    | 44.5 (40.4-59.3) | 4.15 (4.03-5.45) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 2.54 (2.23-2.76) | 0.92x                    | 45.2 (38.8-61.4) | 4.14 (3.63-4.51) | 0.00%       |        | 5 of 5    |

**lossy**, 4x2, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 1.28 (1.18-1.37) | 2.95x                    | 24.7 (23.4-27.8) | 2.23 (2.07-2.40) | 0.00%       | 1.04%  | 5 of 5    |
| sennit-plugin | 1.54 (1.21-1.61) | 2.45x                    | 37.0 (22.5-61.6) | 2.62 (2.10-2.75) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 5.40 (4.60-6.15) | 0.70x                    | 117 (107-139)    | 8.81 (7.51-9.99) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 5.00 (4.59-5.37) | 0.75x                    | 119 (96.0-139)   | 8.15 (7.52-8.84) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 3.77 (3.49-4.57) | 1.00x                    | 100 (79.5-117)   | 6.09 (5.66-7.45) | 0.00%       |        | 5 of 5    |
