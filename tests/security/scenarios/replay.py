"""Somebody on the path, without the key, drops and records a writer's packets, and replays them once it has been
replaced."""

import socket
import subprocess
import sys
import time

node = sys.argv[1]


def nft(rule):
    return subprocess.run(["nft", rule], check=True)


target = subprocess.Popen([node, "target"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
place = target.stdout.readline().split()


def write(value):
    return subprocess.run([node, value, *place], capture_output=True, text=True).stdout.strip()


def cell():
    print(file=target.stdin, flush=True)
    return target.stdout.readline().strip()


tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
nft("add table inet trial; add chain inet trial in { type filter hook input priority 0; }")
nft("add rule inet trial in udp dport 7000 drop")
first = write("111")  # The first life: its write fails, and the process exits.
recorded = tap.recv(2000)[28:]
nft("flush chain inet trial in")
second = write("222")  # The second life.
if second != "ok" or cell() != "222":
    print("the second write did not work"), exit(2)
time.sleep(15)
socket.socket(type=socket.SOCK_DGRAM).sendto(recorded, ("127.0.0.1", 7000))
time.sleep(1)
found = cell()
print(f"the old life's write of 111 ended with {first}, the new life's 222 with ok; a replay 15 s later left {found}")
exit(0 if found == "222" else 1)
