"""Trials of plain endpoints: eight nodes on four hosts, each of which talks to all the others."""

import signal
import subprocess
import time

import numpy as np
from clients.record import (
    AWAY,
    BOARD,
    CRAMPED,
    DRAINING,
    EVENT,
    FORK,
    LIFE,
    MARK,
    MEMORY,
    RECEIVE,
    RUNNING,
    STOPPING,
    TOLD,
    mapped,
)
from lab import counters
from lab.hosts import CLIENTS, PYTHON, ROOT, Lab, now, until


class Mesh(Lab):
    def __init__(self, folder, seed, programs=("node",) * 8, paces=None, per_host=2, **options):
        super().__init__(folder, seed, 4, **options)
        self.programs, self.paces, self.per_host = programs, paces, per_host
        self.board = mapped(f"{folder}/board", BOARD, "w+")
        self.board["nodes"] = len(programs)
        self.lives = self.truth["lives"] = [None]
        self.processes, self.current, self.engaged = {}, {}, set()
        for node in range(len(programs)):
            self.begin(node, 7000 + node)
        self.board["phase"] = RUNNING
        time.sleep(2)

    def begin(self, node, port, **settings):
        with self.lock:
            life = len(self.lives)
            self.lives.append(
                dict(node=node, host=node // self.per_host, port=port, program=self.programs[node], born=now())
            )
        mapped(f"{self.folder}/life-{life}", LIFE, "w+")
        self.board["lives"]["port"][life] = port
        program = (
            [PYTHON, f"{ROOT}/clients/node.py"]
            if self.programs[node] == "python"
            else [f"{CLIENTS}/{self.programs[node]}"]
        )
        pace = self.paces[node] if self.paces else self.random.choice(["busy", "busy", "sparse"])
        self.processes[life] = self.start(
            node // self.per_host,
            f"life-{life}",
            *program,
            self.folder,
            node,
            life,
            self.random.randrange(2**62),
            pace,
            SENNIT_PORT=str(port),
            **settings,
        )
        while not self.board["lives"]["ready"][life] and self.processes[life].poll() is None:
            time.sleep(0.002)
        self.lives[life]["ready"], self.current[node] = now(), life

    def end(self, life, how):
        process, facts = self.processes[life], self.lives[life]
        facts.update(dying=now(), how=how)
        self.board["lives"]["order"][life] = 0 if how == "kill" else ord(how[1])
        try:
            process.wait(0 if how == "kill" else 35)  # it may be computing, or waiting in `restarted`
        except subprocess.TimeoutExpired:
            process.kill()
        facts.update(status=process.wait(), dead=now())

    def restart(self, nodes, seconds, how="kill", moves=False, then=None):
        for node in nodes:
            self.end(self.current[node], how)
        time.sleep(seconds)
        if then:
            self.later(then)
        for node in nodes:
            self.begin(node, self.lives[self.current[node]]["port"] + 100 * moves)

    def stop(self, nodes, seconds, **facts):
        lives = [self.current[node] for node in nodes]
        self.pause([self.processes[life].pid for life in lives], seconds, lives=lives, **facts)

    def starve(self, node, seconds, gap):
        """The judge is told of one harmless pause, in no moment of which the node was surely stopped."""
        life, began = self.current[node], now()
        for _ in until(seconds):
            self.processes[life].send_signal(signal.SIGSTOP)
            time.sleep(gap)
            self.processes[life].send_signal(signal.SIGCONT)
            time.sleep(0.01)
        self.truth["faults"].append(
            dict(kind="pause", lives=[life], harmless=True, inner=[began, began], outer=[began, now()])
        )

    def flicker(self, seconds: float) -> None:
        """One node after another is stopped for up to 30 ms, which the judge is not told."""
        for _ in until(seconds):
            node = self.random.choice(sorted(self.current))
            with self.lock:
                if node in self.engaged:
                    continue
                process = self.processes[self.current[node]]
                process.send_signal(signal.SIGSTOP)
                time.sleep(self.random.random() ** 3 * 0.03)
                process.send_signal(signal.SIGCONT)
            time.sleep(0.05)

    def rows_of(self, life):
        file = mapped(f"{self.folder}/life-{life}", LIFE)
        return file["rows"][: file["count"][0]]

    def supplant(self, node, seconds):
        """A node is stopped and replaced at another port. When all the others have said so, the old life runs on for 12
        s."""
        old = self.current[node]
        process, began = self.processes[old], now()

        def replace():
            time.sleep(seconds)
            self.begin(node, self.lives[old]["port"] + 100)
            for other in set(self.current.values()) - {self.current[node]}:
                for _ in until(40):
                    rows = self.rows_of(other)
                    if ((rows["kind"] == TOLD) & (rows["slot"] == old)).any():
                        break
                    time.sleep(0.1)
            process.send_signal(signal.SIGCONT)

        self.fault(0, lambda: process.send_signal(signal.SIGSTOP), replace, kind="pause", lives=[old])

        def bury():
            time.sleep(12)
            self.end(old, "kill")
            self.lives[old].update(dying=began, supplanted=True)

        self.later(bury)

    def note_marks(self, lives):
        """Records how many atomics of these lives each node has applied so far."""
        for old in lives:
            marks = self.rows_of(old)["kind"] == MARK
            for life in self.current.values():
                file = mapped(f"{self.folder}/life-{life}", LIFE)
                applied = int(file["cells"][old][: len(marks)][marks].sum() + file["counters"][old])
                self.truth.setdefault("applied", []).append(dict(by=old, at=life, count=applied))

    def outage(self, seconds, nodes=range(8)):
        node = self.random.choice(nodes)
        way, above = self.random.choice(
            [("both", 0), ("in", 0), ("out", 0), (self.random.choice(["both", "in", "out"]), 300)]
        )
        self.stop([node], seconds) if self.random.random() < 0.4 else self.cut(
            [node // self.per_host], seconds, way, above
        )

    def change_cut(self, host, then):
        """One kind of cut turns into another just before the deadline."""
        first, second = self.random.sample([("both", 0), ("in", 0), ("out", 0), ("in", 300), ("out", 300)], 2)
        seconds = self.random.uniform(7, 8.4)
        self.later(self.cut, [host], seconds + 0.2, *first)
        time.sleep(seconds)
        self.cut([host], then, *second)

    def narrow_and_cut(self, host: int, first: str, second: str) -> None:
        """A cut of only large packets becomes a one-way cut of all, early or just before the deadline."""
        seconds = self.random.uniform(*self.random.choice([(1, 7), (7, 8.4)]))
        self.later(self.cut, [host], seconds + 0.2, first, 300)
        time.sleep(seconds)
        self.cut([host], 14 - seconds, second)

    def strike(self, nodes):
        """One fault of any kind, which may overlap others. A process suffers one at a time."""
        pick, free = self.random.choice, [node for node in nodes if node not in self.engaged]
        if not free:
            return
        node, seconds = pick(free), self.random.uniform(*pick([(0, 1), (1, 4.9), (5, 10), (8, 9), (11, 14)]))
        victims = {node, node ^ pick([0, 1])} & set(free)  # with both, nobody is left on the host to prove their exit
        with self.lock:
            self.engaged |= victims
        pick(
            [
                lambda: self.restart(victims, seconds, moves=pick([0, 1])),
                lambda: self.restart(victims, pick([0, 0.1, 1]), moves=pick([0, 0, 1])),
                lambda: self.restart(victims, pick([0, seconds]), pick(["close", "exit"]), pick([0, 1])),
                lambda: self.stop(victims, seconds),
                lambda: self.cut(
                    [node // self.per_host], seconds, pick(["both", "in", "out"]), pick([0, 0, 300, 1000])
                ),
                lambda: self.change_cut(node // self.per_host, pick([0.8, 5, 9])),
                lambda: self.part(node // self.per_host, (node // self.per_host + pick([1, 2, 3])) % 4, seconds, False),
            ]
        )()
        self.engaged -= victims

    def storm(self, seconds, gap, nodes=range(8)):
        for _ in until(seconds):
            self.later(self.strike, nodes)
            time.sleep(self.random.expovariate(1 / gap))

    def finish(self):
        """After a calm, nothing new is posted, and everything that is pending has 40 s to end."""
        self.settle()
        self.truth["calm"] = now()
        time.sleep(6)
        self.board["phase"] = DRAINING
        files = [mapped(f"{self.folder}/life-{life}", LIFE) for life in self.current.values()]

        def pending(rows):
            return (
                ~np.isin(rows["kind"], [RECEIVE, TOLD, AWAY, MEMORY, CRAMPED, FORK, EVENT]) & (rows["ends"] == 0)
            ).any()

        for _ in until(40):
            time.sleep(1)
            if not any(pending(file["rows"][: file["count"][0]]) for file in files):
                break
        time.sleep(13 if "python" in self.programs else 0)  # for messages that were put back
        self.truth["end"] = now()
        self.board["phase"] = STOPPING
        for life in self.current.values():
            self.later(self.end, life, "close")
        self.settle()


def storm(folder, seed):
    """Every kind of fault, overlapping."""
    with Mesh(folder, seed, profile=["wire", "clean"][seed % 2], loss=[0, 1, 10][seed % 3]) as mesh:
        mesh.storm(60, 1.5)


def tight(folder, seed):
    """The same with small budgets, and without reading a neighbour's memory."""
    with Mesh(
        folder,
        seed,
        loss=[0, 1, 10][seed % 3],
        SENNIT_UNEXPECTED_BYTES="256K",
        SENNIT_UNEXPECTED_MESSAGES="16",
        SENNIT_EAGER_BYTES="4K",
        SENNIT_REORDER_BYTES="256K",
        SENNIT_ATTACH="off",
        SENNIT_DIRECT_RING="16",
    ) as mesh:
        mesh.storm(50, 2)


def rails(folder, seed):
    """The same with two adapters on each host, of which the second comes and goes."""
    with Mesh(folder, seed, loss=seed % 2, RAILS="2", SENNIT_INTERFACE="eth0,eth1") as mesh:
        mesh.later(lambda: [mesh.unplug(mesh.random.randrange(4), mesh.random.uniform(0.1, 6)) for _ in until(50)])
        mesh.storm(50, 2.5)


def crowd(folder, seed):
    """Nine nodes share one host's memory, and several of them are stopped at once."""
    with Mesh(folder, seed, ["node"] * 12, per_host=9, SENNIT_ATTACH=str(seed % 2)) as mesh:
        for _ in until(50):
            mesh.later(
                mesh.stop, mesh.random.sample(range(6), mesh.random.randint(1, 6)), mesh.random.choice([4.9, 7, 12])
            )
            mesh.later(mesh.strike, range(6, 12))
            mesh.settle()
            time.sleep(2.1)


def plugin(folder, seed):
    """The same through libfabric."""
    with Mesh(folder, seed, ["plugin"] * 8, loss=[0, 1, 10][seed % 3]) as mesh:
        mesh.storm(50, 2)


def c(folder, seed):
    """The same with half of the nodes in C."""
    with Mesh(folder, seed, ["c", "node"] * 4, loss=[0, 1, 10][seed % 3]) as mesh:
        mesh.storm(50, 2)


def identities(folder, seed):
    """Nodes in C and C++ give `restarted` an identity. Replaced nodes come back, and then all faults overlap."""
    with Mesh(folder, seed, ["c", "node"] * 4, loss=[0, 1, 10][seed % 3], IDENTITIES="1") as mesh:
        for node in mesh.random.sample(range(8), 2):
            mesh.supplant(node, mesh.random.choice([0, 1, 4, 9]))
            time.sleep(2)
            mesh.settle()
        mesh.storm(40, 2)


def tapped(folder, seed):
    """The same with encryption, while each host's traffic is read and a stranger sends parts of it again."""
    with Mesh(folder, seed, loss=[1, 10, 0][seed % 3], SENNIT_ENCRYPT="1") as mesh:
        mesh.tap()
        mesh.storm(40, 2)


def turns(folder, seed):
    """Longer faults that must fail nothing: two pauses in turn, a path that passes only small packets beside a detour,
    and a dead first adapter."""
    with Mesh(folder, seed, paces=["busy"] * 8, loss=seed % 2, RAILS="2", SENNIT_INTERFACE="eth0,eth1") as mesh:

        def pause_in_turn():
            for node in mesh.random.sample(range(8), 2):
                mesh.stop([node], 3.9, harmless=True)

        for _ in until(55):
            mesh.random.choice(
                [
                    pause_in_turn,
                    pause_in_turn,
                    lambda: mesh.part(*mesh.random.sample(range(4), 2), 11, True, 300),
                    lambda: mesh.unplug(mesh.random.randrange(4), 11, first=True),
                ]
            )()
            time.sleep(2.1)


def short(folder, seed):
    """Only faults that must fail nothing, one at a time."""
    with Mesh(folder, seed, loss=[0, 1, 5][seed % 3]) as mesh:
        for _ in until(60):
            mesh.random.choice(
                [lambda: mesh.outage(mesh.random.uniform(3, 4.9))] * 4
                + [
                    lambda: mesh.part(*mesh.random.sample(range(4), 2), 11, True),
                    lambda: mesh.cut(
                        [mesh.random.randrange(4)],
                        11,
                        mesh.random.choice(["both", "in", "out"]),
                        mesh.random.randrange(700, 1400),
                    ),
                    lambda: mesh.break_flows(30, 11),
                ]
            )()
            time.sleep(2.1)


def absences(folder, seed):
    """Peers are absent for 12 s or more, in every way, while those that wait for them are unharmed."""
    with Mesh(folder, seed, [["node", "plugin"][seed % 4 == 3]] * 8, loss=[0, 1, 10][seed % 3]) as mesh:
        pick = mesh.random.choice
        for _ in until(65):
            host, other = mesh.random.sample(range(4), 2)
            pick(
                [lambda: mesh.later(mesh.stop, [2 * each + pick([0, 1]) for each in range(4)], 12)] * 2
                + [
                    lambda: mesh.later(
                        mesh.restart, [2 * host, 2 * host + 1], 12, pick(["kill", "kill", "exit"]), pick([0, 1])
                    ),
                    lambda: mesh.later(mesh.cut, [host, other], 12, pick(["both", "in"]), pick([0, 0, 300])),
                    lambda: mesh.later(mesh.change_cut, host, 9),
                ]
            )()
            mesh.settle()
            time.sleep(mesh.random.uniform(0.5, 3))


def narrows(folder: str, seed: int) -> None:
    """A cut of large packets becomes a one-way cut. With an odd seed, one of the hosts has 18 nodes."""
    nodes, per_host = [(8, 2), (20, 18)][seed % 2]
    with Mesh(folder, seed, ("node",) * nodes, per_host=per_host, loss=[0, 1, 5][seed % 3]) as mesh:
        for _ in until(75):
            ways = mesh.random.choice(["both", "in", "out"]), mesh.random.choice(["in", "out"])
            mesh.narrow_and_cut(mesh.random.randrange(nodes) // per_host, *ways)
            mesh.settle()
            time.sleep(3.1)


def dozes(folder: str, seed: int) -> None:
    """A host gets no large packets, and then none. Its nodes are paused early in that, so their errors come last."""
    with Mesh(folder, seed, paces=["busy"] * 8) as mesh:
        for _ in until(45):
            host = mesh.random.randrange(4)
            mesh.later(mesh.narrow_and_cut, host, "in", "in")
            time.sleep(1.5)
            mesh.stop([2 * host, 2 * host + 1], mesh.random.uniform(2, 5.2))
            mesh.settle()
            time.sleep(3.1)


def lossy(folder, seed):
    """Outages of 4.9 s while 30% of all packets are lost."""
    with Mesh(folder, seed, loss=30) as mesh:
        for _ in until(65):
            mesh.outage(4.9)
            time.sleep(mesh.random.uniform(2.1, 4))


def holes(folder, seed):
    """Nodes that the others have long been waiting for start while their large packets are dropped, and old hellos
    arrive."""
    with Mesh(folder, seed, loss=seed % 2) as mesh:
        mesh.echo()
        for _ in until(60):
            node, seconds, way = (
                mesh.random.randrange(8),
                mesh.random.uniform(2, 4.5),
                mesh.random.choice(["both", "in", "out"]),
            )
            absence = mesh.random.uniform(5, 8) + mesh.random.choice(
                [0, 8.5, 8.5]
            )  # within a session's deadline, or an attempt's
            mesh.board["mute"] = mesh.board["deaf"] = 3 << (node & 6)  # so that the others' hellos open the sessions
            mesh.restart([node, node ^ 1], absence, then=lambda: mesh.cut([node // 2], seconds, way, 300))
            time.sleep(mesh.random.choice([0, 0.5, 0.5]))
            mesh.board["mute"] = mesh.board["deaf"] = 0
            mesh.settle()
            time.sleep(3)


def idle(folder, seed):
    """Sessions lie idle on one side or both for up to 35 s, perhaps through faults, and are then used, perhaps during
    an outage."""
    with Mesh(folder, seed, loss=[0, 1, 20][seed % 3]) as mesh:
        for _ in until(75):
            mesh.board["mute"] = 255
            time.sleep(1)
            mesh.board["deaf"] = mesh.random.choice([255, mesh.random.randrange(256)])
            time.sleep(mesh.random.choice([0.1, 1, 9]))
            for _ in range(mesh.random.randrange(4)):
                mesh.later(mesh.strike, range(8))
            time.sleep(mesh.random.choice([0, 4, 7, 25]))
            mesh.settle()
            time.sleep(3.1)
            if mesh.random.random() < 0.5:
                mesh.later(mesh.outage, 4.5)
                time.sleep(0.2)
            mesh.board["mute"] = mesh.board["deaf"] = 0
            time.sleep(7)


def echoes(folder, seed):
    """Packets come again late or damaged, also those of dead lives, and node 7 has another key."""
    with Mesh(folder, seed, loss=5, SENNIT_ENCRYPT=str(seed % 2)) as mesh:
        mesh.echo()
        mesh.end(mesh.current[7], "kill")
        mesh.begin(7, 7107, SENNIT_KEY="the key of some other job")
        mesh.lives[mesh.current[7]]["stranger"] = True
        mesh.storm(50, 2.5, range(7))


def flood(folder, seed):
    """Seven nodes offer over a gigabyte to one that receives nothing for 25 s."""
    with Mesh(folder, seed, paces=["sink"] + ["flood"] * 7, loss=seed % 2) as mesh:
        time.sleep(8)
        mesh.storm(20, 5, range(1, 8))


def python(folder, seed):
    """Python receivers give up on receives, while their senders suffer every kind of fault."""
    with Mesh(folder, seed, ["node", "python"] * 4, loss=seed % 2) as mesh:
        mesh.storm(50, 2, range(0, 8, 2))


def extras(folder, seed):
    """A storm, and very lossy links, for nodes whose threads flush, which read between atomics, send too much, and
    fork."""
    with Mesh(folder, seed, loss=[1, 10, 0][seed % 3], EXTRAS="1") as mesh:
        mesh.later(
            lambda: [
                (time.sleep(8), mesh.sicken(mesh.random.randrange(4), mesh.random.randint(60, 95), 10))
                for _ in range(2)
            ]
        )
        mesh.storm(50, 3)


def shapes(folder: str, seed: int) -> None:
    """A storm for nodes whose buffers and targets are strided, and half of whose writes are accumulates."""
    with Mesh(folder, seed, loss=[1, 10, 0][seed % 3], SHAPES="1", SENNIT_ENCRYPT=str(seed % 2)) as mesh:
        mesh.storm(60, 3)


def bundles(folder: str, seed: int) -> None:
    """Two hosts have eight nodes each, which hand on each other's packets and are stopped and killed meanwhile."""
    settings = dict(SENNIT_ENCRYPT=str(seed % 2), SENNIT_PROVIDERS=["shm,udp", "shm,direct"][seed // 2 % 2])
    with Mesh(folder, seed, ("node",) * 16, per_host=8, profile="clean", loss=[0, 0, 1][seed % 3], **settings) as mesh:
        counters.insist_on(mesh, "packets_handed_on")
        mesh.later(mesh.flicker, 60)
        mesh.storm(60, 3, range(16))


def fan_in(folder: str, seed: int) -> None:
    """A host has 18 nodes, which carry each other's packets to two hubs and are stopped and killed meanwhile."""
    with Mesh(folder, seed, ("node",) * 20, per_host=18, profile="clean", loss=[0, 0, 1][seed % 3]) as mesh:
        counters.insist_on(mesh, "turns_parked", "packets_fanned_in")
        mesh.later(mesh.flicker, 60)
        mesh.storm(60, 3, range(20))


def spokes(folder: str, seed: int) -> None:
    """The same while the 18 post small operations to one hub, all at the same moments."""
    paces = ["spoke"] * 19 + ["sparse"]
    with Mesh(folder, seed, ("node",) * 20, paces, per_host=18, loss=[0, 1, 5][seed % 3]) as mesh:
        counters.insist_on(mesh, "turns_parked", "packets_fanned_in")
        mesh.later(mesh.flicker, 60)
        mesh.storm(60, 1.5, range(20))


def lean(folder: str, seed: int) -> None:
    """Four neighbours exchange small messages by the shortcuts of shared memory, and are stopped and killed."""
    with Mesh(folder, seed, ("node",) * 5, ["lean"] * 5, per_host=4, profile="clean") as mesh:
        mesh.later(mesh.flicker, 60)
        mesh.storm(60, 3, range(5))


class MixedMesh(Mesh):
    def begin(self, node: int, port: int, **settings: str) -> None:
        super().begin(node, port, SENNIT_CIPHER=self.random.choice(["auto", "aes-gcm"]), **settings)


def ciphers(folder: str, seed: int) -> None:
    """A storm, amid late and damaged packets, in which half of the lives insist on AES-GCM."""
    with MixedMesh(folder, seed, loss=[0, 1, 10][seed % 3], SENNIT_ENCRYPT="1") as mesh:
        mesh.echo()
        mesh.storm(50, 2)


def lanes(folder: str, seed: int) -> None:
    """A storm for four nodes that move megabytes by lanes. Their threads need idle cores, so run it alone."""
    settings = dict(profile="clean", loss=[0, 0, 1][seed % 3], SENNIT_ENCRYPT=str(seed % 2))
    settings["SHAPES"] = [None, "1"][seed // 2 % 2]
    with Mesh(folder, seed, ("node",) * 4, ["bulk"] * 4, per_host=1, **settings) as mesh:
        counters.insist_on(mesh, "bytes_on_lanes", "bytes_by_workers")
        mesh.later(mesh.flicker, 60)
        mesh.storm(60, 4, range(4))


def zombies(folder, seed):
    """Nodes that have been replaced come back, and go on posting."""
    with Mesh(folder, seed, loss=[0, 1, 10][seed % 3], SENNIT_ENCRYPT=str(seed % 2)) as mesh:
        for _ in until(45):
            mesh.supplant(mesh.random.randrange(8), mesh.random.choice([0, 1, 4, 9]))
            time.sleep(2)
            mesh.settle()


def held(folder, seed):
    """The network holds a host's last packets while nobody waits for it, and delivers them over 10 s after its nodes
    have died."""
    with Mesh(folder, seed, paces=["busy"] * 8, SENNIT_ENCRYPT=str(seed % 2)) as mesh:
        for _ in until(45):
            host = mesh.random.randrange(4)
            nodes = [2 * host, 2 * host + 1]
            lives = [mesh.current[node] for node in nodes]
            mesh.board["mute"] = 255
            time.sleep(2)
            mesh.board["deaf"] = 255
            time.sleep(mesh.random.choice([1, 9]))
            holder = mesh.start(host, "hold", PYTHON, f"{ROOT}/lab/hold.py", 2, mesh.random.uniform(11.5, 14))
            mesh.later(mesh.cut, [host], 4, "out")
            time.sleep(0.5)
            mesh.board["mute"] = 255 ^ 3 << 2 * host
            time.sleep(1)
            for life in lives:
                mesh.end(life, "kill")
            mesh.board["mute"] = 255
            time.sleep(10)
            mesh.note_marks(lives)
            holder.wait()
            mesh.board["deaf"] = 0
            time.sleep(1)
            for node, life in zip(nodes, lives):
                mesh.begin(node, mesh.lives[life]["port"])
            mesh.board["mute"] = 0
            time.sleep(4)


def closers(folder, seed):
    """Nodes inject and close while nobody receives, for up to 20 s. Perhaps they restart meanwhile."""
    with Mesh(folder, seed, loss=[0, 1, 10][seed % 3], EXTRAS="1") as mesh:
        for _ in until(45):
            nodes, restarts_first = mesh.random.sample(range(8), 2), mesh.random.random() < 0.5
            lives = [mesh.current[node] for node in nodes]
            mesh.board["mute"] = 255
            time.sleep(1)
            mesh.board["deaf"] = 255
            time.sleep(0.5)
            for life in lives:
                mesh.later(mesh.end, life, "close")
            mesh.settle()
            for node, life in zip(nodes, lives) if restarts_first else []:
                mesh.begin(node, mesh.lives[life]["port"])
            time.sleep(mesh.random.choice([0, 10]))
            mesh.board["deaf"] = 0
            time.sleep(2)
            mesh.truth.setdefault("closings", []).append(
                dict(lives=lives, readers=[mesh.current[n] for n in range(8) if n not in nodes])
            )
            for node, life in zip(nodes, lives) if not restarts_first else []:
                mesh.begin(node, mesh.lives[life]["port"])
            mesh.board["mute"] = 0
            time.sleep(3)


def suspensions(folder, seed):
    """All nodes are stopped at once. After 10 s or more they wake up to 3.8 s apart, even if one was silent before;
    after less, up to 1 s apart."""
    with Mesh(folder, seed, loss=seed % 2) as mesh:
        pick, between = mesh.random.choice, mesh.random.uniform
        for number, _ in enumerate(until(65)):
            seconds, spread, lead = [
                (between(10.2, 12), 3.8, between(5, 7)),
                (between(8, 9.2), 1, 0),
                (between(10.2, 12), 3.8, 0),
            ][number % 3]
            first, *others = mesh.random.sample(range(8), 8)
            mesh.board["mute"] = pick([0, mesh.random.randrange(256)])
            mesh.later(lambda: mesh.stop([first], lead + seconds + spread, harmless=True))
            time.sleep(lead)
            for node in others:
                mesh.later(lambda node=node: mesh.stop([node], seconds + pick([0, between(0, spread)]), harmless=True))
            mesh.settle()
            time.sleep(between(2.1, 4))
            mesh.board["mute"] = 0
            time.sleep(1)


def starved(folder, seed):
    """One node at a time runs for only a few milliseconds in every half second or so. That must fail nothing."""
    with Mesh(folder, seed, loss=[0, 1, 5][seed % 3]) as mesh:
        for _ in until(45):
            mesh.starve(mesh.random.randrange(8), 14, mesh.random.uniform(0.1, 0.7))
            time.sleep(2.1)


def brinks(folder, seed):
    """Nodes start just as the others' sessions or attempts run out, perhaps while those others are briefly paused."""
    with Mesh(folder, seed, paces=["busy"] * 8, loss=seed % 2, profile="clean") as mesh:
        for _ in until(60):
            host, pauses = mesh.random.randrange(4), mesh.random.random() < 0.7
            others = [node for node in range(8) if node // 2 != host]
            mesh.restart(
                [2 * host, 2 * host + 1],
                mesh.random.uniform(7.7, 8.5) + mesh.random.choice([0, 8.5, 8.5]),
                then=lambda: pauses and mesh.stop(others, 0.9),
            )
            mesh.settle()
            time.sleep(3.1)


def sleepers(folder, seed):
    """Busy receivers are paused. Two senders then post to them and are restarted, over 10 s before they wake. Some have
    left earlier messages waiting."""
    with Mesh(folder, seed, paces=["busy"] * 8, loss=seed % 2, SENNIT_ATTACH=str(seed // 2 % 2)) as mesh:
        for _ in until(55):
            paused = [2 * host + mesh.random.randrange(2) for host in range(4)]
            senders = [node ^ 1 for node in mesh.random.sample(paused, 2)]
            lives = [mesh.current[node] for node in senders]
            mesh.board["deaf"] = sum(1 << node for node in mesh.random.sample(paused, 2))
            time.sleep(0.3)
            mesh.board["mute"] = sum(
                1 << node for node in senders
            )  # so that the pause finds none of their atomics half read
            time.sleep(1.5)
            wakes = now() + 12.5e9
            mesh.later(mesh.stop, paused, 12.5)
            time.sleep(0.2)
            mesh.board["mute"] = mesh.board["deaf"] = 0
            time.sleep(0.5)
            mesh.restart(senders, 0)
            if now() + 10e9 < wakes:
                time.sleep(10)
                mesh.note_marks(lives)
            mesh.settle()
            time.sleep(3.1)


TRIALS = [
    storm,
    tight,
    rails,
    crowd,
    short,
    absences,
    narrows,
    dozes,
    lossy,
    holes,
    idle,
    echoes,
    flood,
    python,
    plugin,
    c,
    identities,
    tapped,
    turns,
    extras,
    shapes,
    bundles,
    fan_in,
    spokes,
    lean,
    ciphers,
    lanes,
    zombies,
    held,
    closers,
    suspensions,
    starved,
    brinks,
    sleepers,
]
