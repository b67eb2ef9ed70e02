"""What is printed of the record of a trial that has failed, so that it can be traced even if the record is not kept."""

import json
import pathlib
from collections.abc import Iterator
from typing import Any

from check.verdict import SECOND

MOST_LOGS, LINES_OF_LOG = 12, 3


def timeline(truth: dict[str, Any]) -> Iterator[str]:
    """The faults, lives and stalls, in seconds since the first of them. The judge of meshes counts from there too."""
    spans = [(*span, "a stall of this machine") for span in truth.get("overload", [])]
    for fault in truth.get("faults", []):
        facts = (f"{key}={value}" for key, value in fault.items() if key not in ("inner", "outer"))
        spans.append((*fault["outer"], " ".join(facts)))
    for number, life in enumerate(truth.get("lives", [])):
        if life:
            text = f"life {number} of node {life['node']} on host {life['host']}, ended by {life.get('how')}"
            spans.append((life["born"], life.get("dying", life["born"]), text))
    if spans:
        origin = min(spans)[0]
        yield f"0 is {origin / SECOND:.3f} s on the monotonic clock"
        for start, end, text in sorted(spans):
            yield f"{(start - origin) / SECOND:8.3f} to {(end - origin) / SECOND:8.3f}  {text}"


def lines(folder: str) -> Iterator[str]:
    record = pathlib.Path(folder)
    if (truth := record / "truth.json").exists():
        yield from timeline(json.loads(truth.read_text()))
    logs = sorted((log for log in record.glob("*.log") if log.stat().st_size), key=lambda log: log.stat().st_mtime)
    for log in logs[-MOST_LOGS:]:
        for line in log.read_text(errors="replace").splitlines()[-LINES_OF_LOG:]:
            yield f"{log.name}: {line[:300]}"
