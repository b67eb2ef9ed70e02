"""rare_probes.py RATE IDLE_SECONDS. The path drops all of a sender's data, and passes its probes at that rate."""

import os
import subprocess
import sys
import time

import sennit

with sennit.Endpoint("127.0.0.1:7001") as sender, sennit.Endpoint("127.0.0.1:7002") as receiver:

    def transfer():
        return receiver.receive(sennit.ANY_PEER, 1, bytearray(20000)), sender.send("127.0.0.1:7002", 1, bytes(20000))

    for request in transfer():
        request.wait()
    time.sleep(
        int(sys.argv[2])
    )  # After a second the receiver waits for no acknowledgement, and has no deadline of its own.
    # A padded probe has 512 bytes, and the flags 0x10 at byte 12.
    rate = f"limit rate {sys.argv[1]} burst 1 packets"
    subprocess.run(
        [
            "nft",
            "add table ip trial; add chain ip trial in { type filter hook input priority 0; };"
            f"add rule ip trial in udp dport 7002 udp length 520 @th,160,8 0x10 {rate} accept;"
            "add rule ip trial in udp dport 7002 drop",
        ],
        check=True,
    )
    start = time.monotonic()
    receive, send = transfer()
    try:
        send.wait(60)
        print("the message got through", flush=True), os._exit(2)
    except sennit.Error as error:
        took = time.monotonic() - start
        print(f"no byte of the message passed, and after {took:.1f} s the send ended as {error.code}", flush=True)
        os._exit(0 if took <= 10 else 1)
