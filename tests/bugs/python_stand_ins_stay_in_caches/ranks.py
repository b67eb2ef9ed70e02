"""Honest keys hash their sorted edges, by a function that is cached if argv[1] is "cached"."""
import dataclasses, functools, sys
import sennit

def in_order(edges):
    return tuple(sorted(edges))

if sys.argv[1] == "cached":
    in_order = functools.lru_cache(None)(in_order)

@dataclasses.dataclass(frozen=True)
class Graph:
    edges: tuple
    options: dict
    def __hash__(self): return hash(in_order(self.edges))

with sennit.join() as job:
    options = {}
    mine = {Graph(tuple((job.rank + at, to) for to in range(20)), options) for at in (0, 10, 20)}
    theirs = job.all_gather(mine)[1 - job.rank]
for _ in range(10_000):
    assert all(graph in theirs for graph in theirs)
