"""A table is read by the names and types of `main`, as it is by those of a record."""

import collections
import csv
import math

from jobs import JobCase, quarry, side_by_side

from quarry import Client, Refused

Row = collections.namedtuple("Row", "rate n")
Reversed = collections.namedtuple("Reversed", "n rate")

# The parameters, a table, and the rows' values or part of the refusal.
TABLES = [
    ("s: str, x: float", "s;x\n12.345;0,5\n1,2;1.234", ["['12.345', 0.5]", "['1,2', 1234.0]"]),
    ("x: float", "Trial 7\n,x\n0,1.125", ["[1.125]"]),
    ("n: int, value: float = 0.0", "n,value,error\n1,5.5,", ["[1, 5.5]"]),
    ("n: int, x: float | None, é=7", "n,x,e\u0301\n1,,8", ["[1, None, 8]"]),
    ("xs: list[float]", "name;xs\nb;100,200", "may be the list"),
    ("n: int", "s;n\na;20.000", "may be 20.000 or 20000"),
    ("x: float", "pair;x\n1,2;1.234", "may be 1.234 or 1234"),
    ("x: float", "x\n1e999", "x must be float"),
    ("n: int", "n\n1.152921504606847e18", "in full"),
    ("n: int, k: int", "n\n1", "no column for main's k"),
]


class TablesTest(JobCase):
    def test_a_sweep_has_the_parameters(self):
        profile = self.profile()

        def swept(case):
            job = self.job(f"def main({case[0]}):\n    return str([*locals().values()])")
            table, output = job.with_name("in.csv"), job.with_name("out.csv")
            table.write_text(case[1])
            ran = quarry("sweep", job, "--table", table, "-o", output, "--profile", profile)
            if ran.returncode:
                return ran.stderr
            return [row[-2] for row in csv.reader(output.read_text().splitlines()[1:])]

        for (_, table, expected), got in zip(TABLES, side_by_side(swept, TABLES), strict=True):
            with self.subTest(table):
                (self.assertIn if isinstance(expected, str) else self.assertEqual)(expected, got)

        client = Client(profile)
        job = self.job("def main(rate: float, steps=100, label=''):\n    return rate * steps")
        self.assertEqual(list(client.map(job, [Row(2, 5)])), [10])
        self.assertEqual(list(client.map(job, [{"rate": 2, "note": "a"}])), [200])
        with self.assertRaisesRegex(Refused, "no column for main's steps"):
            client.map(job, [Reversed(5, 2)])
        with self.assertRaisesRegex(Refused, "label must be text"):
            client.map(job, [{"rate": 2, "label": math.nan}])
