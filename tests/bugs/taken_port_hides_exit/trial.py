"""trial.py SENNIT FOLDER taken|free. Kills rank 0 while the launcher is held up for a moment. If `taken`, this process then binds the ports that have come free."""
import os, pathlib, signal, socket, subprocess, sys, time

sennit, folder, mode = sys.argv[1:]
victim = pathlib.Path(folder, "victim")


def ports():
    return {int(line.split()[1].split(":")[1], 16) for line in pathlib.Path("/proc/net/udp").read_text().splitlines()[1:]}


victim.unlink(missing_ok=True)
launcher = subprocess.Popen([sennit, "run", "-n", "2", "--restart", "1", "--", sys.executable, pathlib.Path(__file__).with_name("rank.py"), folder])
try:
    while not victim.exists() and launcher.poll() is None:
        time.sleep(0.05)
    launcher.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    before = ports()
    os.kill(int(victim.read_text()), signal.SIGKILL)
    time.sleep(0.5)
    held = {port: socket.socket(type=socket.SOCK_DGRAM) for port in before - ports() if mode == "taken"}
    for port, holder in held.items():
        holder.bind(("127.0.0.1", port))
    launcher.send_signal(signal.SIGCONT)
    launcher.wait(12)
except subprocess.TimeoutExpired:
    pass
finally:
    launcher.send_signal(signal.SIGCONT)
    launcher.terminate()
    launcher.wait()
