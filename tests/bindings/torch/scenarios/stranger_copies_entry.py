"""stranger.py FROM TO: is another user, without the key. It copies rank 0's entry from one job's store to another's,
and then, until it is stopped, whatever else it can find in a store's file or beside it."""

import datetime
import glob
import re
import sys
import time
import urllib.parse

import torch.distributed as dist


def store_at(url: urllib.parse.ParseResult) -> dist.Store:
    store = dist.FileStore(url.path, -1) if url.scheme == "file" else dist.TCPStore(url.hostname, url.port, 2, False)
    store.set_timeout(datetime.timedelta(seconds=40))
    return store


def copy_marks() -> None:
    for key in set(re.findall(rb"default_pg/0/sennit/marks/\d+", open(origin.path, "rb").read())) - copied:
        target.add(key.decode(), 1)
        copied.add(key)
    for name in glob.glob(origin.path + ".*"):
        open(goal.path + name.removeprefix(origin.path), "w").close()


origin, goal = map(urllib.parse.urlparse, sys.argv[1:])
source, target, copied = store_at(origin), store_at(goal), set()
entry = "default_pg/0/sennit/root/1"
target.get(entry)
target.set(entry, source.get(entry))
for store in source, target:
    store.add("default_pg/store_based_barrier_key:1", 1)
print("ready", flush=True)
while origin.scheme == "file":
    copy_marks()
    time.sleep(0.01)
