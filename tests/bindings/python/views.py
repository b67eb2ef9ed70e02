"""NumPy's views as the buffers and the targets of operations, and accumulates."""

import functools
import unittest
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

import sennit

SHAPE = 40, 50, 60
FACES = (
    np.s_[3],
    np.s_[:, 7],
    np.s_[..., -1],
    np.s_[1:-1, ::2, 4:8],
    np.s_[::-1, 5:0:-2, ::-3],
    np.s_[:, 9:9],
    np.s_[1, 2, 3:4],
)


def grid(start: int) -> NDArray[np.float32]:
    return np.arange(start, start + np.prod(SHAPE), dtype=np.float32).reshape(SHAPE)


class Views(unittest.TestCase):
    def setUp(self) -> None:
        self.near, self.far = self.enterContext(sennit.Endpoint()), self.enterContext(sennit.Endpoint())

    def faces(self) -> Iterator[tuple[Any, NDArray[np.float32], NDArray[np.float32], NDArray[np.float32]]]:
        """Gives a face and two grids, and the second as it must be once it has that face of the first."""
        for face in FACES:
            source, target, expected = grid(0), grid(7), grid(7)
            expected[face] = source[face]
            yield face, source, target, expected

    def test_a_face_is_sent_into_a_face(self) -> None:
        for face, source, target, expected in self.faces():
            received = self.far.receive(self.near.address, 1, target[face])
            self.near.send(self.far.address, 1, source[face]).wait(60)
            self.assertEqual(received.wait(60).size, source[face].nbytes)
            np.testing.assert_array_equal(target, expected)

    def test_elements_travel_in_the_order_of_c_whatever_their_order_in_memory(self) -> None:
        for view in np.asfortranarray(grid(0)[:3, :4]), grid(0)[0].T, np.broadcast_to(np.float32(2), (5, 3)):
            got = np.empty(view.shape, view.dtype)
            self.near.inject(self.far.address, 1, view)
            self.far.receive(self.near.address, 1, got).wait(60)
            np.testing.assert_array_equal(got, view)

    def test_faces_of_one_grid_are_received_together_and_one_that_is_given_up_loses_nothing(self) -> None:
        source, target, expected = grid(0), grid(7), grid(7)
        faces = np.s_[:, :, 0], np.s_[:, :, -1], np.s_[20, 20, 1:-1], np.s_[:, 20, 5]
        receives = [self.far.receive(self.near.address, tag, target[face]) for tag, face in enumerate(faces)]
        for tag, face in enumerate(faces):
            self.near.send(self.far.address, tag, source[face]).wait(60)
            expected[face] = source[face]
        receives[0].close()
        receives[0] = self.far.receive(self.near.address, 0, target[faces[0]])
        for receive in reversed(receives):
            receive.wait(60)
        np.testing.assert_array_equal(target, expected)

    def test_a_face_is_written_and_read(self) -> None:
        for face, source, target, expected in self.faces():
            with self.far.register(target) as region:
                self.near.write(self.far.address, region.remote.array(SHAPE, "f4")[face], source[face]).wait(60)
            np.testing.assert_array_equal(target, expected)
            target = grid(7)
            with self.far.register(source) as region:
                self.near.read(self.far.address, region.remote.array(SHAPE, "f4")[face], target[face]).wait(60)
            np.testing.assert_array_equal(target, expected)

    def test_an_accumulate_with_a_tally_counts_once(self) -> None:
        for face, source, target, expected in self.faces():
            expected[face] += target[face]
            with self.far.register(target) as image, self.far.allocate(2, np.uint64) as tally:
                part = image.remote.array(SHAPE, np.float32)[face]
                add = functools.partial(self.near.accumulate, self.far.address, part, source[face], once=tally.remote)
                with self.assertRaisesRegex(sennit.InvalidArgument, "`digest`.*`values_may_differ`"):
                    add().wait(60)
                for _ in range(2):
                    add(digest=tally.remote + 8).wait(60)
                add(values_may_differ=True).wait(60)
                self.assertEqual(tally.array[1] != 0, source[face].size != 0)
                self.assertEqual(tally.array[0], source[face].size)
            np.testing.assert_array_equal(target, expected)

    def test_mistakes_are_refused(self) -> None:
        region, to = self.far.allocate(SHAPE, np.float32), self.far.address
        remote = region.remote.array(SHAPE, np.float32)
        self.assertRaisesRegex(sennit.InvalidArgument, "float64", self.near.accumulate, to, remote, np.ones(SHAPE))
        self.assertRaisesRegex(sennit.InvalidArgument, r"\(60, 50\)", self.near.write, to, remote[0], grid(0)[0].T)
        self.assertRaises(sennit.InvalidArgument, self.near.write, to, remote[0], b"short")
        self.assertRaisesRegex(
            sennit.InvalidArgument, "gaps", self.near.send, to, 1, np.ones((3,) * 5)[(np.s_[::2],) * 5]
        )
        self.assertRaises(ValueError, self.far.register, grid(0)[:, 0])
        for index in (40, (0, 0, 0, 0), [1, 2], None, (..., ...)):
            self.assertRaises((IndexError, TypeError), remote.__getitem__, index)
        self.assertFalse(region.array.any())


if __name__ == "__main__":
    unittest.main()
