**loss-0**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.171 (0.152-0.205) | 1.50x                    | 3.08 (2.49-3.88) | 1.76 (1.56-2.11) | 0.00%       | 0.08%  | 5 of 5    |
| sennit-plugin | 0.148 (0.145-0.170) | 1.74x                    | 2.44 (2.36-3.30) | 1.56 (1.52-1.80) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.258 (0.251-0.285) | 1.00x                    | 8.94 (5.21-15.6) | 2.59 (2.52-2.86) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 0.388 (0.337-0.530) | 0.66x                    | 16.7 (12.4-18.3) | 3.91 (3.39-5.32) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.267 (0.246-0.355) | 0.97x                    | 11.1 (8.79-14.3) | 2.68 (2.48-3.56) | 0.00%       |        | 5 of 5    |

**loss-0.01**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.171 (0.159-0.211) | 1.88x                    | 2.91 (2.56-3.55) | 1.76 (1.64-2.18) | 0.00%       | 0.09%  | 5 of 5    |
| sennit-plugin | 0.174 (0.154-0.208) | 1.83x                    | 3.36 (2.39-3.79) | 1.84 (1.63-2.19) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.320 (0.285-0.433) | 1.00x                    | 12.7 (12.1-14.9) | 3.22 (2.87-4.35) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 0.446 (0.394-0.457) | 0.72x                    | 14.9 (13.4-19.1) | 4.49 (3.97-4.60) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.324 (0.298-0.455) | 0.99x                    | 14.4 (13.7-17.3) | 3.25 (3.00-4.56) | 0.00%       |        | 5 of 5    |

**loss-0.1**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.240 (0.225-0.242) | 2.80x                    | 4.40 (3.71-4.89) | 2.49 (2.33-2.51) | 0.00%       | 0.21%  | 5 of 5    |
| sennit-plugin | 0.221 (0.214-0.249) | 3.04x                    | 3.85 (3.14-4.54) | 2.32 (2.25-2.62) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.672 (0.544-0.825) | 1.00x                    | 21.1 (17.1-28.8) | 6.76 (5.47-8.28) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 0.970 (0.943-0.996) | 0.69x                    | 26.1 (22.3-34.7) | 9.74 (9.47-10.0) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.686 (0.629-0.809) | 0.98x                    | 18.1 (14.7-20.2) | 6.82 (6.27-8.11) | 0.00%       |        | 5 of 5    |

**loss-1**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.214 (0.210-0.234) | 8.06x                    | 3.57 (3.28-3.76) | 2.21 (2.17-2.41) | 0.00%       | 1.09%  | 5 of 5    |
| sennit-plugin | 0.226 (0.213-0.287) | 7.63x                    | 3.93 (3.65-5.25) | 2.36 (2.23-3.00) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 1.79 (1.53-1.98)    | 0.96x                    | 60.0 (46.0-79.6) | 18.0 (15.3-19.7) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 2.64 (2.50-3.21)    | 0.65x                    | 75.1 (64.6-108)  | 26.3 (24.8-31.9) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 1.72 (1.48-2.09)    | 1.00x                    | 80.0 (43.6-90.8) | 17.0 (14.7-20.6) | 0.00%       |        | 5 of 5    |

**loss-5**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.301 (0.247-0.360) | 11.26x                   | 5.99 (4.97-6.84) | 3.06 (2.53-3.69) | 0.00%       | 4.85%  | 5 of 5    |
| sennit-plugin | 0.271 (0.262-0.281) | 12.48x                   | 5.64 (5.26-6.04) | 2.83 (2.72-2.92) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 3.39 (3.31-4.03)    | 1.00x                    | 111 (90.6-148)   | 33.8 (33.0-39.8) | 0.00%       |        | 5 of 5    |
| mpi-ucx       | 6.59 (6.27-7.33)    | 0.51x                    | 132 (123-148)    | 65.9 (62.9-72.9) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 3.54 (3.13-3.82)    | 0.96x                    | 105 (80.1-148)   | 35.4 (31.1-37.9) | 0.00%       |        | 5 of 5    |

**loss-10**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs           |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | ------------------- |
| sennit        | 0.336 (0.316-0.403) | 18.11x                   | 7.28 (6.38-8.19) | 3.45 (3.24-4.13) | 0.00%       | 9.30%  | 5 of 5              |
| sennit-plugin | 0.334 (0.315-0.342) | 18.18x                   | 7.04 (6.58-7.54) | 3.46 (3.28-3.56) | 0.00%       |        | 5 of 5              |
| mpi-tcp       | 6.60 (6.09-7.52)    | 0.92x                    | 208 (160-308)    | 65.4 (60.8-75.3) | 0.00%       |        | 5 of 5              |
| mpi-ucx       |                     |                          |                  |                  |             |        | 0 of 2; 2 over 20 s |
| ofi-rxm       | 6.08 (5.59-6.68)    | 1.00x                    | 152 (120-352)    | 60.8 (56.0-67.0) | 0.00%       |        | 5 of 5              |

**loss-30**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs           |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | ------------------- |
| sennit        | 0.624 (0.579-0.644) |                          | 12.9 (12.0-13.9) | 6.41 (5.94-6.59) | 0.00%       | 25.82% | 5 of 5              |
| sennit-plugin | 0.572 (0.532-0.604) |                          | 11.4 (10.7-12.5) | 5.89 (5.48-6.24) | 0.00%       |        | 6 of 6              |
| mpi-tcp       |                     |                          |                  |                  |             |        | 0 of 2; 2 over 20 s |
| mpi-ucx       |                     |                          |                  |                  |             |        | 0 of 2; 2 over 20 s |
| ofi-rxm       |                     |                          |                  |                  |             |        | 0 of 1; 1 over 20 s |
