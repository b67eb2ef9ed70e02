# Version 0.3: raw results

These lie behind [docs/performance.md](../../../docs/performance.md). There were three sets of measurements, each on a fresh AMD EPYC virtual machine of 32 cores without AVX-512.
The host was shared. It often kept the virtual cores waiting when 24 processes ran at 3 x 8, and hardly ever with 8.

| set | commit | files |
|---|---|---|
| earlier | 9693d72 | `night-earlier.json`, and the last part of `others.txt` |
| final | b4811b3e | `night.json`, and the first part of `others.txt` |
| a repeat of the noisiest cases, which was no steadier | b4811b3e | the second part of `others.txt` |

The JSON has a line for each run, cut down to three figures. This command prints its tables and draws the README's picture:

    bench/run compare --replay journal/results/third-version/night.json --overview docs/images/night.png

`others.txt` has what the other commands printed, without some of their columns. Of the earlier set it has only the collectives at 3 x 8, the MPI programs and the recoveries.
