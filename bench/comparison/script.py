"""What the scripts in bench/ share."""

import argparse
import json
import signal
from pathlib import Path


def parser_for(description):
    """With --build. From here on SIGTERM acts as Ctrl-C does, so that a lab is taken down."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    return parser


def in_turn(entrants, round_number):
    """Who goes first rotates."""
    first = round_number % len(entrants)
    return entrants[first:] + entrants[:first]


def reports_in(lines, first_key=""):
    """The objects of JSON among what a job printed, whose first key starts so."""
    return [json.loads(line) for line in lines if line.startswith('{"' + first_key)]
