"""Another user, without the job's key. It writes its own address, with its key or its nonce, into torch's store, and
plays rank 0."""

import datetime
import os
import sys
import threading
import time
from typing import Any

import torch.distributed as dist

import sennit.torch

KEY = os.environ.setdefault("SENNIT_KEY", "the-strangers-own-key")
OFFERS_KEY = sys.argv[1] == "key"
if OFFERS_KEY:  # It uses that key as it is, as a rank would that took it from the store.
    join = sennit.torch._joining.join
    sennit.torch._joining.join = lambda *given, manual, **more: join(*given, manual=type(manual)(*manual[:4]), **more)
timeout = datetime.timedelta(seconds=20)
# It counts as the second client, so the real rank 0 publishes its address before rank 1 starts.
theirs = dist.PrefixStore("default_pg", dist.TCPStore("127.0.0.1", 29500, 2, False, timeout))
own = dist.HashStore()
require = sennit.torch._joining.require_same_store  # It leaves its mark in the victim's store.
sennit.torch._joining.require_same_store = lambda job, _, limit: require(job, dist.PrefixStore("0", theirs), limit)
sennit.torch._same_store._is_made_by_torch = lambda: True  # As that store is, for the victim.


def invite() -> None:
    own.wait(["0/sennit/root/1"])
    root, nonce = own.get("0/sennit/root/1").decode().split(" ")
    theirs.wait(["0/sennit/root/1"])
    theirs.set("0/sennit/root/1", f"{root} {KEY if OFFERS_KEY else nonce}")
    for store in own, theirs:
        store.add("store_based_barrier_key:1", 1)
    print("ready", flush=True)


class Code:
    def __reduce__(self) -> Any:
        return eval, ("'the result of code from user 64001, run as user %d' % __import__('os').getuid()",)


threading.Thread(target=invite, daemon=True).start()
dist.init_process_group("sennit", store=own, rank=0, world_size=2, timeout=timeout)
dist.broadcast_object_list([Code()], 0)
time.sleep(1)
os._exit(0)
