"""A sender is killed while its second message lands. If argv[1] is "close", the receive that has the first is given
up."""

import os
import signal
import subprocess
import sys

import sennit

LARGE, DATA, READY = 1 << 20, 1, 2
endpoint = sennit.Endpoint(providers="udp", log="off")

if sys.argv[1] == "send":
    endpoint.inject(sys.argv[2], DATA, b"first")
    endpoint.send(sys.argv[2], DATA, bytes(LARGE))
    endpoint.send(sys.argv[2], READY, b"").wait()
    sys.exit(sys.stdin.read())


def outcome(request):
    try:
        request.wait(1)
        return "message"
    except sennit.PeerFailed:
        return "failure"
    except sennit.TimedOut:
        return "nothing"


with subprocess.Popen([sys.executable, __file__, "send", endpoint.address], stdin=subprocess.PIPE) as sender:
    endpoint.receive(sennit.ANY_PEER, READY, bytearray()).wait(20)
    sender.send_signal(signal.SIGSTOP)
    os.waitpid(sender.pid, os.WUNTRACED)
    requests = [endpoint.receive(sennit.ANY_PEER, DATA, bytearray(LARGE)) for _ in range(3)]
    sender.kill()
    endpoint.next_event(20)
    if sys.argv[1] == "close":
        requests.pop(0).close()
    print(*map(outcome, requests[:2]))
