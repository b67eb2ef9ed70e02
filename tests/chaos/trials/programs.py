"""Trials of programs that each exist for one or two promises: a hub with thousands of peers, MPI, Python's waits, the
launcher, and the details of the headers."""

import contextlib
import os
import signal
import subprocess
import time

from check.judge_jobs import only, read_logs
from lab.hosts import (
    CLIENTS,
    NETLAB,
    PYTHON,
    ROOT,
    SENNIT,
    Lab,
    descendants,
    send_signal,
    until,
    wait_for,
)
from trials import idle

LIMIT = ["timeout", "-s", "KILL", 100]


def new_job(lab, story, **facts):
    """Returns the job's entry in the record, and the folder for its logs."""
    jobs = lab.truth.setdefault("jobs", [])
    job = dict(facts, name=f"job-0-{len(jobs)}", story=story)
    jobs.append(job)
    os.mkdir(f"{lab.folder}/{job['name']}")
    return job, f"{lab.folder}/{job['name']}"


def await_events(folder, kind, count, seconds=60):
    wait_for(lambda: len(only(read_logs(folder), kind)) >= count, seconds, 0.2)


def short_outage(lab):
    lab.cut([lab.random.randrange(lab.hosts)], lab.random.uniform(1, 4), lab.random.choice(["both", "in", "out"]))
    time.sleep(2.1)


def wide(folder, seed):
    """A hub takes an incast from 999 senders while 30% of all packets are lost. Another exchanges messages with 8,000
    peers."""
    with Lab(folder, seed, 4) as lab:
        for story, processes, each, messages, loss in ("incast", 27, 37, 16, 30), ("many", 16, 500, 2, seed % 2):
            job, logs = new_job(lab, story, processes=processes, peers=processes * each, messages=messages)

            def start(host, *arguments, **settings):
                return lab.start(
                    host,
                    f"{job['name']}/all",
                    *LIMIT,
                    "prlimit",
                    "--nofile=16384",
                    f"{CLIENTS}/wide",
                    *arguments,
                    messages,
                    FOLDER=logs,
                    SENNIT_PROVIDERS="udp",
                    **settings,
                )

            lab.netlab("loss", loss)
            hub = start(0, "hub", job["peers"], SENNIT_PORT="7000")
            senders = [start(1 + number % 3, number * each, each) for number in range(processes)]
            await_events(logs, "ready", processes + 1)
            open(f"{logs}/go", "w").close()
            hub.wait()
            await_events(logs, "sent", processes, 12)
            for sender in senders:
                send_signal(descendants(sender.pid), signal.SIGKILL)
                sender.wait()


def mpi(folder, seed):
    """MPI jobs meet short outages, a late receiver, a long pause, a long cut and a kill. Half of them have buffered
    sends."""
    with Lab(folder, seed, 3, loss=[0, 1, 5][seed % 3]) as lab:
        for number, story in enumerate(["calm", "late", "pause", "cut", "kill"]):
            job, logs = new_job(lab, f"mpi {story}", size=5)
            env = dict(
                lab.env, FOLDER=logs, SLOTS="2", MPIRUN=f"{SENNIT} mpirun" + " --buffered-sends" * ((seed + number) % 2)
            )
            command = [
                *LIMIT,
                NETLAB,
                "mpirun",
                "-np",
                5,
                "--mca",
                "mpi_yield_when_idle",
                1,
                f"{CLIENTS}/mpi",
                story,
                seed + number,
            ]
            with open(f"{logs}/all.log", "w") as log:
                launcher = subprocess.Popen(
                    list(map(str, command)), env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            await_events(logs, "entered", 5)
            time.sleep(lab.random.uniform(1, 2))
            victim = sorted(ranks_of(lab, "mpi"), key=lambda _: lab.random.random())[:1]  # none, if the job has crashed
            {
                "calm": lambda: (lab.pause(victim, 4.5), time.sleep(2.1), short_outage(lab)),
                "late": lambda: None,
                "pause": lambda: lab.pause(victim, 13),
                "cut": lambda: cut_udp(lab, lab.random.randrange(3), 13),
                "kill": lambda: send_signal(victim, signal.SIGKILL),
            }[story]()
            open(f"{logs}/stop", "w").close()
            job["statuses"] = [launcher.wait()]


def cut_udp(lab, host, seconds):
    """Open MPI's own connections stay, so that it cannot end the job by itself."""
    lab.drop(
        seconds,
        [f"{way} p{host} meta l4proto udp" for way in ("iifname", "oifname")],
        kind="cut",
        side=[host],
        way="both",
        above=0,
    )


def ranks_of(lab, program):
    """The processes of that name on all hosts."""
    firsts = map(lab.holder, range(lab.hosts))
    spaces, found = {os.readlink(f"/proc/{pid}/ns/pid") for pid in firsts}, []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if (
                open(f"/proc/{pid}/comm").read().strip() == program
                and os.readlink(f"/proc/{pid}/ns/pid") in spaces
                and os.readlink(f"/proc/{pid}/exe")
            ):
                found.append(int(pid))
    return found


def by_hand(lab, job, logs, ranks, size, *command, port=8000):
    return [
        lab.start(
            rank % lab.hosts,
            f"{job['name']}/all",
            *LIMIT,
            *command,
            FOLDER=logs,
            SENNIT_JOB_NAME=lab.job_name(job["name"]),
            RANK=str(rank),
            WORLD_SIZE=str(size),
            MASTER_ADDR="h0",
            MASTER_PORT=str(port),
        )
        for rank in ranks
    ]


def waits(folder, seed):
    """Python's threads poll for arrays that their senders have dropped, through short outages. Then Ctrl-C ends each
    kind of wait."""
    with Lab(folder, seed, 2 + seed % 2, loss=[0, 1, 10][seed % 3]) as lab:
        job, logs = new_job(lab, "waits")
        ranks = by_hand(lab, job, logs, range(3), 3, PYTHON, f"{ROOT}/clients/waits.py", seed)
        await_events(logs, "entered", 3)
        for _ in range(3):
            short_outage(lab)
        job["statuses"] = [rank.wait() for rank in ranks]


def launches(folder, seed):
    """A rank never comes. Launchers are killed, whose ranks have left their process group."""
    with Lab(folder, seed, 3, loss=[0, 1, 10][seed % 3]) as lab:
        missing = lab.random.randrange(1, 6)
        job, logs = new_job(lab, "missing", missing=missing, size=6)
        for rank in by_hand(lab, job, logs, set(range(6)) - {missing}, 6, f"{CLIENTS}/leaver", "wait", seed):
            rank.wait()
        for number, wrapper in enumerate([[], ["timeout", 100], ["setsid", "--wait"]] * 2):
            job, logs = new_job(lab, "orphans", wrapper=wrapper, signal=[signal.SIGKILL, signal.SIGTERM][number // 3])
            launchers = [
                lab.start(
                    host,
                    f"{job['name']}/all",
                    SENNIT,
                    "run",
                    "-n",
                    6,
                    "--nodes",
                    3,
                    "--node-rank",
                    host,
                    "--root",
                    f"h0:{8001 + number}",
                    "--",
                    *wrapper,
                    f"{CLIENTS}/leaver",
                    "stay",
                    seed,
                    FOLDER=logs,
                    SENNIT_JOB_NAME=lab.job_name(job["name"]),
                )
                for host in range(3)
            ]
            await_events(logs, "entered", 6)
            job["started"] = len(ranks_of(lab, "leaver"))
            for launcher in launchers:
                launcher.send_signal(job["signal"])
            for launcher in launchers:
                launcher.wait()
            time.sleep(2)
            job["left"] = ranks_of(lab, "leaver")
            send_signal(job["left"], signal.SIGKILL)


def launch_details(lab, story, seed, *flags):
    """Starts eight ranks on four hosts."""
    job, logs = new_job(lab, f"details {story}", size=8, seed=seed, statuses=[])
    launchers = [
        lab.start(
            host,
            f"{job['name']}/all",
            *LIMIT,
            SENNIT,
            "run",
            "-n",
            8,
            "--nodes",
            4,
            "--node-rank",
            host,
            "--root",
            f"h0:{8000 + len(lab.truth['jobs'])}",
            *flags,
            "--",
            f"{CLIENTS}/details",
            story,
            seed,
            FOLDER=logs,
            SENNIT_JOB_NAME=lab.job_name(job["name"]),
        )
        for host in range(4)
    ]
    lab.later(lambda: job["statuses"].extend(launcher.wait() for launcher in launchers))
    return logs


def details(folder, seed):
    """Fences, regions, atomics, multi-receives, counters and requests meet loss, late copies, and short outages and
    pauses."""
    with Lab(folder, seed, 4, loss=[1, 10, 0][seed % 3]) as lab:
        lab.echo()
        logs = launch_details(lab, "rounds", seed * 1000)
        await_events(logs, "entered", 8)
        for _ in until(35):
            short_outage(lab)
            lab.pause(
                sorted(ranks_of(lab, "details"), key=lambda _: lab.random.random())[:1], lab.random.uniform(0.1, 4)
            )
            time.sleep(2.1)
        open(f"{logs}/stop", "w").close()


def partings(folder, seed):
    """Ranks exit slowly with injects and writes under way, or are restarted and refreshed. Another process is short of
    descriptors."""
    with Lab(folder, seed, 4, loss=[1, 10, 0][seed % 3]) as lab:
        job, logs = new_job(lab, "details scarce", size=1, seed=seed)
        scarce = lab.start(0, f"{job['name']}/all", *LIMIT, f"{CLIENTS}/details", "scarce", seed, FOLDER=logs)
        for number in range(12):
            launch_details(lab, "linger", seed * 100 + number)
            launch_details(lab, "rejoin", seed * 100 + number, "--restart", 1)
            time.sleep(2)
        job["statuses"] = [scarce.wait()]


def refreshes(folder, seed):
    """What `sennit chaos idle` does: ranks restart, and the network is partitioned, while sessions are idle."""
    with Lab(folder, seed, 2) as lab:
        new_job(lab, "refreshes", violations=idle.run(lab, seed))


TRIALS = [refreshes, wide, mpi, waits, launches, details, partings]
