"""Polls a peer that has been stopped for one tag. In between it posts and closes a receive for another, whose
message is here."""

import contextlib
import signal
import subprocess
import sys
import time

import sennit

ABSENT, PRESENT = 1, 2
endpoint = sennit.Endpoint(providers="udp", log="off")

if sys.argv[1:2] == ["send"]:
    print(endpoint.address, flush=True)
    endpoint.send(sys.argv[2], PRESENT, b"").wait()
    print(flush=True)
    sys.exit(sys.stdin.read())

with subprocess.Popen(
    [sys.executable, __file__, "send", endpoint.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
) as sender:
    address = sender.stdout.readline().strip()
    with contextlib.closing(endpoint.receive(address, PRESENT, bytearray())):
        sender.stdout.readline()
    sender.send_signal(signal.SIGSTOP)
    start = time.monotonic()
    try:
        while time.monotonic() - start < 10:
            with contextlib.suppress(sennit.TimedOut):
                endpoint.receive(address, ABSENT, bytearray()).wait(0.01)
            endpoint.receive(address, PRESENT, bytearray()).close()
            time.sleep(0.2)
        sys.exit("the loop had not been told after 10 s")
    except sennit.PeerFailed:
        endpoint.receive(address, PRESENT, bytearray()).wait(10)
        print(f"told after {time.monotonic() - start:.1f} s")
    finally:
        sender.kill()
