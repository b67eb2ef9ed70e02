"""terminal.py FLAG COMMAND...: runs the command with a terminal as its stderr. Types Ctrl-S when the file FLAG
appears, and Ctrl-Q when it goes."""

import os
import pty
import select
import subprocess
import sys

master, slave = pty.openpty()
child = subprocess.Popen(sys.argv[2:], stderr=slave)
held = False
while child.poll() is None:
    if os.path.exists(sys.argv[1]) != held:
        held = not held
        os.write(master, b"\x13" if held else b"\x11")
    if select.select([master], [], [], 0.05)[0]:
        os.write(2, os.read(master, 4096))
sys.exit(child.returncode)
