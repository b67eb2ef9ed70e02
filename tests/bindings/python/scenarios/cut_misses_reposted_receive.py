"""A sender is killed while the first of its three messages lands. The first receive is then given up, and the third
"before" or "after" the kill, as argv[1] says."""

import os
import signal
import subprocess
import sys

import sennit

LARGE, DATA, READY = 1 << 20, 1, 2
endpoint = sennit.Endpoint(providers="udp", log="off")

if sys.argv[1] == "send":
    endpoint.send(sys.argv[2], DATA, bytes(LARGE))
    endpoint.inject(sys.argv[2], DATA, bytes(2))
    endpoint.inject(sys.argv[2], DATA, bytes(3))
    endpoint.send(sys.argv[2], READY, b"").wait()
    sys.exit(sys.stdin.read())


def receive():
    return endpoint.receive(sennit.ANY_PEER, DATA, bytearray(LARGE))


def outcome(request):
    try:
        return request.wait(5).size
    except sennit.PeerFailed:
        return "lost"
    except sennit.TimedOut:
        return "nothing"


with subprocess.Popen([sys.executable, __file__, "send", endpoint.address], stdin=subprocess.PIPE) as sender:
    endpoint.receive(sennit.ANY_PEER, READY, bytearray()).wait(20)
    sender.send_signal(signal.SIGSTOP)
    os.waitpid(sender.pid, os.WUNTRACED)
    first, second, third = receive(), receive(), receive()
    if sys.argv[1] == "before":
        third.close()
    sender.kill()
    endpoint.next_event(20)
    if sys.argv[1] == "after":
        third.close()
    first.close()
    print(outcome(second), outcome(receive()), outcome(receive()))
