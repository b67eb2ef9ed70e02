"""rank.py FOLDER VICTIM CALL. The victim is paused for 9.3 s inside `join`, and then calls `finish`. The first call
of the others is CALL: `finish` or `barrier`."""

import os
import pathlib
import signal
import sys
import threading
import time

import sennit

folder, victim, call = pathlib.Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
rank = int(os.environ["SENNIT_JOB_RANK"])
(folder / f"pid{rank}").write_text(str(os.getpid()))
if rank == 3:
    while not (folder / f"pid{victim}").exists():
        time.sleep(0.01)
    time.sleep(2)
    paused = int((folder / f"pid{victim}").read_text())
    os.kill(paused, signal.SIGSTOP)
    threading.Timer(9.3, os.kill, (paused, signal.SIGCONT)).start()
began = time.monotonic()


def say(text):
    os.write(1, f"{time.monotonic() - began:5.2f} rank {rank}: {text}\n".encode())


try:
    with sennit.join(survive=True) as job:
        say("joined")
        call = "finish" if rank == victim else call
        while True:
            try:
                getattr(job, call)()
                break
            except sennit.PeerFailed:
                say(f"{call} failed")
                job.recover(wait_for_replacements=0, timeout=25)
                call = "finish"
        say(f"finished with {job.size} ranks")
except sennit.Error as error:
    say(repr(error))
    os._exit(1)
