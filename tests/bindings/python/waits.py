"""Every way to wait or poll ends with the true reason. Rank 0 tries them all at once, each on a thread of its own.

The argument says what becomes of rank 1: it is "killed", it falls "silent", or it has "revoked" the epoch of a job that
survives. With "survived" it is killed in such a job.
"""

import asyncio
import concurrent.futures
import contextlib
import functools
import os
import signal
import sys
import threading
import time

import numpy as np

import sennit

fate = sys.argv[1]
survives = fate not in ("killed", "silent")
job = sennit.join(survive=survives)
region = job.register(np.zeros(1, np.int64))
pid, remote = job.all_gather((os.getpid(), region.remote.key))[1]
remote = sennit.RemoteAddress(remote)
checkpoint = sennit.Checkpoint(job)
checkpoint.save(step=1)
groups = [job.world.split(0) for _ in range(5)]


def poll(attempt):
    """Nothing is posted during the other work, which takes nearly all of the time."""

    def loop():
        while True:
            with contextlib.suppress(TimeoutError):
                attempt()
            time.sleep(0.05)

    return loop


def in_loop(make):
    async def wait():
        await make()

    return lambda: asyncio.run(wait())


def by_done(request):
    def loop():
        while not request.done():
            time.sleep(0.01)
        request.wait()

    return loop


def receive(source=1, tag=1, **options):
    return job.receive(source, tag, bytearray(1), **options)


def new_request_by_done():
    request = receive(tag=2)
    if request.done():
        request.wait()


def counted():
    counter = job.counter()
    receive(counter=counter)
    return counter


def failing_event(event):
    if event is not None and not survives:
        raise sennit.errors.error_for(event.reason, str(event))


async def events():
    async for event in job.events():
        failing_event(event)


def repeated(call):
    """These succeed for as long as the peer's library runs."""
    return poll(lambda: call().wait())


def flush():
    job.inject(1, 3, b"")
    job.flush()


def ways():
    kept, awaited, counters = receive(tag=4), receive(tag=5), [counted() for _ in range(3)]
    of_the_peer = {
        "receive, wait": receive().wait,
        "receive, await": in_loop(receive),
        "receive, done": by_done(receive()),
        "receive, a new one for each wait": poll(lambda: receive().wait(0)),
        "receive, likewise on a second thread": poll(lambda: receive().wait(0)),
        "receive, a new one for each done": poll(new_request_by_done),
        "receive, a new one for each wait_for": poll(in_loop(lambda: asyncio.wait_for(receive(), 0.001))),
        "receive, one for all waits": poll(lambda: kept.wait(0)),
        "receive, one for all wait_fors": poll(in_loop(lambda: asyncio.wait_for(awaited, 0.001))),
        "peek": poll(lambda: job.peek(1, 6).wait()),
        "peek with claim": poll(in_loop(lambda: job.peek(1, 7, claim=True))),
        "watch": job.watch(1).wait,
        "send, wait": job.send(1, 8, b"").wait,
        "send, await": in_loop(lambda: job.send(1, 8, b"")),
        "send, done": by_done(job.send(1, 8, b"")),
        "read": repeated(lambda: job.read(1, remote, bytearray(8))) if survives else after_fate(job.read, bytearray(8)),
        "write": repeated(lambda: job.write(1, remote, bytes(8))) if survives else after_fate(job.write, bytes(8)),
        "atomic": repeated(lambda: job.fetch_add(1, remote, 1)) if survives else after_fate(job.fetch_add, 1),
        "flush": flush,
        "counter, wait": lambda: counters[0].wait(1),
        "counter, wait in slices": poll(lambda: counters[1].wait(1, 0)),
        "counter, reached": in_loop(lambda: counters[2].reached(1)),
        "next_event": poll(lambda: failing_event(job.next_event(None))),
        "barrier": job.barrier,
        "collective, blocking": lambda: groups[0].all_reduce(1),
        "collective, wait in slices": poll(functools.partial(groups[1].async_barrier().wait, 0)),
        "collective, await": in_loop(groups[2].async_barrier),
        "collective, done": by_done(groups[3].async_barrier()),
        "checkpoint": lambda: checkpoint.save(step=2),
        "split": lambda: groups[4].split(0),
    }
    if not survives:
        return of_the_peer
    landed = job.counter()
    kept_regions.append(job.register(bytearray(1), counter=landed))
    return of_the_peer | {
        "receive from any peer": receive(sennit.ANY_PEER).wait,
        "receive from any peer, polled": poll(lambda: receive(sennit.ANY_PEER).wait(0)),
        "peek at any peer": poll(lambda: job.peek(sennit.ANY_PEER, 6).wait()),
        "next_write, wait": job.next_write().wait,
        "next_write, await": in_loop(job.next_write),
        "next_write, done": by_done(job.next_write()),
        "next_write, polled": poll(lambda: job.next_write().wait(0)),
        "next_event, polled": poll(job.next_event),
        "events": in_loop(events),
        "counter of remote accesses, wait": lambda: landed.wait(1),
        "counter of remote accesses, wait in slices": poll(lambda: landed.wait(1, 0)),
        "counter of remote accesses, reached": in_loop(lambda: landed.reached(1)),
        "finish": job.finish,
    }


def after_fate(operation, argument):
    return lambda: (fate_came.wait(), operation(1, remote, argument).wait())


def code_of(way):
    try:
        way()
    except sennit.Error as error:
        return error.code


fate_came, kept_regions = threading.Event(), []
if job.rank == 1:
    job.receive(0, 9, bytearray()).wait()
    job.revoke()
else:
    tried = ways()
    with concurrent.futures.ThreadPoolExecutor(len(tried)) as pool:
        codes = {name: pool.submit(code_of, way) for name, way in tried.items()}
        time.sleep(1)
        assert not (early := [name for name, code in codes.items() if code.done()]), early
        if fate == "revoked":
            job.inject(1, 9, b"")
        else:
            os.kill(pid, signal.SIGSTOP if fate == "silent" else signal.SIGKILL)
            while fate == "silent" and any(
                open(f"/proc/{pid}/task/{task}/stat").read().rsplit(") ")[-1][0] != "T"
                for task in os.listdir(f"/proc/{pid}/task")
            ):
                time.sleep(0.01)
            if fate == "killed":
                codes["receive, wait"].result()
        fate_came.set()
        concurrent.futures.wait(codes.values(), 40)
        if fate == "silent":
            os.kill(pid, signal.SIGKILL)
        expected = {
            "killed": ["peer_exited"],
            "silent": ["peer_unreachable"],
            "revoked": ["revoked"],
            "survived": ["peer_exited", "revoked"],
        }[fate]
        ends = {name: code.result() if code.done() else "no end" for name, code in codes.items()}
        if wrong := {name: end for name, end in ends.items() if end not in expected}:
            print(f"expected {expected}, but: {wrong}", flush=True)
            os._exit(1)
if fate == "revoked":
    job.recover()
    job.finish()
os.write(1, f"ok {job.rank} of {job.size if fate == 'revoked' else 1}\n".encode())
