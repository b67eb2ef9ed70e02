**clean**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.672 (0.552-0.730) | 1.14x                    | 2.53 (1.80-2.69) | 1.39 (1.14-1.51) |             |        | 5 of 5    |
| sennit-plugin | 0.623 (0.581-0.633) | 1.24x                    | 2.16 (1.92-2.49) | 1.31 (1.23-1.33) |             |        | 5 of 5    |
| mpi-tcp       | 0.769 (0.740-0.868) | 1.00x                    | 2.94 (2.66-3.22) | 1.55 (1.49-1.74) |             |        | 5 of 5    |
| mpi-ucx       | 1.38 (1.28-1.49)    | 0.56x                    | 3.49 (3.27-4.10) | 2.77 (2.57-3.00) |             |        | 5 of 5    |
| ofi-rxm       | 0.782 (0.761-0.849) | 0.98x                    | 2.32 (2.19-2.65) | 1.57 (1.53-1.71) |             |        | 5 of 5    |

**wire**, 4x2, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 1.40 (1.32-1.62) | 1.66x                    | 5.00 (4.78-5.42) | 2.89 (2.72-3.32) |             |        | 5 of 5    |
| sennit-plugin | 1.49 (1.45-1.54) | 1.56x                    | 5.14 (4.96-5.26) | 3.12 (3.04-3.22) |             |        | 5 of 5    |
| mpi-tcp       | 2.33 (2.15-2.37) | 1.00x                    | 12.6 (11.1-13.4) | 4.60 (4.27-4.70) |             |        | 5 of 5    |
| mpi-ucx       | 3.29 (3.07-3.38) | 0.71x                    | 17.2 (16.1-18.6) | 6.56 (6.12-6.72) |             |        | 5 of 5    |
| ofi-rxm       | 2.39 (2.31-2.44) | 0.97x                    | 14.1 (13.0-15.2) | 4.72 (4.57-4.81) |             |        | 5 of 5    |

**lossy**, 4x2, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 1.87 (1.50-1.93) | 4.96x                    | 6.36 (5.36-7.11) | 3.85 (3.09-4.00) |             |        | 3 of 3    |
| sennit-plugin | 1.86 (1.51-1.93) | 4.97x                    | 6.38 (5.80-6.72) | 3.87 (3.15-4.01) |             |        | 3 of 3    |
| mpi-tcp       | 10.1 (9.40-10.1) | 0.92x                    | 91.8 (76.6-93.9) | 20.1 (18.8-20.2) |             |        | 3 of 3    |
| mpi-ucx       | 14.0 (14.0-14.2) | 0.66x                    | 96.0 (92.1-103)  | 28.1 (28.0-28.4) |             |        | 3 of 3    |
| ofi-rxm       | 9.27 (9.12-9.35) | 1.00x                    | 83.8 (73.0-86.2) | 18.5 (18.2-18.7) |             |        | 3 of 3    |

**shallow**, 4x2, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 8.70 (8.67-8.72) | 1.16x                    | 40.2 (40.2-40.6) | 17.8 (17.8-17.8) |             |        | 3 of 3    |
| sennit-plugin | 8.66 (8.63-8.69) | 1.17x                    | 39.8 (39.8-40.4) | 17.8 (17.7-17.8) |             |        | 3 of 3    |
| mpi-tcp       | 10.1 (10.1-10.2) | 1.00x                    | 42.7 (42.3-42.8) | 19.3 (19.3-19.4) |             |        | 3 of 3    |
| ofi-rxm       | 10.3 (10.1-10.3) | 0.99x                    | 42.4 (41.8-42.5) | 19.6 (19.3-19.6) |             |        | 3 of 3    |

**clean**, 8x3, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 1.19 (1.16-1.20) | 1.19x                    | 6.58 (6.17-6.82) | 2.43 (2.37-2.46) |             |        | 5 of 5    |
| sennit-plugin | 1.19 (1.13-1.28) | 1.19x                    | 6.21 (5.55-7.09) | 2.49 (2.37-2.67) |             |        | 5 of 5    |
| mpi-tcp       | 1.50 (1.35-1.57) | 0.94x                    | 6.96 (6.46-7.30) | 3.00 (2.70-3.13) |             |        | 5 of 5    |
| mpi-ucx       | 6.38 (6.11-6.95) | 0.22x                    | 17.8 (16.9-18.3) | 12.8 (12.2-13.9) |             |        | 5 of 5    |
| ofi-rxm       | 1.41 (1.27-1.45) | 1.00x                    | 5.85 (5.67-6.08) | 2.83 (2.55-2.90) |             |        | 5 of 5    |

**wire**, 8x3, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 2.56 (2.52-2.63) | 4.68x                    | 11.3 (11.0-12.1) | 5.21 (5.14-5.37) |             |        | 3 of 3    |
| sennit-plugin | 2.61 (2.61-2.69) | 4.58x                    | 11.8 (11.4-12.2) | 5.36 (5.34-5.51) |             |        | 3 of 3    |
| mpi-tcp       | 12.0 (11.8-12.1) | 1.00x                    | 60.3 (57.7-63.0) | 23.4 (23.2-23.6) |             |        | 3 of 3    |
| mpi-ucx       | 13.3 (13.2-13.4) | 0.90x                    | 49.1 (48.9-50.7) | 26.4 (26.1-26.4) |             |        | 3 of 3    |
| ofi-rxm       | 12.7 (12.0-12.8) | 0.95x                    | 61.2 (60.9-62.4) | 24.8 (23.5-25.0) |             |        | 3 of 3    |

**lossy**, 8x3, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 3.27 (3.15-3.38) | 9.77x                    | 15.8 (15.5-15.9) | 6.67 (6.42-6.90) |             |        | 3 of 3    |
| sennit-plugin | 3.26 (3.16-3.36) | 9.79x                    | 15.8 (15.3-16.4) | 6.68 (6.48-6.88) |             |        | 2 of 2    |
| mpi-ucx       | 31.9 (31.8-32.2) | 1.00x                    | 128 (127-132)    | 63.7 (63.4-64.2) |             |        | 3 of 3    |

**shallow**, 8x3, night

| contender     | wall, s          | speed against best rival | p99 step, ms  | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ---------------- | ------------------------ | ------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 17.2 (17.1-17.2) | 1.50x                    | 112 (112-112) | 31.1 (31.1-31.2) |             |        | 3 of 3    |
| sennit-plugin | 17.2 (17.1-17.2) | 1.50x                    | 112 (112-113) | 34.9 (34.9-35.0) |             |        | 3 of 3    |
| mpi-tcp       | 25.7 (25.0-25.8) | 1.00x                    | 124 (121-129) | 49.9 (48.4-50.1) |             |        | 3 of 3    |
| ofi-rxm       | 26.1 (25.7-26.1) | 0.98x                    | 122 (122-124) | 50.8 (49.9-50.9) |             |        | 3 of 3    |
