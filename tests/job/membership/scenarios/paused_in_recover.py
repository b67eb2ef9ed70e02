"""rank.py FOLDER NEXT kill|spare. Rank 2 is paused while it waits in `recover`. The others' NEXT call after that
recovery is `finish` or `barrier`. With `kill`, rank 1 crashes half a second after that call."""

import os
import pathlib
import signal
import sys
import threading
import time

import sennit

folder, following, mode = pathlib.Path(sys.argv[1]), *sys.argv[2:]


def say(text):
    os.write(1, f"{time.monotonic() - began:5.2f} rank {first}: {text}\n".encode())


with sennit.join(survive=True) as job:
    first = job.rank
    (folder / f"pid{first}").write_text(str(os.getpid()))
    job.barrier()
    time.sleep(0.5)
    began = time.monotonic()
    job.revoke()
    if first == 0:
        time.sleep(1)
        paused = int((folder / "pid2").read_text())
        os.kill(paused, signal.SIGSTOP)
        time.sleep(0.1)
    try:
        job.recover(wait_for_replacements=0, timeout=30)
        say("recovered")
        if first == 0:
            threading.Timer(1 if mode == "kill" else 0.3, os.kill, (paused, signal.SIGCONT)).start()
        if first == 1 and mode == "kill":
            threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGKILL)).start()
        while True:
            try:
                getattr(job, following)()
                if following == "finish":
                    break
                following = "finish"
            except sennit.PeerFailed:
                say(f"{following} failed")
                job.recover(wait_for_replacements=0, timeout=30)
                say(f"recovered with {job.size} ranks")
        say("finished")
    except sennit.Error as error:
        say(repr(error))
        os._exit(1)
