**clean**, 4x2, all-to-all

| contender     | wall, s               | speed against best rival | p99 step, ms     | CPU s/GB          | queue drops | resent | good runs |
| ------------- | --------------------- | ------------------------ | ---------------- | ----------------- | ----------- | ------ | --------- |
| sennit        | 0.117 (0.111-0.122)   | 0.83x                    | 2.03 (1.90-2.75) | 1.28 (1.21-1.32)  | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.111 (0.106-0.121)   | 0.88x                    | 2.08 (1.80-2.18) | 1.22 (1.11-1.29)  | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.112 (0.100-0.121)   | 0.87x                    | 2.11 (1.83-2.35) | 1.20 (1.02-1.27)  | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 0.0975 (0.0926-0.105) | 1.00x                    | 1.66 (1.50-2.34) | 1.03 (0.942-1.13) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.102 (0.0921-0.114)  | 0.96x                    | 1.74 (1.53-2.76) | 1.07 (0.970-1.22) | 0.00%       |        | 5 of 5    |

**clean**, 4x2, chain

| contender     | wall, s                | speed against best rival | p99 step, ms        | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------------- | ------------------------ | ------------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.0564 (0.0507-0.0602) | 1.39x                    | 0.823 (0.776-0.943) | 34.6 (31.0-37.0) | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.0599 (0.0500-0.0617) | 1.31x                    | 0.885 (0.777-0.899) | 37.0 (30.7-39.0) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.0786 (0.0670-0.0832) | 1.00x                    | 1.02 (0.928-1.15)   | 47.3 (40.3-50.0) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 0.177 (0.139-0.189)    | 0.44x                    | 2.14 (1.70-2.28)    | 106 (83.7-114)   | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.0925 (0.0847-0.0963) | 0.85x                    | 1.23 (1.11-1.34)    | 55.7 (50.9-57.7) | 0.00%       |        | 5 of 5    |

**lossy**, 4x2, all-to-all

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.320 (0.294-0.330) | 5.13x                    | 5.18 (4.34-6.30) | 3.35 (3.15-3.63) | 0.00%       | 1.10%  | 5 of 5    |
| sennit-plugin | 0.294 (0.265-0.302) | 5.58x                    | 4.95 (4.16-5.79) | 3.11 (2.79-3.32) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 1.82 (1.75-2.08)    | 0.90x                    | 85.3 (72.7-98.8) | 19.3 (18.4-21.2) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 1.95 (1.74-2.16)    | 0.84x                    | 74.8 (72.6-87.8) | 20.3 (17.6-22.9) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 1.64 (1.47-1.87)    | 1.00x                    | 74.9 (44.4-99.1) | 16.7 (15.2-19.6) | 0.00%       |        | 5 of 5    |

**lossy**, 4x2, chain

| contender     | wall, s                | speed against best rival | p99 step, ms      | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------------- | ------------------------ | ----------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.0760 (0.0714-0.0868) | 20.32x                   | 1.02 (0.956-1.20) | 46.8 (43.9-53.9) | 0.00%       | 2.18%  | 5 of 5    |
| sennit-plugin | 0.0788 (0.0740-0.0858) | 19.62x                   | 1.11 (1.02-1.21)  | 48.9 (45.8-53.0) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 1.57 (1.38-1.88)       | 0.99x                    | 47.6 (40.1-63.9)  | 941 (818-1120)   | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 3.64 (3.14-3.94)       | 0.42x                    | 80.3 (67.9-88.0)  | 2186 (1863-2353) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 1.54 (1.36-1.83)       | 1.00x                    | 41.6 (35.6-51.9)  | 923 (814-1090)   | 0.00%       |        | 5 of 5    |
