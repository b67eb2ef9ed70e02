"""Hosts, processes and faults for one trial. Every fault is recorded, and the judge knows nothing else of them."""

import collections
import contextlib
import ctypes
import json
import os
import random
import re
import signal
import subprocess
import threading
import time

ROOT, BUILD = os.path.dirname(os.path.dirname(os.path.abspath(__file__))), os.environ["CHAOS_BUILD"]
SENNIT, CLIENTS, NETLAB = f"{BUILD}/bin/sennit", f"{BUILD}/chaos", f"{ROOT}/../../bench/netlab"
PYTHON = "/usr/bin/python3"
now = time.monotonic_ns


def until(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        yield


def wait_for(condition, seconds, period=0.1):
    """Returns whether the condition came true in time. If not, the judge reports whatever is missing."""
    for _ in until(seconds):
        if condition():
            return True
        time.sleep(period)
    return False


def ip_of(host):
    return f"10.201.{host // 250}.{host % 250 + 1}"


def log_name(host, pid):
    """The name of the log that a process writes with clients/calls.hpp."""
    with open(f"/proc/{pid}/status") as status:
        return f"rank-{host}-" + re.search(r"NSpid:.*\s(\d+)", status.read())[1]


def bear_children_beside(pid):
    """The next children of this thread are in that process's tree."""
    with open(f"/proc/{pid}/ns/pid") as space:
        if ctypes.CDLL(None, use_errno=True).setns(space.fileno(), 0) != 0:
            raise OSError(ctypes.get_errno(), "setns")


def children(pid):
    try:
        return [
            int(child)
            for task in os.listdir(f"/proc/{pid}/task")
            for child in open(f"/proc/{pid}/task/{task}/children").read().split()
        ]
    except OSError:
        return []


def descendants(pid):
    return [each for child in children(pid) for each in [child, *descendants(child)]]


def ports_of(*hosts):
    return "{ " + ", ".join(f"p{host}, p{host}r1" for host in hosts) + " }"


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def memory_kills() -> int:
    """How many processes the kernel has killed for lack of memory."""
    with open("/proc/vmstat") as counters:
        return int(dict(map(str.split, counters))["oom_kill"])


class Lab:
    """Unless SENNIT_PROVIDERS is set, host 3 uses `direct`, the others `udp`, and a host's processes share memory."""

    NEW_SESSIONS = True  # The kernel then gives each program a fair share of a busy machine.
    is_sealed = False  # Whether it encrypts, whatever the trial and the environment say.

    def __init__(self, folder, seed, hosts, profile="wire", loss=0, **settings):
        self.folder, self.hosts, self.random = folder, hosts, random.Random(seed)
        name = f"chaos-{os.getpid()}-{os.urandom(4).hex()}"
        defaults = {
            "PYTHONPATH": f"{BUILD}/python",
            "FI_PROVIDER_PATH": f"{BUILD}/lib",
            "DELAY_LINE": f"{BUILD}/bin/delay-line",
        }
        self.env = (
            dict(
                defaults | os.environ,
                NETLAB=name,
                SENNIT_JOB_NAME=name,
                SENNIT_KEY=f"the key of {name}",
                SENNIT_INTERFACE="eth0",
            )
            | settings
            | ({"SENNIT_ENCRYPT": "1"} if self.is_sealed else {})
        )
        self.env = {name: value for name, value in self.env.items() if value is not None}
        self.truth = {"faults": [], "overload": [], "loss": loss, "wall_clock": time.time_ns() - now()}
        self.rules, self.lock, self.threads = [], threading.Lock(), []
        self.started, self.errors, self.is_up = [], [], True
        self.pauses, self.pauses_lock = collections.Counter(), threading.Lock()
        self.earlier_memory_kills = memory_kills()
        self.netlab("up", hosts, profile)
        self.netlab("loss", loss)
        threading.Thread(target=self.watch_machine, daemon=True).start()

    @staticmethod
    def require_root():
        if os.geteuid() != 0:
            raise SystemExit("sennit chaos: the lab makes network namespaces, so run it as root")

    def netlab(self, *arguments):
        subprocess.run([NETLAB, *map(str, arguments)], env=self.env, check=True)

    def job_name(self, job):
        """A name for one of this trial's jobs, which no other run has had."""
        return f"{self.env['SENNIT_JOB_NAME']}-{job}"

    def holder(self, host):
        """The first process of a host, which holds its namespaces."""
        with open(f"/run/netlab/{self.env['NETLAB']}/h{host}.pid") as file:
            return int(file.read())

    def network(self, host=None):
        """The words that run a command in a host's network, or else in the switch's."""
        return [
            "nsenter",
            f"--net=/run/netns/{self.env['NETLAB']}-switch"
            if host is None
            else f"--net=/proc/{self.holder(host)}/ns/net",
        ]

    def nft(self, script, host=None):
        subprocess.run([*self.network(host), "nft", "-f", "-"], input=script + "\n", text=True, check=True)

    def start(self, host, name, *command, **settings):
        """Starts a command on a host as our own child, so that signals reach it directly. A setting of None is unset.
        It works in the trial's folder, even if the host cannot name that."""
        env = {"SENNIT_PROVIDERS": "shm,direct" if host == 3 else "shm,udp"} | self.env | settings
        enter = [
            "nsenter",
            "--target",
            self.holder(host),
            "--net",
            "--uts",
            "--ipc",
            "--mount",
            f"--wd={self.folder}",
            "--",
        ]
        with open(f"{self.folder}/{name}.log", "a") as log:
            bear_children_beside(self.holder(host))
            try:
                process = subprocess.Popen(
                    [str(word) for word in (*enter, *command)],
                    env={key: value for key, value in env.items() if value is not None},
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=self.NEW_SESSIONS,
                    # If the lab's shell exits, the kernel hangs up on the lab's group should a member be paused.
                    process_group=None if self.NEW_SESSIONS else 0,
                )
            finally:
                bear_children_beside("self")
        self.started.append(process)
        return process

    def tell_ending(self, status: int) -> str:
        """Says how a process ended, since one that is killed cannot."""
        if status >= 0:
            return f"exited with status {status}"
        text, kills = (
            f"died of signal {-status} ({signal.strsignal(-status)})",
            memory_kills() - self.earlier_memory_kills,
        )
        return text + f"; the kernel had killed {kills} processes for lack of memory" * (-status == signal.SIGKILL)

    def echo(self):
        """From now on some packets come again, or only, up to 20 s late."""
        for host in range(self.hosts):
            self.start(host, "echo", PYTHON, f"{ROOT}/lab/echo.py")

    def tap(self):
        """From now on each host's packets are inspected, and copies of some are sent again from a stranger's ports."""
        for host in range(self.hosts):
            self.start(host, "tap", PYTHON, f"{ROOT}/lab/tap.py", f"{self.folder}/tap-{host}")

    def watch_machine(self):
        """Records when this machine itself stood still, which is a pause of everybody."""
        while self.is_up:
            before = now()
            time.sleep(0.02)
            if now() - before > 0.2e9:
                self.truth["overload"].append([before, now()])

    def later(self, action, *arguments):
        def run():
            try:
                action(*arguments)
            except Exception as error:
                self.errors.append(error)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        self.threads.append(thread)

    def settle(self):
        while self.threads:
            self.threads.pop(0).join()

    def fault(self, seconds, begin, end, **facts):
        """The fault was surely in force during `inner`, and surely not outside `outer`."""
        first = now()
        begin()
        second = now()
        time.sleep(max(0, seconds - 2 * (second - first) / 1e9))  # Its end takes as long as its beginning.
        third = now()
        end()
        self.truth["faults"].append(fault := dict(facts, inner=[second, third], outer=[first, now()]))
        return fault

    def drop(self, seconds, rules, **facts):
        def change(add):
            with self.lock:
                (self.rules.append if add else self.rules.remove)(rules)
                script = ["flush chain bridge lab cut"] + [
                    f"add rule bridge lab cut {rule} drop" for each in self.rules for rule in each
                ]
                self.nft("\n".join(script))

        return self.fault(seconds, lambda: change(True), lambda: change(False), **facts)

    def cut(self, side, seconds, way="both", above=0):
        """Cuts some hosts off from all others: both ways, `in` or `out`, and only for IP packets of `above` bytes.
        With None for `above`, ARP is cut too."""
        ports = ports_of(*side)
        ways = {"in": f"oifname {ports} iifname != {ports}", "out": f"iifname {ports} oifname != {ports}"}
        rules = [
            rule if above is None else f"{rule} ip length > {above}"
            for name, rule in ways.items()
            if way in (name, "both")
        ]
        return self.drop(seconds, rules, kind="cut", side=side, way=way, above=above or 0)

    def one_way(self, source, target, seconds):
        return self.drop(
            seconds, [f"iifname {ports_of(source)} oifname {ports_of(target)}"], kind="part", pair=[source, target]
        )

    def flap(self, host, seconds, meanwhile):
        """The host's own link goes down, so that it has no route. To the others that is a cut."""

        def down():
            self.netlab("on", host, "ip", "link", "set", "eth0", "down")
            meanwhile()

        self.fault(
            seconds,
            down,
            lambda: self.netlab("on", host, "ip", "link", "set", "eth0", "up"),
            kind="cut",
            side=[host],
            way="both",
            above=0,
        )

    def part(self, first, second, seconds, harmless, above=None):
        """Cuts one pair of hosts apart. That is `harmless` if a third is sure to be there for a detour."""
        rules = [
            f"iifname {ports_of(first, second)} oifname {ports_of(first, second)}"
            + (f" ip length > {above}" if above else "")
        ]
        self.drop(seconds, rules, kind="part", pair=[first, second], harmless=harmless)

    def sicken(self, host, percent, seconds):
        """One host's link loses most packets, both ways."""
        rules = [
            f"{way} {ports_of(host)} ether type ip numgen random mod 100 lt {percent}" for way in ("iifname", "oifname")
        ]
        self.drop(seconds, rules, kind="sick", side=[host], percent=percent)

    def unplug(self, host, seconds, first=False):
        port = f"p{host}" if first else f"p{host}r1"
        self.drop(seconds, [f"iifname {port}", f"oifname {port}"], kind="unplug", harmless=True)

    def break_flows(self, percent, seconds):
        flow = "ip saddr . ip daddr . th sport . th dport"
        rule = f"meta l4proto udp jhash {flow} mod 100 seed {self.random.randrange(2**30)} lt {percent}"
        self.drop(seconds, [rule], kind="flows")

    def pause(self, pids, seconds, **facts):
        """A process that is under several pauses at once runs again when the last has ended."""

        def stop():
            with self.pauses_lock:
                self.pauses.update(pids)
                send_signal(pids, signal.SIGSTOP)

        def resume():
            with self.pauses_lock:
                self.pauses.subtract(pids)
                send_signal([pid for pid in pids if not self.pauses[pid]], signal.SIGCONT)

        return self.fault(seconds, stop, resume, kind="pause", **facts)

    def finish(self):
        """What comes last, before the hosts go."""
        self.settle()

    def __enter__(self):
        return self

    def __exit__(self, error, *_):
        try:
            if not error:
                self.finish()
        finally:
            self.is_up = False
            self.netlab("down")
        for process in self.started:
            process.wait()
        with open(f"{self.folder}/truth.json", "w") as file:
            json.dump(self.truth, file)
        if self.errors and not error:
            raise self.errors[0]
