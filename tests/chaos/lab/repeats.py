"""Tells from what one host sends, and from nothing else, whether a nonce has repeated. A packet that the tap misses can
hide a repeat, but cannot make one up. The offsets are those of docs/internals/protocol.md."""

import hashlib

ENVELOPE, HEADER, TRAILER, HELLO = 65, 26, 24, 105
KIND, SESSION_ID, SOURCE_IP, SAMPLE = 12, slice(4, 12), slice(27, 31), slice(700, 740)
IS_SESSION, IS_ENVELOPE, IS_BUNDLE, HAS_HELLO = 0, 8, 10, 0x40
DELIVER, FORWARD, RELAYED = range(3)
STEP, IS_BURST_PING = 13, 7


class Repeats:
    def __init__(self):
        self.by_sample, self.by_nonce = {}, {}
        self.counts = {"repeated": 0, "relayed again": 0, "nonces": 0, "reused": 0}

    def take(self, payload, sender_ip):
        purpose = payload[KIND] >> 4 if len(payload) > ENVELOPE and payload[KIND] & 15 == IS_ENVELOPE else None
        packet = payload if purpose is None else payload[ENVELOPE:]
        if purpose is not None and payload[STEP] == IS_BURST_PING and not any(packet[SAMPLE]):
            return  # It tries a path with zeros in place of a packet.
        digest = hashlib.blake2b(packet, digest_size=16).digest()
        # Zeros fill up a bundle's segment behind its packets. They are no ciphertext.
        if len(payload) > 1000 and not (packet[KIND] & 15 == IS_BUNDLE and len(packet.rstrip(b"\0")) < SAMPLE.stop):
            self.take_sample(packet[SAMPLE], digest, purpose == RELAYED and payload[SOURCE_IP] != sender_ip)
        # On the way to a relay the session's id is masked.
        if purpose in (None, DELIVER, RELAYED) and len(packet) >= HEADER + TRAILER and packet[KIND] & 15 == IS_SESSION:
            self.take_nonce(packet[:-HELLO] if packet[KIND] & HAS_HELLO else packet)

    def take_sample(self, sample, digest, is_from_another_host):
        """Data that is sent again under the same nonce has the same ciphertext. Only a relay may repeat that, in an
        exact copy of another host's packet: it passes on a stranger's copies too, and the first sender has a tap of its
        own."""
        if sample in self.by_sample:
            self.counts[
                "relayed again" if is_from_another_host and self.by_sample[sample] == digest else "repeated"
            ] += 1
        self.by_sample.setdefault(sample, digest)

    def take_nonce(self, packet):
        """Two packets of any size with one session and number must have one tag."""
        number, tag = packet[-TRAILER:-16], packet[-16:]
        self.counts["nonces"] += 1
        self.counts["reused"] += self.by_nonce.setdefault(packet[SESSION_ID] + number, tag) != tag
