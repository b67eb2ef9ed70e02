"""Has no key, no raw socket and no privilege. It binds the port of the relay once that has exited, and reads what
comes."""

import socket
import struct
import time

M = (1 << 64) - 1
TABLE = []
for n in range(256):
    for _ in range(8):
        n = n >> 1 ^ (0x82F63B78 if n & 1 else 0)
    TABLE.append(n)


def crc(data):
    c = 0xFFFFFFFF
    for byte in data:
        c = TABLE[(c ^ byte) & 255] ^ c >> 8
    return c ^ 0xFFFFFFFF


def sealed(session, rest):
    body = struct.pack("<Q", session) + rest
    return struct.pack("<I", crc(body)) + body


def mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & M
    x = (x ^ x >> 27) * 0x94D049BB133111EB & M
    return x ^ x >> 31


def short_hash(address):  # PeerTable::hash_of, which has no key.
    high, low, port = struct.unpack("<QQH", address)
    return mix(mix(mix(high) + port & M) ^ low) & 0xFFFFFF


def wire(host, port):
    return bytes(10) + b"\xff\xff" + socket.inet_aton(host) + struct.pack("<H", port)


def candidates(one, other, low_bits):
    """The XOR of two checksums under one mask is free of it, and linear in the id if their lengths differ."""

    def f(session):
        return crc(struct.pack("<Q", session) + one[12:]) ^ crc(struct.pack("<Q", session) + other[12:])

    basis, kernel = {}, []

    def reduce(value, bits):
        while value and value.bit_length() in basis:
            v, b = basis[value.bit_length()]
            value, bits = value ^ v, bits ^ b
        return value, bits

    for bit in range(24, 64):
        value, bits = reduce(f(1 << bit) ^ f(0), 1 << bit)
        basis.__setitem__(value.bit_length(), (value, bits)) if value else kernel.append(bits)
    rest, first = reduce(f(low_bits) ^ struct.unpack_from("<I", one)[0] ^ struct.unpack_from("<I", other)[0], low_bits)
    found = [] if rest or len(kernel) > 14 else [first]
    for vector in kernel:
        found += [each ^ vector for each in found]
    return found


RELAY, TARGET = ("10.201.0.3", 7000), ("10.201.0.2", 7000)
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
end = time.time() + 20
while True:
    try:
        port.bind(RELAY)
        break
    except OSError:
        assert time.time() < end
        time.sleep(0.0005)
port.settimeout(0.1)
by_mask, pairs, offsets, seed, seen, reused = {}, {}, {}, None, 0, 0
end = time.time() + 7
while time.time() < end:
    try:
        data, source = port.recvfrom(65536)
    except TimeoutError:
        continue
    kind = data[12] & 15
    if (
        source == TARGET and kind == 0 and not data[12] & 0x40
    ):  # A keepalive for the dead relay. "No session" draws a hello.
        port.sendto(sealed(struct.unpack_from("<Q", data, 4)[0], b"\x02"), source)
    elif source == TARGET and kind in (0, 1):
        hello = data if kind == 1 else data[-105:]
        seed = (struct.unpack_from("<Q", hello, 4)[0] ^ short_hash(wire(*RELAY))) & 0xFFFFFF
    elif data[12] == 0x18 and len(data) >= 65 + 26 and data[33:51] == wire(*TARGET):  # To be forwarded to the target.
        sender, packet = data[15:33], data[65:]
        seen += 1
        offsets.setdefault(sender, set()).add(packet[13:19])
        # A session has one id, so two of its packets that show the same are under the same mask, however that is made.
        earlier = by_mask.setdefault(sender + packet[4:12], packet)
        reused += earlier != packet
        if len(earlier) != len(packet):
            pairs.setdefault(sender, (earlier, packet))
    for sender, pair in pairs.items():
        if seed is None or not pair:
            continue
        pairs[sender] = ()
        guesses = candidates(*pair, seed ^ short_hash(sender))
        print(f"stranger: after {seen} packets, {len(guesses)} ids are left for one session", flush=True)
        header = struct.pack("<BIQ", 1, 0x7FFFFFF0, 1) + b"FORGED WITHOUT THE KEY"
        for offset in offsets[sender]:
            for session in guesses:
                port.sendto(
                    sealed(session, b"\0" + offset + pair[1][19:26] + struct.pack("<I", len(header)) + header), TARGET
                )
print(f"stranger: saw {seen} relayed packets, of which {reused} reused a mask")
exit(1 if reused else 0 if seen >= 100 and seed is not None else 2)
