"""An argument arrives whole or is refused. None of this needs a peer."""

import collections
import dataclasses
import datetime
import json
import pathlib
import unittest
from concurrent.futures import Future
from decimal import Decimal

from quarry import Refused, _inputs, _upload


def sent(*args):
    return json.loads(_upload.body(None, args, {})({}))["args"]


class ArgumentsTest(unittest.TestCase):
    @unittest.skipUnless(pathlib.Path("/proc/version").exists(), "it needs Linux's /proc")
    def test_an_input_that_hides_its_size_is_not_taken_for_empty(self):
        with self.assertRaisesRegex(Refused, "does not say its size"):
            _inputs._sorted_out("/proc/version")

    def test_numbers_text_and_paths_arrive_whole(self):
        self.assertEqual(
            sent(Decimal("2.50"), "é字*", pathlib.PurePosixPath("a/b.txt"), [1, 2.5], True),
            ["2.50", "é字*", "a/b.txt", "1,2.5", "true"],
        )

    def test_an_object_is_not_passed_as_its_description(self):
        point = dataclasses.make_dataclass("Point", ["x"])(1)
        described = [object(), point, range(3), iter([1]), collections.deque([1]), len, int]
        for value in [*described, datetime.timedelta(1), None, {1}, {1: 2}, b"a"]:
            with self.subTest(value):
                self.assertRaises(TypeError, sent, value)
                self.assertRaises(TypeError, sent, [value])

    def test_a_job_is_refused_with_what_to_pass(self):
        self.assertRaisesRegex(TypeError, r"pass its result\(\)", sent, Future())
