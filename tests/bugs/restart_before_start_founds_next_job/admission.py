"""Lets a rank act while it waits in `join`, admitted by the root."""
import os, threading


def when_admitted(action):
    """Call before `join`. Takes stderr, and calls `action` when the log there first says that the rank waits for the others."""
    os.environ["SENNIT_LOG"] = "info"
    log, into = os.pipe()
    os.dup2(into, 2)

    def watch():
        if any("for the other ranks to report" in line for line in open(log, closefd=False)):
            action()

    threading.Thread(target=watch, daemon=True).start()
