import tempfile
import unittest
from pathlib import Path

import figures


class FiguresTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.rows = {row.name: row for row in figures.load()[1]}

    def page_after(self, *commands: str) -> str:
        figures.keep(self.folder, self.rows["sim-pairs"], [figures.measure(it) for it in commands])
        page = self.folder / "page.md"
        page.write_text("before\n<!-- figures: faults -->\nold\n<!-- end -->\nafter\n")
        figures.write([page], self.folder)
        return page.read_text()

    def test_a_table_shows_the_range_of_its_runs_and_what_was_not_measured(self) -> None:
        page = self.page_after(*(f"echo '{{\"longest_stall_s\": {s}}}'" for s in (5.04, 3)))
        self.assertIn("| work resumes within 3.0 to 5.0 s | 10 s |", page)
        self.assertIn("| not measured |", page)
        self.assertRegex(page, r"(?s)^before\n.*Measured at `.*`\.\n<!-- end -->\nafter\n$")

    def test_a_failed_run_gives_no_figure(self) -> None:
        report = "echo '{\"longest_stall_s\": 3}'"
        page = self.page_after(report, f"{report}; exit 1")
        self.assertIn("1 of 2 runs failed", page)
        self.assertNotIn("work resumes", page)

    def test_printed_runs_give_the_same_table_elsewhere(self) -> None:
        row = self.rows["sim-overload"]
        run = figures.measure("""echo '{"refused": 7, "jobs": 9, "answer_s": {"max": 0.61}}'""")
        figures.add([figures.line_of(row, run)], "abc", self.folder)
        added = figures.runs_of(self.folder, row)
        self.assertEqual(figures.cells_of(row, added), figures.cells_of(row, [run]))
        self.assertEqual(added[0]["commit"], "abc")

    def test_a_table_with_no_results_stays(self) -> None:
        self.assertIn("\nold\n", self.page_after())

    def test_each_table_stands_once_and_its_rows_fit_it(self) -> None:
        headings = figures.load()[0]
        docs = "".join(page.read_text() for page in (figures.ROOT / "docs").glob("*.md"))
        self.assertCountEqual([match[2] for match in figures.BLOCK.finditer(docs)], headings)
        for row in self.rows.values():
            lines, spare = divmod(len(row.cells), len(headings[row.table]))
            self.assertEqual(spare, 0, row.name)
            self.assertEqual(lines > 1, row.name in ("data", "searches"), row.name)
            self.assertGreater(lines, 0, row.name)
