"""Every scenario's Python imports this. Ranks share a log, so each must write whole lines to it. With PYTHONUNBUFFERED
in the caller's environment, a traceback would be written in pieces."""

import io
import sys

if isinstance(sys.stderr, io.TextIOWrapper):
    sys.stderr.reconfigure(line_buffering=True, write_through=False)
