"""The client against a grid of three peer processes. The tests that harm it sort last."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from concurrent import futures
from json import loads
from pathlib import Path

import quarry

ROOT = Path(__file__).resolve().parents[2]
FIB = ROOT / "examples/Fib.java"
JOBS = ROOT / "cli/src/test/resources/jobs"
ENDLESS = (ROOT / "examples/Tree.java", "binary", 1_000_000, 100.0)
PATIENCE_S = 120


def command(*args):
    words = [ROOT / "quarry", *map(str, args), "--json"]
    return loads(subprocess.run(words, check=True, stdout=subprocess.PIPE).stdout)


class ClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory(prefix="quarry python ")
        cls.addClassCleanup(scratch.cleanup)
        cls.scratch = Path(scratch.name)
        os.environ["XDG_CACHE_HOME"] = scratch.name
        cls.grid = cls.scratch / "grid"
        cls.profile = command("grid", "up", "--peers", 3, "--dir", cls.grid)["profile"]
        cls.addClassCleanup(command, "grid", "down", "--dir", cls.grid)
        cls.client = quarry.Client(cls.profile)

    def kill(self, index):
        os.kill(loads((self.grid / "peers.json").read_text())[index]["pid"], signal.SIGKILL)

    def test_the_example_in_the_manual_prints_what_it_says(self):
        manual = (ROOT / "docs/clients.md").read_text(encoding="utf-8")
        code, printed = re.search(r"```python\n(.*?)```\s+```text\n(.*?)```", manual, re.S).groups()
        environment = {**os.environ, "QUARRY_PROFILE": self.profile}
        output = subprocess.check_output(
            [sys.executable, "-c", code], cwd=ROOT, env=environment, text=True, timeout=PATIENCE_S
        )
        self.assertEqual(output, printed)

    def test_more_jobs_than_watchers_all_complete(self):
        jobs = [self.client.submit(FIB, n % 3) for n in range(40)]
        self.assertEqual(set(futures.as_completed(jobs, PATIENCE_S)), set(jobs))
        self.assertEqual([job.result() for job in jobs], [min(1, n % 3) for n in range(40)])

    def test_a_failure_is_raised_with_its_path(self):
        with self.assertRaisesRegex(quarry.JobFailed, "ArrayIndexOutOfBounds") as raised:
            self.client.submit(JOBS / "Descent.java", 3).result(PATIENCE_S)
        self.assertIn("Descent[depth=0]", raised.exception.path)

    def test_cancelling_wakes_waiters_and_other_handles(self):
        job = self.client.submit(*ENDLESS, name="a/b c+d?")
        other = self.client.job("a/b c+d?")
        called = threading.Event()
        job.add_done_callback(lambda _: called.set())
        with self.assertRaises(futures.TimeoutError):
            job.result(0)
        self.assertEqual(job.status()["state"], "running")
        self.assertTrue(job.cancel())
        self.assertEqual(futures.wait([job, other], PATIENCE_S).done, {job, other})
        self.assertTrue(other.cancelled() and called.wait(PATIENCE_S))
        self.assertRaises(futures.CancelledError, job.result)

    def test_a_finished_job_cannot_be_cancelled_and_the_command_sees_it(self):
        job = self.client.submit(FIB, 10, name="ten")
        self.assertEqual(job.result(PATIENCE_S), 55)
        self.assertFalse(job.cancel())
        self.assertIn(job.id, [listed["id"] for listed in self.client.jobs()])
        self.assertEqual(command("result", "ten", "--profile", self.profile)["value"], 55)

    def test_files_as_windows_saves_them_and_inputs_of_both_kinds(self):
        folder = self.scratch / "my job"
        folder.mkdir()
        source = (JOBS / "Echo.java").read_text().replace("\n", "\r\n")
        (folder / "Echo.java").write_bytes(source.encode("utf-16"))
        (folder / "._Echo.java").write_bytes(b"\xff")
        data = self.scratch / "a b.txt"
        data.write_bytes("café".encode())
        for inputs in ([data], data, {"a b.txt": data.read_bytes()}):
            job = self.client.submit(folder, "a b.txt", 2, inputs=inputs)
            self.assertEqual(job.result(PATIENCE_S), "fé")

    def test_arguments_and_huge_integers_keep_their_values(self):
        source = self.scratch / "Big.java"
        source.write_text("""
            import java.math.BigInteger;
            import java.util.List;
            import quarry.api.*;
            public record Big(int[] digits, boolean flag, double x) implements Task<List<Object>> {
              public Step<List<Object>> run() {
                return Step.done(List.of(BigInteger.TEN.pow(digits[1]), flag, x));
              }
            }""")
        value = self.client.submit(source, [1, 5000], True, 1e-9).result(PATIENCE_S)
        self.assertTrue(value == [10**5000, True, 1e-9])

    def test_refusals_name_their_cause(self):
        self.assertRaisesRegex(quarry.Refused, "parameter n", self.client.submit, FIB, "ten")
        self.assertRaisesRegex(quarry.Refused, "not a job", self.client.submit, ROOT / "pom.xml")
        for items in (["Smith, J."], [[1], [2]], [" a"]):
            self.assertRaisesRegex(quarry.Refused, "item of a list", self.client.submit, FIB, items)
        self.assertRaises(FileNotFoundError, self.client.submit, "Missing.java")
        self.assertRaises(quarry.NotFound, self.client.job, "no such name")

    def test_peers_and_pause(self):
        self.assertEqual([peer["owner"] for peer in self.client.peers("campus-1")], ["owner-1"])
        self.client.pause(60)
        self.assertTrue((self.grid / "peer-0/paused").exists())
        self.client.resume()
        self.assertFalse((self.grid / "peer-0/paused").exists())

    def test_y_a_key_and_a_handle_outlast_a_crash_of_the_peer(self):
        job = self.client.submit(*ENDLESS, key="one job é")
        self.kill(0)
        with self.assertRaises(quarry.NoAnswer) as raised:
            quarry.Client(self.profile, patience=0).submit(*ENDLESS, key="one job é")
        command("grid", "start", "--dir", self.grid, "--peer", 0)
        again = quarry.Client(self.profile, patience=PATIENCE_S).submit(
            *ENDLESS, key=raised.exception.key
        )
        self.assertEqual(again.id, job.id)
        self.assertTrue(again.cancel())
        self.assertRaises(futures.CancelledError, job.result, PATIENCE_S)

    def test_z_a_grid_that_has_lost_its_peers_is_busy(self):
        self.kill(1)
        self.kill(2)
        with self.assertRaises(quarry.Busy) as raised:
            self.client.submit(FIB, 1)
        self.assertGreater(raised.exception.retry_after, 0)
