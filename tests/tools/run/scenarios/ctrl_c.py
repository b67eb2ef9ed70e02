"""Runs a script on a terminal, and types Ctrl-C once that has printed "ready"."""

import os
import pty
import sys

pid, terminal = pty.fork()
if pid == 0:
    os.execvp("env", ["env", "--default-signal", "sh", "-c", sys.argv[1]])
printed = b""
while b"ready" not in printed:
    printed += os.read(terminal, 1000)
os.write(terminal, b"\3")
status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
sys.exit(128 - status if status < 0 else status)  # As a shell tells it.
