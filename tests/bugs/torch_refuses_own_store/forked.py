"""Runs the ranks of small jobs in forked processes, so that torch is imported only once."""
import ctypes, datetime, os, signal, subprocess, sys, traceback
import torch, torch.distributed as dist
import sennit.torch

TMP, TIMEOUT, STRANGER = os.environ["tmp"], datetime.timedelta(seconds=40), 64001
libc, NETWORK, MOUNTS = ctypes.CDLL(None), 0x40000000, 0x20000

class Wrapped(dist.Store):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner
    def set(self, key, value): return self.inner.set(key, value)
    def get(self, key): return self.inner.get(key)
    def add(self, key, amount): return self.inner.add(key, amount)

class Opaque(Wrapped):
    """Stands for a store that is none of torch's."""
    def __init__(self, inner):
        super().__init__(type("Client", (), {name: getattr(inner, name) for name in ("set", "get", "add")}))

def sh(command): subprocess.run(command, shell=True, check=True, cwd=TMP)
def tcp(host, port, serves=False): return dist.TCPStore(host, port, None, serves, TIMEOUT, False)
def file(name): return dist.FileStore(os.path.join(TMP, name), -1)

def mount(arguments):
    assert libc.unshare(MOUNTS) == 0
    sh(f"mount --make-rprivate / && mount {arguments}")

def become_stranger():
    os.setgroups([]), os.setgid(STRANGER), os.setuid(STRANGER)

def fork(host, work):
    """Gives the process, and a pipe with what the work has returned."""
    output, into = os.pipe()
    if process := os.fork():
        os.close(into)
        return process, open(output)
    try:
        signal.alarm(100)
        holder = open(f"/run/netlab/{os.environ['NETLAB']}/h{host}.pid").read().strip()
        assert libc.setns(os.open(f"/proc/{holder}/ns/net", os.O_RDONLY), NETWORK) == 0
        os.write(into, str(work()).encode())
    except BaseException:
        os.write(into, traceback.format_exc().encode())
    finally:
        os._exit(0)

def join(rank, size, store, name):
    if name:
        os.environ["SENNIT_JOB_NAME"] = name
    given = store(rank)
    try:
        dist.init_process_group("sennit", timeout=TIMEOUT, world_size=size, rank=rank, **{"init_method" if isinstance(given, str) else "store": given})
    except sennit.Error as error:
        return "refused" if "SENNIT_JOB_NAME" in str(error) else error
    dist.all_reduce(total := torch.ones(1), group=dist.new_group(list(range(size))))
    sennit.torch._joining._current.close()
    return "joined" if total == size else total

def expect(wanted, what, hosts, store, names=(), beside=None):
    """`store` gives a rank's store or its `init_method`. `beside` is a host, and what runs there meanwhile."""
    others = [fork(*beside)] if beside else []
    ranks = [fork(host, lambda: join(rank, len(hosts), store, names and names[rank])) for rank, host in enumerate(hosts)]
    results = [output.read() for _, output in ranks]
    for process, _ in ranks + others:
        os.kill(process, signal.SIGKILL), os.waitpid(process, 0)
    print(f"{what}: {', '.join(results)}", flush=True)
    failures.extend([what] * (set(results) != {wanted}))

def finish():
    sys.exit(f"wrong: {'; '.join(failures)}" if failures else 0)

failures = []
