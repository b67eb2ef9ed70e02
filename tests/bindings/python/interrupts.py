"""Rank 0 takes Ctrl-C in the call that the first argument names, which rank 1 never makes. A second makes the job
survive."""

import asyncio
import faulthandler
import os
import signal
import sys
import threading
import time
import unittest
from pathlib import Path

import sennit

signal.signal(signal.SIGINT, signal.default_int_handler)
expect_raises = unittest.TestCase().assertRaises
name, survive = sys.argv[1], len(sys.argv) > 2
job = sennit.join(survive=survive)
aside = job.world.split(0)


def stop(pid):
    """`kill` returns before the threads have stopped, and one of them could still answer."""
    os.kill(pid, signal.SIGSTOP)
    while any(task.read_text().rsplit(") ")[-1][0] != "T" for task in Path(f"/proc/{pid}/task").glob("*/stat")):
        os.sched_yield()


def await_signal():
    """Tells rank 0 that it may send SIGUSR1. The handler takes no lock, since it might have interrupted the holder."""
    came = []
    signal.signal(signal.SIGUSR1, lambda *_: came.append(True))
    job.inject(0, 1, b"")
    while not came:
        time.sleep(0.01)


def interrupt(call):
    """Each of the calls would last for 8 s or more, and Python would raise afterwards even if it ignored the signal."""
    late = threading.Timer(7, faulthandler.dump_traceback_later, (0.001,), {"exit": True})
    late.start()
    with expect_raises(KeyboardInterrupt):
        threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
        call()
    late.cancel()


def collective(call):
    if job.rank == 0:
        interrupt(call)
        expect_raises(sennit.PeerFailed if survive else sennit.Canceled, call)
    if survive:
        expect_raises(sennit.PeerFailed, lambda: job.next_write().wait())
        job.recover()
        job.barrier()
        job.finish()
    else:
        aside.barrier()
        expect_raises(sennit.Canceled if job.rank == 0 else sennit.PeerFailed, job.barrier)
        aside.barrier()


def close():
    if job.rank == 0:
        unmatched = job.send(1, 1, b"")
        interrupt(job.close)
        expect_raises(sennit.Canceled, unmatched.wait, 0)
    else:
        expect_raises(sennit.PeerFailed, lambda: job.receive(0, 2, bytearray()).wait())


def refresh():
    if job.rank == 1:
        launcher = os.getppid()  # It is the bootstrap server.
        stop(launcher)
        try:
            interrupt(job.refresh)
        finally:
            os.kill(launcher, signal.SIGCONT)
        assert job.refresh() == []
    job.barrier()


def refresh_in_handler():
    def handle(*_):
        os.kill(os.getppid(), signal.SIGCONT)
        answers.append(job.refresh())

    if job.rank == 1:
        answers = []
        faulthandler.dump_traceback_later(30, exit=True)
        signal.signal(signal.SIGALRM, handle)
        stop(os.getppid())
        signal.alarm(1)
        assert job.refresh() == [] and answers == [[]]
    job.barrier()


def recover_in_handler():
    """It would destroy the world under the barrier."""
    if job.rank == 0:
        signal.signal(signal.SIGALRM, lambda *_: job.recover())
        signal.alarm(1)
        expect_raises(sennit.InvalidArgument, job.barrier)
    else:
        expect_raises(sennit.PeerFailed, lambda: job.next_write().wait())
    job.recover()
    job.finish()


def inject_in_flush():
    """A flush that also waited for later messages would never end beside a steady stream with a slow receiver."""
    pids = job.all_gather(os.getpid())
    if job.rank == 0:

        def handle(*_):
            stop(pids[2])
            job.inject(2, 2, b"later")
            os.kill(pids[1], signal.SIGCONT)

        signal.signal(signal.SIGALRM, handle)
        for rank in 1, 2:
            job.receive(rank, 1, bytearray()).wait()
        stop(pids[1])
        job.inject(1, 2, b"earlier")
        signal.alarm(1)
        try:
            job.flush()
        finally:
            os.kill(pids[2], signal.SIGCONT)
    else:
        job.inject(0, 1, b"")
        job.receive(0, 2, bytearray(8)).wait()
    job.barrier()


def recover_in_flush():
    """The flush would go on in the next epoch, where nothing has been injected, and succeed."""
    pids = job.all_gather(os.getpid())
    if job.rank == 0:

        def handle(*_):
            job.revoke()
            os.kill(pids[1], signal.SIGCONT)
            job.recover()

        signal.signal(signal.SIGALRM, handle)
        job.receive(1, 1, bytearray()).wait()
        stop(pids[1])
        job.inject(1, 2, b"lost")
        signal.alarm(1)
        expect_raises(sennit.InvalidArgument, job.flush)
    else:
        job.inject(0, 1, b"")
        expect_raises(sennit.PeerFailed, lambda: job.next_write().wait())
    job.recover()
    job.finish()


def revoke_in_flush():
    """A survivor recovers on `PeerFailed`, and would not on `Canceled`."""
    pids = job.all_gather(os.getpid())
    if job.rank == 0:
        signal.signal(signal.SIGALRM, lambda *_: job.revoke())
        job.receive(1, 1, bytearray()).wait()
        stop(pids[1])
        job.inject(1, 2, b"lost")
        signal.alarm(1)
        try:
            expect_raises(sennit.PeerFailed, job.flush)
        finally:
            os.kill(pids[1], signal.SIGCONT)
    else:
        job.inject(0, 1, b"")
        expect_raises(sennit.PeerFailed, lambda: job.next_write().wait())
    job.recover()
    job.finish()


def fork_in_close():
    """The child does not have the thread that lingers."""

    def handle(*_):
        if child := os.fork():
            assert os.waitpid(child, 0)[1] == 0
            raise KeyboardInterrupt
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(30)

    closing, silent = sennit.Endpoint(), sennit.Endpoint()
    closing.send(silent.address, 1, b"never matched")
    signal.signal(signal.SIGALRM, handle)
    signal.alarm(1)
    with expect_raises(KeyboardInterrupt):
        try:
            closing.close()
        except sennit.Closed:
            os._exit(0)


def exit_of_a_child():
    """What a handler raises in the child that it has forked must not turn into `Closed`."""

    def handle(*_):
        if child := os.fork():
            assert os.waitpid(child, 0)[1] == 0
            raise KeyboardInterrupt
        sys.exit(0)

    if job.rank != 0:
        return expect_raises(sennit.PeerFailed, lambda: job.next_write().wait())
    closing, silent = sennit.Endpoint(), sennit.Endpoint()
    closing.send(silent.address, 1, b"never matched")
    signal.signal(signal.SIGALRM, handle)
    for call in (closing.close, job.barrier):
        signal.alarm(1)
        expect_raises(KeyboardInterrupt, call)


def return_of_a_child():
    """A child that returns from the handler into the call has none of the threads that the call waits for."""

    def handle(*_):
        if child := os.fork():
            assert os.waitpid(child, 0)[1] == 0
            raise KeyboardInterrupt
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(10)

    def fork_in(call):
        signal.alarm(1)
        with expect_raises(KeyboardInterrupt):
            try:
                call()
            except sennit.Closed:
                os._exit(0)

    pids = job.all_gather(os.getpid())
    if job.rank == 0:
        signal.signal(signal.SIGALRM, handle)
        alone = sennit.Endpoint()
        leading, following = (alone.receive(sennit.ANY_PEER, 1, bytearray()) for _ in range(2))
        leader = threading.Thread(target=expect_raises, args=(sennit.Canceled, leading.wait))
        leader.start()
        leader.join(0.2)
        try:
            fork_in(following.wait)
        finally:
            leading.cancel()
        job.receive(1, 1, bytearray()).wait()
        job.revoke()
        fork_in(job.recover)
        os.kill(pids[1], signal.SIGUSR1)
    else:
        await_signal()
    job.recover()
    job.finish()


def refused_amid_recover():
    """Another thread's `recover` refuses a collective, and returns before that refusal has reached the program."""

    def let_recover_return(frame, event, _):
        if event == "exception":
            os.kill(pids[1], signal.SIGUSR1)
            recovering.join()
        return let_recover_return

    pids = job.all_gather(os.getpid())
    if job.rank == 0:
        job.receive(1, 1, bytearray()).wait()
        (recovering := threading.Thread(target=job.recover)).start()
        with expect_raises(sennit.PeerFailed):
            while job.world.size:
                os.sched_yield()
        sys.settrace(let_recover_return)
        expect_raises(sennit.PeerFailed, job.world.async_barrier)
        sys.settrace(None)
    else:
        await_signal()
        job.recover()
    job.barrier()
    job.finish()


def counter_seen_by_another():
    """Each waiter must learn of a failure, although another has seen it between two of its slices."""
    counter = job.counter()

    def fail():
        assert job.receive(sennit.ANY_PEER, 1, bytearray(), counter=counter).cancel()

    async def two_tasks():
        tasks = [asyncio.create_task(counter.reached(1)) for _ in range(2)]
        await asyncio.sleep(0)
        fail()
        for result in await asyncio.wait_for(asyncio.gather(*tasks, return_exceptions=True), 20):
            assert isinstance(result, sennit.Canceled)

    asyncio.run(two_tasks())
    signal.signal(signal.SIGALRM, lambda *_: (fail(), counter.errors))
    signal.alarm(1)
    expect_raises(sennit.Canceled, counter.wait, 1, 20)
    expect_raises(sennit.TimedOut, counter.wait, 1, 0)


collectives = {
    "barrier": job.barrier,
    "all_gather": lambda: job.all_gather(0),
    "split": lambda: job.world.split(0),
    "split_by_machine": job.world.split_by_machine,
    "all_reduce": lambda: job.world.all_reduce(1),
}
if name in collectives:
    collective(collectives[name])
else:
    {
        "close": close,
        "refresh": refresh,
        "refresh_in_handler": refresh_in_handler,
        "recover_in_handler": recover_in_handler,
        "recover_in_flush": recover_in_flush,
        "inject_in_flush": inject_in_flush,
        "revoke_in_flush": revoke_in_flush,
        "fork_in_close": fork_in_close,
        "exit_of_a_child": exit_of_a_child,
        "return_of_a_child": return_of_a_child,
        "refused_amid_recover": refused_amid_recover,
        "counter_seen_by_another": counter_seen_by_another,
    }[name]()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
