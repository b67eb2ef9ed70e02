"""take_ports.py taken|free near|far COMMAND... starts a launcher, and kills ranks while that is held up for a moment:
one if the survivor is near, and three if they are far. If `taken`, it then binds the ports that have come free."""

import os
import pathlib
import signal
import socket
import subprocess
import sys
import time

mode, survivors, *command = sys.argv[1:]
ranks, delay, address, limit = {"near": (1, 0, "127.0.0.1", 12), "far": (3, 1, "0.0.0.0", 15)}[survivors]
victims = [pathlib.Path(f"pid{rank}") for rank in range(ranks)]


def ports():
    return {
        int(line.split()[1].split(":")[1], 16) for line in pathlib.Path("/proc/net/udp").read_text().splitlines()[1:]
    }


launcher = subprocess.Popen(command)
try:
    while not all(victim.exists() for victim in victims) and launcher.poll() is None:
        time.sleep(0.05)
    time.sleep(delay)
    launcher.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    before = ports()
    for victim in victims:
        os.kill(int(victim.read_text()), signal.SIGKILL)
    time.sleep(0.5)
    held = {port: socket.socket(type=socket.SOCK_DGRAM) for port in before - ports() if mode == "taken"}
    for port, holder in held.items():
        holder.bind((address, port))
    launcher.send_signal(signal.SIGCONT)
    launcher.wait(limit)
except subprocess.TimeoutExpired:
    pass
finally:
    launcher.send_signal(signal.SIGCONT)
    launcher.terminate()
    launcher.wait()
