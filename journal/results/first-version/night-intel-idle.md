**clean**, 4x2, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB           | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ------------------ | ----------- | ------ | --------- |
| sennit        | 0.461 (0.438-0.523) | 1.23x                    | 1.88 (1.55-2.05) | 0.956 (0.908-1.08) | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.471 (0.454-0.487) | 1.20x                    | 1.89 (1.69-2.02) | 0.993 (0.950-1.02) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 0.567 (0.459-0.618) | 1.00x                    | 2.13 (1.71-2.35) | 1.14 (0.922-1.24)  | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.634 (0.601-0.659) | 0.90x                    | 2.23 (1.87-2.40) | 1.27 (1.21-1.33)   | 0.00%       |        | 5 of 5    |

**clean**, 8x3, night

| contender     | wall, s             | speed against best rival | p99 step, ms     | CPU s/GB         | queue drops | resent | good runs |
| ------------- | ------------------- | ------------------------ | ---------------- | ---------------- | ----------- | ------ | --------- |
| sennit        | 0.850 (0.796-0.869) | 1.06x                    | 5.45 (5.18-6.45) | 1.73 (1.62-1.77) | 0.00%       | 0.00%  | 5 of 5    |
| sennit-plugin | 0.825 (0.733-0.847) | 1.09x                    | 5.13 (4.16-5.35) | 1.68 (1.49-1.73) | 0.00%       |        | 5 of 5    |
| mpi-tcp       | 1.01 (0.950-1.07)   | 0.89x                    | 6.77 (5.71-7.52) | 2.02 (1.90-2.14) | 0.00%       |        | 5 of 5    |
| ofi-rxm       | 0.902 (0.875-1.01)  | 1.00x                    | 5.32 (4.64-5.98) | 1.81 (1.75-2.03) | 0.00%       |        | 5 of 5    |
