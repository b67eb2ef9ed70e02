"""leftover_hides_death.py discarded|adopted: polls a peer that is gone for one tag, and after 6 s disposes of a
message with another that the peer has left."""

import contextlib
import signal
import subprocess
import sys
import time

import sennit

ABSENT, PRESENT = 1, 2
endpoint = sennit.Endpoint(providers="udp", log="off")
case = sys.argv[1]

if sys.argv[2:]:
    print(endpoint.address, flush=True)
    if case == "adopted":
        endpoint.inject(sys.argv[2], PRESENT, b"")
        endpoint.close()
    else:
        endpoint.send(sys.argv[2], PRESENT, b"").wait()
    print(flush=True)
    sys.exit(sys.stdin.read())

with subprocess.Popen(
    [sys.executable, __file__, case, endpoint.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
) as sender:
    address = sender.stdout.readline().strip()
    if case == "adopted":
        sender.stdout.readline()
    else:
        with contextlib.closing(endpoint.receive(address, PRESENT, bytearray())):
            sender.stdout.readline()
    sender.send_signal(signal.SIGSTOP)
    start = time.monotonic()
    try:
        while time.monotonic() - start < 10:
            with contextlib.suppress(sennit.TimedOut):
                endpoint.receive(address, ABSENT, bytearray()).wait(0.01)
            if case != "none" and time.monotonic() - start > 6:
                claimed = endpoint.peek(address, PRESENT, claim=True).wait(1)
                (
                    endpoint.receive_claimed(claimed, bytearray()) if case == "adopted" else endpoint.discard(claimed)
                ).wait(1)
                case = "none"
                time.sleep(2)  # Nothing waits for the peer meanwhile.
            time.sleep(0.2)
        sys.exit("the loop had not been told after 10 s")
    except sennit.PeerFailed as error:
        print(f"told after {time.monotonic() - start:.1f} s:", error)
    finally:
        sender.kill()
