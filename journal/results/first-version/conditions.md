**bad-link**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.261 (0.253-0.266) | 10.23x                   | 5.01 (4.69-5.58) | 2.69 (2.62-2.73) | 0.00%       | 2.55%  | 5 of 5    |
| sennit-plugin | 0.254 (0.249-0.304) | 10.53x                   | 4.78 (4.71-6.02) | 2.66 (2.59-3.18) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 2.71 (2.34-3.44)    | 0.99x                    | 83.0 (68.3-116)  | 26.8 (23.5-33.6) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 4.46 (4.24-4.90)    | 0.60x                    | 112 (98.5-148)   | 43.9 (42.6-49.0) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 2.67 (2.14-3.16)    | 1.00x                    | 64.8 (55.7-110)  | 26.6 (21.5-31.2) | 0.00%       |        | 5 of 5    |

**reorder**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.299 (0.283-0.301) | 3.18x                    | 4.83 (4.72-5.41) | 3.10 (3.03-3.11) | 0.00%       | 2.64%  | 5 of 5    |
| sennit-plugin | 0.297 (0.287-0.434) | 3.21x                    | 4.86 (4.74-6.60) | 3.10 (3.00-4.50) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.951 (0.924-1.11)  | 1.00x                    | 24.7 (14.4-30.9) | 9.50 (9.18-11.0) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 1.14 (1.03-1.22)    | 0.83x                    | 22.2 (21.2-33.5) | 11.2 (10.4-11.8) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.959 (0.897-1.01)  | 0.99x                    | 23.6 (17.1-50.6) | 9.41 (8.83-9.88) | 0.00%       |        | 5 of 5    |

**rtt-1ms**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.940 (0.897-0.988) | 1.06x                    | 18.2 (14.3-20.4) | 9.79 (9.27-10.2) | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.936 (0.901-1.00)  | 1.07x                    | 17.9 (14.9-20.8) | 9.63 (9.30-10.5) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 1.18 (1.06-1.24)    | 0.84x                    | 20.7 (18.6-25.2) | 11.8 (10.7-12.4) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 2.78 (2.70-2.89)    | 0.36x                    | 36.1 (35.7-44.1) | 27.8 (27.0-29.0) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.997 (0.994-1.14)  | 1.00x                    | 17.0 (16.3-24.3) | 9.97 (9.94-11.5) | 0.00%       |        | 5 of 5    |
