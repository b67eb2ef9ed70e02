"""The layout of record.hpp, for the driver, the judge and the Python node."""

import numpy as np

NODES, LIVES, ROWS, ANY, SLOTS, LARGE, WINDOW = 20, 96, 1 << 19, 255, 48, 2 << 20, 512 << 10
KINDS = """none send buffered receive write read mark fetch glance told away memory close given_up inject
oversized cramped fork event""".split()
(
    NONE,
    SEND,
    BUFFERED,
    RECEIVE,
    WRITE,
    READ,
    MARK,
    FETCH,
    GLANCE,
    TOLD,
    AWAY,
    MEMORY,
    CLOSE,
    GIVEN_UP,
    INJECT,
    OVERSIZED,
    CRAMPED,
    FORK,
    EVENT,
) = range(len(KINDS))
ACCESSES = WRITE, READ, MARK, FETCH, GLANCE
CORRUPT, NOT_THERE, MISREPORTED, TOUCHED, SPOILED = 1, 2, 4, 8, 16
STARTING, RUNNING, DRAINING, STOPPING = range(4)
CODES = """ok try_again invalid_argument unknown_peer too_large truncated no_message canceled bad_key out_of_bounds
access_denied misaligned unsupported no_route peer_unreachable peer_restarted peer_closed peer_exited peer_refused
version_mismatch session_reset path_drops_data protocol_error revoked written_off timed_out closed out_of_resources
bad_setting system data_lost""".split()
DID_NOT_HAPPEN = 1


def words(names):
    return [(name, "i8") for name in names.split()]


ROW = np.dtype(words("kind peer life tag ignore size slot posted done ends code outcome value flaws"))
LIFE = np.dtype(
    [
        ("count", "i8", 512),
        ("rows", ROW, ROWS),
        ("cells", "u1", (LIVES, ROWS)),
        ("counters", "i8", 512),
        ("windows", "u1", (NODES + 1, WINDOW)),
        ("slots", "u1", (SLOTS, LARGE)),
    ]
)
ENTRY = np.dtype(words("ready key incarnation port order only_receives") + [("name", "S64")])
BOARD = np.dtype(words("phase nodes mute deaf") + [("current", "i8", NODES), ("lives", ENTRY, LIVES)])


def mapped(path, layout, mode="r+"):
    """Mode `w+` makes the file, and `c` maps a copy that may be changed."""
    return np.asarray(np.memmap(path, layout, mode, shape=1)).reshape(())


def holds(data, size, ident):
    step = np.uint64(0x9E3779B97F4A7C15 * (2 * ident + 1) % 2**64)
    return np.array_equal(
        (np.arange(size // 8 + 1, dtype="u8") * step + np.uint64(ident)).view("u1")[:size], data[:size]
    )
