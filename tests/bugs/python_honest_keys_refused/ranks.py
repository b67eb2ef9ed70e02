"""Saves and gathers the cells of a map. Their coordinates begin at argv[1]."""
import dataclasses, sys
import numpy as np
import sennit


@dataclasses.dataclass(frozen=True)
class Cell:
    x: int
    y: int
    terrain: np.ndarray = dataclasses.field(compare=False)


terrain, places = np.zeros((200, 200)), range(int(sys.argv[1]), 5)
visited = {Cell(x, y, terrain) for x in places for y in places}
with sennit.join() as job:
    checkpoint = sennit.Checkpoint(job)
    checkpoint.save(visited=visited)
    assert checkpoint.restore()["visited"] == job.all_gather(visited)[0] == visited
