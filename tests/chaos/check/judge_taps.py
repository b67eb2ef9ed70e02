"""Judges what tap.py saw on each host of a trial with encryption."""

import glob
import json


def read(folder):
    return [json.load(open(path)) for path in sorted(glob.glob(f"{folder}/tap-*.json"))]


def judge(taps, verdict):
    for host, tap in enumerate(taps):
        verdict.totals["packets read"] += tap["packets"]
        verdict.totals["packets that the taps missed"] += tap["missed"]
        verdict.totals["nonces read"] += tap["nonces"]
        verdict.totals["copies relayed"] += tap["relayed again"]
        verdict.totals["strangers answered"] += sum(answered > 0 for _, answered in tap["answers"])
        verdict.check(
            52,
            [answered <= sent for sent, answered in tap["answers"]],
            lambda i: "a stranger's {} bytes drew {}".format(*tap["answers"][i]),
        )
        verdict.check(
            53,
            [tap["large"] > 0, tap["nonces"] > 0]
            + [tap[sign] == 0 for sign in ("readable", "repeated", "reused", "keys")],
            lambda _: (
                f"of {tap['large']} large packets of host {host}, {tap['readable']} were readable "
                f"and {tap['repeated']} repeated a ciphertext; "
                f"{tap['reused']} of {tap['nonces']} nonces were used again; the key was seen {tap['keys']} times"
            ),
        )
