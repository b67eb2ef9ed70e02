# The baseline

The commit tagged `baseline` is the first on which the night ran correctly from start to finish, over shm, udp and
direct and on all four of netlab's profiles. Nothing had been tuned. The night's traffic is fixed from here on.
