**loss-0**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | --------- |
| sennit        | 0.266 (0.262-0.268) | 1.61x                    | 4.82 (4.09-5.20) |          |             |        | 3 of 3    |
| sennit-plugin | 0.265 (0.254-0.296) | 1.61x                    | 5.33 (4.29-5.85) |          |             |        | 3 of 3    |
| mpi-tcp       | 0.473 (0.459-0.564) | 0.91x                    | 14.0 (11.9-17.0) |          |             |        | 3 of 3    |
| mpi-ucx       | 0.590 (0.568-0.590) | 0.73x                    | 15.7 (14.8-19.2) |          |             |        | 3 of 3    |
| ofi-rxm       | 0.428 (0.410-0.470) | 1.00x                    | 10.1 (9.69-14.1) |          |             |        | 3 of 3    |

**loss-0.01**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | --------- |
| sennit        | 0.287 (0.273-0.287) | 1.68x                    | 5.20 (4.19-5.51) |          |             |        | 3 of 3    |
| sennit-plugin | 0.302 (0.286-0.302) | 1.60x                    | 5.04 (4.71-5.32) |          |             |        | 3 of 3    |
| mpi-tcp       | 0.483 (0.473-0.494) | 1.00x                    | 10.7 (10.0-14.6) |          |             |        | 3 of 3    |
| mpi-ucx       | 0.708 (0.653-0.744) | 0.68x                    | 17.4 (16.5-17.9) |          |             |        | 3 of 3    |
| ofi-rxm       | 0.482 (0.449-0.546) | 1.00x                    | 12.3 (12.1-17.9) |          |             |        | 3 of 3    |

**loss-0.1**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | --------- |
| sennit        | 0.285 (0.266-0.320) | 2.67x                    | 5.03 (4.17-5.25) |          |             |        | 3 of 3    |
| sennit-plugin | 0.280 (0.258-0.288) | 2.72x                    | 4.99 (4.18-5.47) |          |             |        | 3 of 3    |
| mpi-tcp       | 0.761 (0.746-0.779) | 1.00x                    | 19.3 (18.4-22.4) |          |             |        | 3 of 3    |
| mpi-ucx       | 1.05 (0.993-1.07)   | 0.73x                    | 22.1 (18.5-25.6) |          |             |        | 3 of 3    |
| ofi-rxm       | 0.793 (0.705-0.798) | 0.96x                    | 20.0 (15.8-20.1) |          |             |        | 3 of 3    |

**loss-1**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | --------- |
| sennit        | 0.344 (0.308-0.360) | 5.00x                    | 5.79 (5.44-5.93) |          |             |        | 3 of 3    |
| sennit-plugin | 0.305 (0.299-0.324) | 5.64x                    | 5.76 (5.37-5.87) |          |             |        | 3 of 3    |
| mpi-tcp       | 1.72 (1.63-1.88)    | 1.00x                    | 63.8 (36.3-88.1) |          |             |        | 3 of 3    |
| mpi-ucx       | 2.69 (2.51-2.70)    | 0.64x                    | 90.6 (74.0-107)  |          |             |        | 3 of 3    |
| ofi-rxm       | 1.76 (1.71-1.78)    | 0.98x                    | 63.3 (60.7-63.9) |          |             |        | 3 of 3    |

**loss-5**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | --------- |
| sennit        | 0.515 (0.474-0.529) | 6.70x                    | 10.8 (8.70-11.0) |          |             |        | 3 of 3    |
| sennit-plugin | 0.480 (0.478-0.500) | 7.20x                    | 10.1 (9.52-11.0) |          |             |        | 3 of 3    |
| mpi-tcp       | 3.50 (3.42-3.74)    | 0.99x                    | 80.1 (72.1-108)  |          |             |        | 3 of 3    |
| mpi-ucx       | 6.04 (5.95-6.26)    | 0.57x                    | 120 (109-186)    |          |             |        | 3 of 3    |
| ofi-rxm       | 3.45 (3.33-3.78)    | 1.00x                    | 92.1 (65.7-96.2) |          |             |        | 3 of 3    |

**loss-10**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs           |
| ------------- | ------------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | ------------------- |
| sennit        | 0.529 (0.520-0.646) | 13.79x                   | 11.5 (10.7-13.3) |          |             |        | 3 of 3              |
| sennit-plugin | 0.565 (0.514-0.643) | 12.91x                   | 11.7 (10.5-15.5) |          |             |        | 3 of 3              |
| mpi-tcp       | 7.30 (6.89-10.1)    | 1.00x                    | 328 (200-385)    |          |             |        | 3 of 3              |
| mpi-ucx       |                     |                          |                  |          |             |        | 0 of 1; 1 over 20 s |
| ofi-rxm       |                     |                          |                  |          |             |        | 0 of 1; 1 over 20 s |

**loss-30**, 4x2, night

| contender     | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB | queue drops | resent | good runs           |
| ------------- | ---------------- | ------------------------ | ---------------- | -------- | ----------- | ------ | ------------------- |
| sennit        | 1.19 (1.18-1.24) |                          | 25.7 (25.2-27.4) |          |             |        | 3 of 3              |
| sennit-plugin | 1.17 (1.11-1.19) |                          | 25.3 (24.1-26.7) |          |             |        | 3 of 3              |
| mpi-tcp       |                  |                          |                  |          |             |        | 0 of 1; 1 over 20 s |
| mpi-ucx       |                  |                          |                  |          |             |        | 0 of 1; 1 over 20 s |
| ofi-rxm       |                  |                          |                  |          |             |        | 0 of 1; 1 over 20 s |
