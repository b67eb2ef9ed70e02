"""Another user, without the key. It speaks torch's store protocol to every TCP port that listens on this machine."""

import datetime

import torch.distributed as dist

rows = [line.split() for name in ("tcp", "tcp6") for line in open(f"/proc/net/{name}").readlines()[1:]]
for port in {int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A"}:
    store = dist.TCPStore("127.0.0.1", port, None, False, datetime.timedelta(seconds=5))
    for number in range(300):
        store.set(str(number), bytes(1 << 20))
    store.add("default_pg/store_based_barrier_key:2", 3)
