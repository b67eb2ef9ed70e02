"""machine.py FOLDER taken|free RANKS COMMAND... Starts machine 0's launcher, and kills its ranks while it is held up for a moment.
If `taken`, this process then binds the ports that have come free."""
import os, pathlib, signal, socket, subprocess, sys, time

folder, mode, ranks, *command = sys.argv[1:]
victims = [pathlib.Path(folder, f"pid{rank}") for rank in range(int(ranks))]


def ports():
    return {int(line.split()[1].split(":")[1], 16) for line in pathlib.Path("/proc/net/udp").read_text().splitlines()[1:]}


launcher = subprocess.Popen(command)
try:
    while not all(victim.exists() for victim in victims) and launcher.poll() is None:
        time.sleep(0.05)
    time.sleep(1)
    launcher.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    before = ports()
    for victim in victims:
        os.kill(int(victim.read_text()), signal.SIGKILL)
    time.sleep(0.5)
    held = {port: socket.socket(type=socket.SOCK_DGRAM) for port in before - ports() if mode == "taken"}
    for port, holder in held.items():
        holder.bind(("0.0.0.0", port))
    launcher.send_signal(signal.SIGCONT)
    launcher.wait(15)
except subprocess.TimeoutExpired:
    pass
finally:
    launcher.send_signal(signal.SIGCONT)
    launcher.terminate()
    launcher.wait()
