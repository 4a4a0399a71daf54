"""An argument arrives whole or is refused. None of this needs a peer."""

import collections
import dataclasses
import datetime
import json
import pathlib
import random
import struct
import time
import unittest
from concurrent.futures import Future
from decimal import Decimal

from quarry import Refused, _inputs, _upload, _values, sweep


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
            [{"decimal": "2.50"}, {"text": "é字*"}, {"text": "a/b.txt"}, {"list": "1,2.5"}, True],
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

    def test_any_float_is_still_that_float_and_no_integer(self):
        draw = random.Random(1)
        for _ in range(5000):
            bits = draw.randbytes(8)
            for value in struct.unpack("d", bits)[0], float(struct.unpack("q", bits)[0]):
                (word,) = sent(value)
                arrived = json.loads(word["number"]) if isinstance(word, dict) else word
                self.assertEqual(repr(arrived), repr(value))

    def test_text_and_lists_that_look_like_numbers_say_what_they_are(self):
        self.assertEqual(sent("007", [7], 7), [{"text": "007"}, {"list": "7"}, 7])
        self.assertEqual(sent(["007"]), [{"texts": "007"}])

    def test_a_long_integer_is_read_exactly_in_the_time_of_a_few_products(self):
        for number in 7**3000, -(7**3000), 10**2000, 10**2000 + 1:
            self.assertEqual(_values.integer(str(Decimal(number))), number)
        began = time.process_time()
        sevens = 10**600_000 // 9 * 7
        between = time.process_time()
        self.assertTrue(_values.integer("7" * 600_000) == sevens)
        self.assertLess(time.process_time() - between, 25 * (between - began))

    def test_a_rows_fields_keep_their_names(self):
        row = collections.namedtuple("Row", "steps rate")
        self.assertEqual(sweep.table([row(9, 2)]), ({"fields": ["steps", "rate"]}, b"[9,2]", 1))
        self.assertEqual(sweep.table([{"steps": 9}]), ({"columns": ["steps"]}, b"[9]", 1))

    def test_titles_are_not_taken_for_rows(self):
        frame = type("Frame", (list,), {"columns": ["text"]})(["text"])
        self.assertRaises(TypeError, sweep.table, frame)
        self.assertRaises(TypeError, sweep.table, {"text": ["a", "b"]})
