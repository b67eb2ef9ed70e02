#!/usr/bin/python3
"""Runs the clients in tests/programs/clients on bench/netlab, harms them, and has judge.py check what they recorded. Needs root.

One schedule harms processes while another harms the network. SENNIT_* variables are passed on to the clients.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
import judge  # noqa: E402

HERE = Path(__file__).resolve().parent
PROCESS_FAULTS = ["kill", "close", "pause"]
NETWORK_FAULTS = ["cut", "pair", "one-way", "split", "blackhole", "port", "loss"]


class Trial:
    def __init__(self, options):
        self.options = options
        self.folder = Path(tempfile.mkdtemp(prefix="sennit-clients-"))
        self.ranks = range(options.hosts * options.per_host)
        self.kinds = [options.clients[rank % len(options.clients)] for rank in self.ranks]
        self.is_job = options.clients == ["job"]
        self.environment = dict(os.environ, NETLAB=f"clients{os.getpid()}", SENNIT_KEY=os.urandom(16).hex(),
                                PYTHONPATH=f"{options.build}/python", OPENBLAS_NUM_THREADS="1",
                                FI_PROVIDER="sennit", FI_PROVIDER_PATH=f"{options.build}/lib")
        self.processes, self.incarnations, self.faults, self.harmed = {}, [], [], set()

    def netlab(self, *words):
        subprocess.run([HERE / "../../bench/netlab", *map(str, words)], env=self.environment, check=True)

    def host(self, rank):
        return rank // self.options.per_host

    def start(self, rank):
        number = 1 + sum(earlier["rank"] == rank for earlier in self.incarnations)
        kind, everyone = self.kinds[rank], [other for other in self.ranks if other != rank]
        program = ([sys.executable, HERE / "../programs/clients/python_client.py"] if kind == "python"
                   else [f"{self.options.build}/tests/{kind}_client"])
        peers = [0] if self.options.hub and rank else everyone
        addresses = [f"10.201.0.{self.host(other) + 1}:{7000 + other}" for other in self.ranks]
        variables = {"SENNIT_PROVIDERS": "shm,direct"} if self.host(rank) % 4 == 3 else {}
        if self.is_job:
            contact = 0 if number == 1 else (self.host(rank) + number) % self.options.hosts
            variables.update(RANK=str(rank), WORLD_SIZE=str(len(self.ranks)), MASTER_PORT="6999",
                             MASTER_ADDR=f"10.201.0.{contact + 1}")
        incarnation = dict(rank=rank, number=number, kind=kind, host=self.host(rank), start=time.monotonic())
        with open(self.folder / f"{rank}.{number}.record", "a") as out, open(self.folder / "stderr", "a") as errors:
            words = ["on", self.host(rank), *program, self.folder, rank, number, self.options.largest,
                     ",".join(map(str, peers)), *addresses]
            process = subprocess.Popen([HERE / "../../bench/netlab", *map(str, words)], stdout=out, stderr=errors,
                                       env=self.environment | variables, start_new_session=True)
        self.incarnations.append(incarnation)
        self.processes[rank] = process, incarnation

    def await_opening(self, rank):
        process, incarnation = self.processes[rank]
        path = self.folder / f"{rank}.{incarnation['number']}.record"
        while process.poll() is None:
            with open(path) as record:
                if " open\n" in record.read(1 << 16):
                    break
            time.sleep(0.02)
        (self.folder / f"{rank}.next").symlink_to(str(incarnation["number"]))
        (self.folder / f"{rank}.next").rename(self.folder / f"{rank}.latest")

    def signal(self, rank, number):
        """The client is the child of nsenter, which stops and must be continued along with it."""
        parent = self.processes[rank][0]
        while parent.poll() is None:
            try:
                child = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text().split()[0])
                os.kill(child, number)
            except (IndexError, OSError):
                time.sleep(0.01)
                continue
            if number == signal.SIGCONT:
                parent.send_signal(number)
            return

    def is_stopped(self, rank):
        """Only a stopped client may be continued: at exit the leak checker waits for a SIGSTOP, which a SIGCONT discards."""
        status = Path(f"/proc/{self.processes[rank][0].pid}/stat").read_text()
        return status.rpartition(")")[2].split()[0] == "T"

    def end(self, ranks, number):
        for rank in ranks:
            self.processes[rank][1].update(signalled=time.monotonic(), killed=number == signal.SIGKILL)
            self.signal(rank, number)
        deadline = time.monotonic() + 60
        for rank in ranks:
            process, incarnation = self.processes[rank]
            while process.poll() is None:
                incarnation["hung"] = time.monotonic() > deadline
                if incarnation["hung"]:
                    self.signal(rank, signal.SIGKILL)
                elif self.is_stopped(rank):
                    self.signal(rank, signal.SIGCONT)
                time.sleep(0.02)
            incarnation.update(end=time.monotonic(), status=process.returncode)

    def replace_the_written_off(self):
        for rank, (process, incarnation) in list(self.processes.items()):
            if self.is_job and rank not in self.harmed and process.poll() is not None:
                incarnation.update(end=time.monotonic(), status=process.returncode)
                self.start(rank)

    def inflict(self, kind, seconds, draw):
        rank = 0 if self.options.hub and draw.random() < 0.2 else draw.choice(self.ranks)
        hosts = draw.sample(range(self.options.hosts), self.options.hosts)
        fault = dict(kind=kind, rank=rank, hosts=hosts, begin=time.monotonic())
        if kind in PROCESS_FAULTS:
            self.harmed.add(rank)
        if kind in ("kill", "close"):
            self.end([rank], signal.SIGKILL if kind == "kill" or self.is_job else signal.SIGTERM)
        elif kind == "pause":
            self.signal(rank, signal.SIGSTOP)
        elif kind == "port":
            subprocess.run(["ip", "netns", "exec", self.environment["NETLAB"] + "-switch", "nft",
                            f"add rule bridge lab cut udp dport {7000 + rank} drop"], check=True)
        elif kind == "split":
            for pair in itertools.product(hosts[:2], hosts[2:]):
                self.netlab("cut", *pair)
        else:
            self.netlab(*{"cut": ["cut", hosts[0]], "pair": ["cut", *hosts[:2]], "one-way": ["cut-one-way", *hosts[:2]],
                          "blackhole": ["blackhole", 25], "loss": ["loss", 15]}[kind])
        fault["in_force"] = time.monotonic()
        time.sleep(seconds)
        fault["healing"] = time.monotonic()
        if kind in ("kill", "close"):
            self.start(rank)
            if not self.is_job:
                self.await_opening(rank)
        elif kind == "pause":
            self.signal(rank, signal.SIGCONT)
        else:
            self.netlab(*(["loss", self.options.loss] if kind == "loss" else ["heal"]))
        if kind in PROCESS_FAULTS:
            self.harmed.discard(rank)
        self.faults.append(fault | dict(end=time.monotonic()))

    def harm(self, kinds, seed):
        draw, stop = random.Random(seed), time.monotonic() + self.options.seconds
        while kinds and time.monotonic() < stop:
            time.sleep(draw.uniform(0.5, self.options.gap))
            seconds = draw.choice([0, draw.uniform(0, 2), draw.uniform(3.5, 4.5), draw.uniform(8, 13)])
            self.inflict(draw.choice(kinds), min(max(seconds, self.options.shortest), self.options.longest), draw)

    def run(self):
        options = self.options
        self.netlab("up", options.hosts, options.network)
        try:
            self.netlab("loss", options.loss)
            if options.delay:
                self.netlab("delay", options.delay)
            for rank in self.ranks:
                (self.folder / f"{rank}.{self.kinds[rank]}").touch()
                self.start(rank)
            for rank in self.ranks:
                self.await_opening(rank)
            schedules = [threading.Thread(target=self.harm, daemon=True,
                                          args=([kind for kind in options.kinds if kind in family], f"{options.seed}{family}"))
                         for family in (PROCESS_FAULTS, NETWORK_FAULTS)]
            for schedule in schedules:
                schedule.start()
            calm = time.monotonic()
            while time.monotonic() < calm + options.calm:
                if any(schedule.is_alive() for schedule in schedules):
                    calm = time.monotonic()
                self.replace_the_written_off()
                time.sleep(0.1)
            self.end(self.ranks, signal.SIGTERM)
        finally:
            self.netlab("down")
        (self.folder / "trial.json").write_text(json.dumps(dict(incarnations=self.incarnations, faults=self.faults), indent=1))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", default=HERE / "../../build")
    parser.add_argument("--clients", nargs="+", default=["cpp", "c", "cpp", "python", "cpp", "fabric"],
                        choices=["cpp", "c", "python", "fabric", "job", "many_peers"],
                        help="ranks take these in turn; job stands alone, and so does many_peers, with --hub")
    parser.add_argument("--kinds", nargs="*", default=PROCESS_FAULTS + NETWORK_FAULTS, choices=PROCESS_FAULTS + NETWORK_FAULTS)
    parser.add_argument("--hub", action="store_true", help="every rank talks to rank 0 alone")
    parser.add_argument("--network", default="clean", help="a profile of bench/netlab")
    parser.add_argument("--delay", type=int, default=0, help="microseconds each way")
    for name, default in dict(seed=random.randrange(10**6), hosts=4, per_host=2, largest=24 << 20, seconds=60.0, gap=6.0,
                              shortest=0.0, longest=30.0, calm=5.0, loss=0.3).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    trial = Trial(parser.parse_args())
    print(f"seed {trial.options.seed}, records in {trial.folder}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    trial.run()
    if not judge.judge(trial.folder):
        sys.exit(1)
    shutil.rmtree(trial.folder)


if __name__ == "__main__":
    main()
