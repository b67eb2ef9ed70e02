**clean**, 4x2, night

| contender          | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 0.655 (0.628-0.660) | 1.15x                    | 2.35 (2.08-2.50) | 1.36 (1.31-1.37) |             | 0.00%  | 5 of 5    |
| sennit-plugin      | 0.604 (0.563-0.670) | 1.25x                    | 2.11 (1.89-2.33) | 1.27 (1.18-1.41) |             |        | 5 of 5    |
| mpi-tcp            | 0.777 (0.725-0.848) | 0.97x                    | 2.73 (2.51-3.06) | 1.56 (1.46-1.71) |             |        | 5 of 5    |
| ofi-rxm            | 0.754 (0.728-0.790) | 1.00x                    | 2.34 (2.19-2.49) | 1.52 (1.46-1.59) |             |        | 5 of 5    |
| mpi-ucx            | 1.37 (1.31-1.43)    | 0.55x                    | 3.75 (3.47-4.48) | 2.75 (2.63-2.87) |             |        | 5 of 5    |
| sennit at baseline | 1.40 (1.32-1.44)    | 0.54x                    | 4.80 (4.66-5.03) | 3.18 (3.01-3.25) |             | 0.00%  | 5 of 5    |

**wire**, 4x2, night

| contender          | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 1.54 (1.32-1.66) | 1.41x                    | 5.48 (5.08-6.09) | 3.20 (2.72-3.42) |             | 0.09%  | 5 of 5    |
| sennit-plugin      | 1.56 (1.29-1.63) | 1.39x                    | 5.07 (4.39-5.71) | 3.28 (2.72-3.41) |             |        | 5 of 5    |
| mpi-tcp            | 2.17 (1.94-2.46) | 1.00x                    | 12.7 (9.72-13.4) | 4.30 (3.85-4.86) |             |        | 5 of 5    |
| ofi-rxm            | 2.36 (1.97-2.50) | 0.92x                    | 13.8 (12.5-15.6) | 4.66 (3.92-4.93) |             |        | 5 of 5    |
| mpi-ucx            | 3.38 (2.82-3.56) | 0.64x                    | 17.2 (16.1-17.3) | 6.73 (5.62-7.09) |             |        | 5 of 5    |
| sennit at baseline | 2.32 (2.17-2.54) | 0.94x                    | 7.18 (6.79-7.93) | 5.34 (4.95-5.81) |             | 0.03%  | 5 of 5    |

**lossy**, 4x2, night

| contender          | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 1.90 (1.87-2.10) | 4.80x                    | 7.14 (6.87-8.68) | 3.93 (3.88-4.34) |             | 1.06%  | 5 of 5    |
| sennit-plugin      | 2.08 (1.87-2.11) | 4.38x                    | 7.44 (6.93-8.54) | 4.35 (3.91-4.38) |             |        | 5 of 5    |
| mpi-tcp            | 9.23 (9.02-9.54) | 0.99x                    | 73.4 (67.8-88.0) | 18.4 (18.0-19.1) |             |        | 5 of 5    |
| ofi-rxm            | 9.11 (8.98-9.85) | 1.00x                    | 80.2 (75.1-87.8) | 18.2 (17.9-19.7) |             |        | 5 of 5    |
| mpi-ucx            | 13.8 (13.4-14.4) | 0.66x                    | 97.9 (91.5-110)  | 27.6 (26.9-28.9) |             |        | 5 of 5    |
| sennit at baseline | 4.04 (3.67-4.48) | 2.26x                    | 17.3 (14.2-18.6) | 8.71 (8.03-9.61) |             | 1.15%  | 5 of 5    |

**shallow**, 4x2, night; the busiest ports need 7.20 s at 1 Gbit/s

| contender          | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 8.62 (8.57-8.82) | 1.19x                    | 40.2 (39.3-40.6) | 17.6 (17.6-18.1) | 0.19%       | 0.30%  | 5 of 5    |
| sennit-plugin      | 8.64 (8.53-8.75) | 1.18x                    | 40.0 (40.0-40.1) | 17.7 (17.4-17.9) | 0.23%       |        | 5 of 5    |
| mpi-tcp            | 10.2 (10.0-10.3) | 1.00x                    | 42.7 (42.2-43.6) | 19.6 (19.1-19.7) | 0.15%       |        | 5 of 5    |
| ofi-rxm            | 10.2 (9.98-10.3) | 1.00x                    | 42.3 (42.1-43.2) | 19.6 (19.0-19.8) | 0.13%       |        | 5 of 5    |
| mpi-ucx            | 12.3 (12.3-12.3) | 0.83x                    | 45.4 (45.4-45.4) | 24.0 (24.0-24.0) | 0.05%       |        | 1 of 1    |
| sennit at baseline | 9.11 (9.11-9.11) | 1.12x                    | 41.1 (41.1-41.1) | 18.4 (18.4-18.4) | 0.30%       | 0.58%  | 1 of 1    |

**clean**, 8x3, night

| contender          | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 1.34 (1.29-1.39) | 1.01x                    | 6.99 (6.78-8.25) | 2.75 (2.63-2.84) |             | 0.00%  | 5 of 5    |
| sennit-plugin      | 1.33 (1.24-1.38) | 1.02x                    | 6.98 (6.64-7.73) | 2.77 (2.60-2.88) |             |        | 5 of 5    |
| mpi-tcp            | 1.54 (1.39-1.58) | 0.88x                    | 7.50 (6.66-7.78) | 3.08 (2.79-3.17) |             |        | 5 of 5    |
| ofi-rxm            | 1.35 (1.18-1.55) | 1.00x                    | 6.25 (5.00-7.38) | 2.70 (2.35-3.10) |             |        | 5 of 5    |
| mpi-ucx            | 6.23 (5.78-6.39) | 0.22x                    | 18.4 (17.1-18.7) | 12.5 (11.6-12.8) |             |        | 5 of 5    |
| sennit at baseline | 2.63 (2.58-2.84) | 0.51x                    | 12.8 (12.6-13.8) | 5.55 (5.47-5.93) |             | 0.00%  | 5 of 5    |

**wire**, 8x3, night

| contender          | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 2.76 (2.71-2.96) | 4.48x                    | 12.5 (12.0-13.7) | 5.65 (5.53-6.05) |             | 0.32%  | 5 of 5    |
| sennit-plugin      | 2.85 (2.79-2.90) | 4.35x                    | 12.7 (12.5-13.4) | 5.85 (5.74-5.96) |             |        | 5 of 5    |
| mpi-tcp            | 12.4 (11.8-12.4) | 1.00x                    | 60.5 (56.5-64.7) | 24.2 (23.2-24.3) |             |        | 5 of 5    |
| ofi-rxm            | 12.6 (12.2-12.7) | 0.98x                    | 60.0 (57.9-61.1) | 24.7 (23.9-25.0) |             |        | 5 of 5    |
| mpi-ucx            | 12.9 (12.7-13.0) | 0.96x                    | 51.2 (47.6-54.9) | 25.4 (25.1-25.7) |             |        | 2 of 2    |
| sennit at baseline | 5.81 (5.73-5.89) | 2.13x                    | 43.6 (41.2-46.0) | 11.3 (11.2-11.4) |             | 2.51%  | 2 of 2    |

**lossy**, 8x3, night

| contender          | wall, s          | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 3.43 (3.27-3.60) | 8.92x                    | 16.7 (16.6-16.8) | 7.01 (6.68-7.35) |             | 1.39%  | 2 of 2    |
| sennit-plugin      | 3.18 (3.04-3.70) | 9.63x                    | 16.7 (15.3-19.1) | 6.54 (6.25-7.60) |             |        | 3 of 3    |
| mpi-tcp            | 31.6 (30.3-32.5) | 0.97x                    | 220 (202-255)    | 62.8 (60.2-64.6) |             |        | 3 of 3    |
| ofi-rxm            | 32.4 (32.3-32.5) | 0.95x                    | 254 (240-268)    | 64.3 (64.2-64.5) |             |        | 2 of 2    |
| mpi-ucx            | 30.6 (30.6-30.6) | 1.00x                    | 123 (123-123)    | 61.2 (61.2-61.2) |             |        | 1 of 1    |
| sennit at baseline | 7.99 (7.99-7.99) | 3.83x                    | 51.5 (51.5-51.5) | 15.7 (15.7-15.7) |             | 2.42%  | 1 of 1    |

**shallow**, 8x3, night; the busiest ports need 15.0 s at 1 Gbit/s

| contender          | wall, s          | speed against best rival | p99 step, ms  | CPU s/GB         | queue drops | resent | good runs |
| ------------------ | ---------------- | ------------------------ | ------------- | ---------------- | ----------- | ------ | --------- |
| sennit             | 17.4 (17.2-17.5) | 1.45x                    | 113 (112-113) | 31.6 (31.2-32.0) | 0.25%       | 0.54%  | 5 of 5    |
| sennit-plugin      | 17.2 (17.0-17.6) | 1.46x                    | 113 (112-114) | 35.0 (34.5-35.7) | 0.28%       |        | 5 of 5    |
| mpi-tcp            | 25.2 (24.6-25.7) | 1.00x                    | 124 (123-126) | 48.9 (47.7-50.1) | 0.25%       |        | 5 of 5    |
| ofi-rxm            | 25.6 (25.2-26.0) | 0.98x                    | 124 (122-125) | 50.0 (48.8-50.7) | 0.25%       |        | 5 of 5    |
| mpi-ucx            | 28.9 (28.9-28.9) | 0.87x                    | 128 (128-128) | 56.8 (56.8-56.8) | 0.06%       |        | 1 of 1    |
| sennit at baseline | 19.1 (19.1-19.1) | 1.32x                    | 117 (117-117) | 32.0 (32.0-32.0) | 0.40%       | 2.17%  | 1 of 1    |
