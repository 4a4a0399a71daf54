import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

import crowd
import table
from parts import PARTS
from trial import Result

JOB = crowd.Job(salt=5, leaves=3, due_s=1)
RIGHT = replace(JOB, ended_s=3, end=JOB.right_end(), again=JOB.right_end())


def run_of(**parts: Result) -> table.Run:
    return table.Run("0.5.0", "32 cores of some processor, 128 GB", 7, parts)


class CrowdTest(unittest.TestCase):
    def test_the_closed_form_is_the_loop(self) -> None:
        state = 12345
        for _ in range(1000):
            state = (state * 6364136223846793005 + 1442695040888963407) % 2**64
        self.assertEqual(crowd.turned(12345, 1000), state)

    def test_a_wrong_lost_or_changed_job_is_found(self) -> None:
        self.assertEqual(crowd.judge([RIGHT], 9).broken, [])
        for word, job in [
            ("wrong", replace(RIGHT, end="done 1", again="done 1")),
            ("wrong", replace(RIGHT, end="failed null", again="failed null")),
            ("lost", replace(RIGHT, end="denied")),
            ("lost", replace(RIGHT, again="denied")),
            ("lost", replace(RIGHT, again="")),
            ("changed", replace(RIGHT, again="done 1")),
        ]:
            (found,) = crowd.judge([RIGHT, job], 9).broken
            self.assertIn(word, found)

    def test_an_open_job_is_a_stall_and_counts_with_the_time_it_has_had(self) -> None:
        result = crowd.judge([RIGHT, JOB], 9)
        figures = {"unfinished": 1, "last_end_s": 9.0, "small_job_s": 8}
        self.assertEqual(result, Result(figures, stalled=True))


class TableTest(unittest.TestCase):
    def test_a_range_hides_no_run_that_stalled_or_broke(self) -> None:
        runs = [run_of(real=Result({"goodput": it})) for it in (0.36, 0.34)]
        stalled, broken = run_of(real=Result(stalled=True)), run_of(real=Result(broken=["WRONG"]))
        for some, cell in [
            (runs, "0.34-0.36"),
            ([*runs, stalled], "0.34-0.36!"),
            ([stalled], "stalled"),
            ([*runs, broken], "BROKEN"),
        ]:
            self.assertEqual(table.cell(some, "real", "goodput", ".2f"), cell)

    def test_the_whole_table_is_short(self) -> None:
        run = run_of(**{name: Result(broken=["x" * 500] * 9) for name in PARTS})
        self.assertLess(len(table.table(table.read(table.RELEASED), run)), 2000)

    def test_a_file_gives_back_its_runs(self) -> None:
        runs = [run_of(light=Result({"workers": 3}, stalled=True))]
        with tempfile.TemporaryDirectory() as folder:
            table.write(Path(folder, "runs.json"), runs)
            self.assertEqual(table.read(Path(folder, "runs.json")), runs)
