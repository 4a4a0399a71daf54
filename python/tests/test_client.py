"""The client against a grid of three peer processes. The tests that harm it sort last."""

import array
import asyncio
import enum
import math
import multiprocessing
import os
import random
import re
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tracemalloc
import weakref
import zipfile
from collections import namedtuple
from concurrent import futures
from decimal import Decimal
from json import loads
from pathlib import Path
from unittest import mock

from grid_case import PATIENCE_S, ROOT, GridCase, command, value_of

import quarry
from quarry import _connection

FIB = ROOT / "examples/Fib.java"
LOGISTIC = ROOT / "examples/Logistic.java"
JOBS = ROOT / "cli/src/test/resources/jobs"
ENDLESS = (ROOT / "examples/Tree.java", "binary", 1_000_000, 100.0)


class ClientTest(GridCase):
    def kill(self, index, how=signal.SIGKILL):
        pid = loads((self.grid / "peers.json").read_text())[index]["pid"]
        os.kill(pid, how)
        # A process stops only when one of its threads has had a core to take the signal on.
        state = ["ps", "-o", "stat=", "-p", str(pid)]
        while how == signal.SIGSTOP and b"T" not in subprocess.check_output(state):
            time.sleep(0.01)

    def test_an_arguments_type_picks_the_constructor(self):
        source = self.scratch / "Picks.java"
        source.write_text("""import quarry.api.*;
            public record Picks(String how, int unused) implements Task<String> {
              public Picks(long x) { this("long", 0); }
              public Picks(double x) { this("double", 0); }
              public Picks(long[] x) { this("list", 0); }
              public Picks(String x) { this("text", 0); }
              public Step<String> run() { return Step.done(how); }
            }""")
        cases = {"long": 7, "double": 1e16, "list": [7], "text": "007"}
        for how, value in cases.items():
            self.assertEqual(value_of(self.client.submit(source, value)), how)
        rows = [(value,) for value in cases.values()]
        self.assertEqual(list(self.client.map(source, rows)), list(cases))

    def test_a_type_comes_before_the_records_own_constructor(self):
        source = self.scratch / "Own.java"
        source.write_text("""import quarry.api.*;
            public record Own(String how) implements Task<String> {
              public Own(double x) { this("double"); }
              public Own(java.math.BigDecimal x) { this("decimal"); }
              public Own(int[] x) { this("numbers"); }
              public Own(String[] x) { this("texts"); }
              public Step<String> run() { return Step.done(how); }
            }""")
        cases = {"007": "007", "double": 7, "decimal": Decimal(7), "numbers": [7], "texts": ["7"]}
        rows = [(value,) for value in cases.values()]
        self.assertEqual(list(self.client.map(source, rows)), list(cases))

    def test_a_tuples_fields_need_not_be_the_components_but_may_not_belie_them(self):
        def swept(fields):
            return list(self.client.map(LOGISTIC, [namedtuple("Row", fields)(2, 99)]))

        self.assertEqual(swept("first second"), [0.5])
        self.assertRaisesRegex(quarry.Refused, "no column", swept, "first rate")

    def test_no_field_of_a_named_tuple_is_dropped(self):
        source = self.scratch / "Steps.java"
        source.write_text("""import quarry.api.*;
            public record Steps(double low, double step) implements Task<Double> {
              public Steps(double low, double high, int n) { this(low, (high - low) / n); }
              public Step<Double> run() { return Step.done(step); }
            }""")
        rows = [namedtuple("Row", "low high")(1, 6)]
        self.assertEqual(list(self.client.map(source, rows, 10)), [0.5])
        swapped = [namedtuple("Row", "top n")(6, 1)]
        with self.assertRaisesRegex(quarry.Refused, "field n would go to Steps's parameter high"):
            self.client.map(source, swapped, 10)

    def test_any_text_and_number_come_back_as_they_went(self):
        source = self.scratch / "Same.java"
        source.write_text("""import java.math.*; import java.util.*; import quarry.api.*;
            public record Same(String a, long b, double c, BigInteger d, BigDecimal e)
                implements Task<Object> {
              public Step<Object> run() { return Step.done(List.of(a, b, c, d, e)); }
            }""")
        draw = random.Random(1)
        rows = [
            [
                "".join(draw.choices('a7e-.,; \t\n\0\x7f"\\é\u2028😀', k=draw.randrange(6))),
                *struct.unpack("qd", draw.randbytes(16)),
                draw.getrandbits(300) - 2**299,
                Decimal(f"{draw.getrandbits(150)}e{draw.randrange(-500, 500)}"),
            ]
            for _ in range(1000)
        ]
        for row, value in zip(rows, self.client.map(source, rows), strict=True):
            self.assertEqual(repr(value), repr(row))

    def test_the_examples_in_the_manual_print_what_they_say(self):
        for page in ("clients.md", "sweeps.md"):
            manual = (ROOT / "docs" / page).read_text(encoding="utf-8")
            example = re.search(r"```python\n(.*?)```\s+```text\n(.*?)```", manual, re.S)
            output = subprocess.check_output(
                [sys.executable, "-c", example[1]],
                cwd=ROOT,
                env={**os.environ, "QUARRY_PROFILE": self.profile},
                text=True,
                timeout=PATIENCE_S,
            )
            self.assertEqual(output, example[2])

    def test_map_gives_every_row_once_across_pages(self):
        sweep = self.client.map(FIB, ({"n": n % 2} for n in range(700)))
        with mock.patch("quarry.sweep._PAGE_ROWS", 300):
            self.assertEqual(list(sweep), [0, 1] * 350)
            self.assertEqual(sorted(sweep.as_completed()), list(enumerate([0, 1] * 350)))
        self.assertEqual(list(self.client.map(FIB, [])), [])

    def test_map_holds_one_large_value_at_a_time(self):
        source = self.scratch / "Wide.java"
        source.write_text("""import quarry.api.*;
            public record Wide(int n) implements Task<String> {
              public Step<String> run() { return Step.done("é\\"]".repeat(100_000 + n)); }
            }""")
        sweep = self.client.map(source, range(100))
        self.client.job(sweep.id).result(PATIENCE_S)
        tracemalloc.start()
        self.addCleanup(tracemalloc.stop)
        for n, value in enumerate(sweep):
            self.assertTrue(value == 'é"]' * (100_000 + n))
        self.assertEqual(n, 99)
        self.assertLess(tracemalloc.get_traced_memory()[1], 16 << 20)

    def test_the_deepest_value_is_read_once_the_peer_has_compiled_its_reader(self):
        source = self.scratch / "Deep.java"
        source.write_text("""import quarry.api.*; import java.util.*;
            public record Deep(int n) implements Task<Object> {
              public Step<Object> run() {
                Object value = 1;
                for (int i = 0; i < n; i++) value = new ArrayList<>(List.of(value));
                return Step.done(value);
              }
            }""")
        saved = self.client.submit(source, 398).id
        for _ in range(20):
            self.assertEqual(str(value_of(self.client.job(saved))), "[" * 398 + "1" + "]" * 398)

    def test_map_names_a_bad_row_and_raises_a_failed_one(self):
        with self.assertRaisesRegex(quarry.Refused, "row 1: Logistic's parameter rate"):
            self.client.map(LOGISTIC, [(2, 9), ("x", 9)])
        values = iter(self.client.map(LOGISTIC, [2, 5], 99))
        self.assertEqual(next(values), 0.5)
        with self.assertRaisesRegex(quarry.JobFailed, "diverged"):
            next(values)

    def test_map_gives_rows_as_they_finish_until_it_is_cancelled(self):
        sweep = self.client.map(LOGISTIC, [(2, 10**15), (2, 10**8)])
        self.addCleanup(sweep.cancel)
        finished = sweep.as_completed()
        self.assertEqual(next(finished), (1, 0.5))
        self.assertTrue(sweep.cancel())
        with self.assertRaises(futures.CancelledError):
            next(finished)

    def test_a_failed_job_has_its_earlier_parts_however_large(self):
        job = self.client.submit(JOBS / "Points.java", 4, -1, 3, 1_000_000)
        self.assertIsInstance(job.exception(PATIENCE_S), quarry.JobFailed)
        self.assertTrue(job.partial() == {i: f"{i}{'x' * 1_000_000}" for i in range(3)})

    def test_a_cancellation_by_the_operator_says_so(self):
        peer = mock.Mock()
        reply = {"state": "cancelled", "stopped_by": "operator", "stop_reason": "too big"}
        peer.call_once.side_effect = lambda *_, **__: {**reply, "parts": []}
        said = r"was cancelled by the operator \(too big\)"
        with self.assertRaisesRegex(futures.CancelledError, said):
            quarry.Job(peer, "ab").result(PATIENCE_S)
        with self.assertRaisesRegex(futures.CancelledError, said):
            list(quarry.Sweep(peer, "ab", 1, True, False))

    def test_a_result_that_rests_on_convicted_members_is_raised_unless_accepted(self):
        peer = mock.Mock()
        parts = [{"index": 0, "value": {"value": 7, "error": None}}]
        reply = {"state": "done", "value": 7, "parts": parts, "convicted": ["eve"]}
        peer.call_once.return_value = peer.call.return_value = reply
        job = quarry.Job(peer, "ab")
        self.assertEqual(job.exception(PATIENCE_S).members, ["eve"])
        self.assertRaises(quarry.Convicted, job.partial)
        self.assertRaises(quarry.Convicted, list, quarry.Sweep(peer, "ab", 1, True, False))
        with self.assertWarnsRegex(RuntimeWarning, "eve alone"):
            self.assertEqual(value_of(quarry.Job(peer, "ab", accept_convicted=True)), 7)

    def test_an_outcome_that_is_not_final_is_raised_and_never_returned(self):
        def running(outcome):
            peer = mock.Mock()
            peer.call_once.return_value = {"state": "running", "not_final": outcome}
            peer.call.return_value = {"state": "cancelled"}
            return quarry.Job(peer, "ab")

        job = running({"value": 7})
        with self.assertRaisesRegex(quarry.NotFinal, "value 7 is not final") as raised:
            value_of(job)
        self.assertEqual((raised.exception.value, raised.exception.failure), (7, None))
        self.assertTrue(job.cancel())
        error = running({"error": "Oops", "path": ["Root"]}).exception(PATIENCE_S)
        self.assertIsInstance(error, quarry.NotFinal)
        self.assertEqual(error.failure.path, ["Root"])

    def test_a_final_handle_asks_for_the_end_alone(self):
        peer = mock.Mock()
        peer.call_once.return_value = {"state": "done", "value": 7}
        self.assertEqual(value_of(quarry.Job(peer, "ab", final=True)), 7)
        self.assertIn("&not_final=false", peer.call_once.call_args.args[1])

    def test_a_dropped_handle_is_watched_only_if_it_has_a_callback(self):
        ended, called = threading.Event(), threading.Event()

        def call_once(*_):
            time.sleep(0.01)
            return {"state": "done" if ended.is_set() else "running", "value": 7}

        self.addCleanup(ended.set)
        peer = mock.Mock(call_once=call_once)
        quarry.Job(peer, "kept").add_done_callback(lambda _: called.set())
        dropped = [weakref.ref(quarry.Job(peer, "dropped")) for _ in range(100)]
        deadline = time.monotonic() + 30
        while any(handle() for handle in dropped) and time.monotonic() < deadline:
            time.sleep(0.01)
        self.assertEqual([handle for handle in dropped if handle()], [])
        ended.set()
        self.assertTrue(called.wait(PATIENCE_S))

    def test_a_job_in_c_is_sent_as_its_module(self):
        source, module = ROOT / "examples/c/queens.c", self.scratch / "queens.wasm"
        with self.assertRaisesRegex(quarry.Refused, "quarry build"):
            self.client.submit(source, 8)
        build = [ROOT / "quarry", "build", source, "--output", module]
        if "needs clang" in subprocess.run(build, capture_output=True, text=True).stderr:
            self.skipTest("clang is missing")
        self.assertEqual(value_of(self.client.submit(module, 8)), 92)
        with self.assertRaisesRegex(quarry.Refused, "no such global"):
            self.client.submit(module, 8, per_task="Board")

    def test_a_class_can_be_marked_per_task(self):
        tickets = JOBS / "Tickets.java"
        for marks in ("Tickets.Counter", ["Tickets$Counter", "Tickets"]):
            self.assertEqual(value_of(self.client.submit(tickets, 1, per_task=marks)), 2)
        with self.assertRaisesRegex(quarry.JobFailed, "Tickets.java:10"):
            value_of(self.client.submit(tickets, 1))
        with self.assertRaisesRegex(quarry.Refused, "did you mean Tickets.Counter"):
            self.client.submit(tickets, 1, per_task=["Counter"])
        with self.assertRaisesRegex(quarry.Refused, "per_task must be a string"):
            self.client.submit(tickets, 1, per_task=[7])

    def test_more_jobs_than_watchers_all_complete(self):
        jobs = [self.client.submit(FIB, n % 3) for n in range(40)]
        self.assertEqual(set(futures.as_completed(jobs, PATIENCE_S)), set(jobs))
        self.assertEqual([job.result() for job in jobs], [min(1, n % 3) for n in range(40)])

    def test_more_callbacks_than_watchers_may_each_wait_for_a_job(self):
        first, second = self.client.submit(*ENDLESS), self.client.submit(*ENDLESS)
        self.addCleanup(second.cancel)
        begun, ended = threading.Semaphore(0), threading.Semaphore(0)

        def callback(_):
            later = self.client.job(second.id)
            begun.release()
            futures.wait([later], PATIENCE_S)
            if later.done():
                ended.release()

        for _ in range(40):
            self.client.job(first.id).add_done_callback(callback)
        first.cancel()
        self.assertTrue(all(begun.acquire(timeout=PATIENCE_S) for _ in range(40)))
        second.cancel()
        self.assertTrue(all(ended.acquire(timeout=PATIENCE_S) for _ in range(40)))

    def test_a_program_does_not_end_in_the_middle_of_a_callback(self):
        code = """if True:
            import sys, threading, time, quarry
            def save(job):
                threading.main_thread().join()
                time.sleep(0.2)
                print("saved")
            grid = quarry.Client(sys.argv[1])
            job = grid.submit(sys.argv[2], "binary", 1_000_000, 100.0)
            job.add_done_callback(save)
            grid._peer.call("POST", f"jobs/{job.id}/cancel")
            while not job.done():
                time.sleep(0.01)"""
        words = [sys.executable, "-c", code, self.profile, ENDLESS[0]]
        self.assertEqual(subprocess.check_output(words, text=True, timeout=PATIENCE_S), "saved\n")

    def test_a_folders_name_picks_the_root_as_it_does_for_the_command(self):
        folder = self.scratch / "Solver"
        folder.mkdir()
        for name in ("Job", "Solver"):
            (folder / f"{name}.java").write_text(f"""
                import quarry.api.*;
                public record {name}() implements Task<String> {{
                  public Step<String> run() {{ return Step.done("{name}"); }}
                }}""")
        self.assertEqual(command("run", folder)["value"], "Solver")
        self.assertEqual(value_of(self.client.submit(folder)), "Solver")

    def test_a_cancelled_job_keeps_its_profile_and_resumes(self):
        first = self.client.submit(*ENDLESS, priority=2, memory="256m")
        while first.profile()["work_s"] < 1:
            self.assertFalse(first.done())
        first.cancel()
        self.assertGreater(first.profile()["work_s"], 0)
        second = self.client.submit(resume=first, priority=-1)
        self.addCleanup(second.cancel)
        settings = [second.status()[key] for key in ("resumes", "priority", "memory_mib")]
        self.assertEqual(settings, [first.id, -1, 256])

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

    def test_a_large_folder_is_streamed_and_a_result_is_the_next_jobs_input(self):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        folder = Path(scratch.name)
        (folder / "data" / "sub").mkdir(parents=True)
        (folder / "data" / "big").write_bytes(os.urandom(20 << 20) + b"end")
        for i in range(1500):
            (folder / "data" / "sub" / str(i)).write_text(f"{i},")
        head = "import quarry.api.*; public record J() implements Task<String> {"
        source = folder / "J.java"
        source.write_text(
            head + " public Step<String> run() { return Step.done("
            '(char) Inputs.bytes("big", 20 << 20, 3).get(2) + String.join("",'
            ' Inputs.names("sub/").stream().map(Inputs::text).toList()).repeat(100)); } }'
        )
        shown = []
        first = self.client.submit(
            source, inputs=folder / "data", progress=lambda *state: shown.append(state)
        )
        text = "d" + "".join(f"{name}," for name in sorted(map(str, range(1500)))) * 100
        self.assertEqual(first.result(), text)
        self.assertEqual({activity for activity, _, _ in shown}, {"Reading", "Sending"})
        source.write_text(
            head + ' public Step<String> run() { return Step.done("!" + Inputs.result("r")); } }'
        )
        self.assertEqual(self.client.submit(source, inputs={"r": first}).result(), "!" + text)

    def test_a_key_gives_the_same_stage_before_and_after_its_input_has_ended(self):
        source = self.scratch / "Next.java"
        source.write_text("""import quarry.api.*;
            public record Next() implements Task<Object> {
              public Step<Object> run() { return Step.done(Inputs.result("r")); }
            }""")
        endless = self.client.submit(*ENDLESS)
        self.addCleanup(endless.cancel)
        inputs = {"r": endless, "uploaded": os.urandom(4 << 20)}
        waiting = self.client.submit(source, inputs=inputs, key="stage")
        endless.cancel()
        self.assertIn("cancelled", str(waiting.exception(PATIENCE_S)))
        self.assertEqual(self.client.submit(source, inputs=inputs, key="stage").id, waiting.id)

    def test_files_as_windows_saves_them_and_inputs_of_both_kinds(self):
        folder = self.scratch / "my job"
        folder.mkdir()
        source = (JOBS / "Echo.java").read_text().replace("\n", "\r\n")
        (folder / "Echo.java").write_bytes(source.encode("utf-16"))
        (folder / "._Echo.java").write_bytes(b"\xff")
        (folder / ".ipynb_checkpoints").mkdir()
        (folder / ".ipynb_checkpoints/Echo-checkpoint.java").write_text(source)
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

    def test_text_arrives_as_it_is_or_is_refused(self):
        source = self.scratch / "Echo.java"
        source.write_text("""
            import quarry.api.*;
            public record Echo(String text) implements Task<String> {
              public Step<String> run() { return Step.done(text); }
            }""")
        mode = enum.Enum("Mode", {"FAST": "quick"}, type=str)
        self.assertEqual(value_of(self.client.submit(source, mode.FAST)), "quick")
        self.assertRaises(TypeError, self.client.submit, source, b"ab")
        self.assertRaisesRegex(quarry.Refused, "surrogate", self.client.submit, source, "\udc80")

    def test_every_number_keeps_its_digits_and_its_type(self):
        source = self.scratch / "Numbers.java"
        source.write_text("""
            import java.math.*;
            import java.util.*;
            import quarry.api.*;
            public record Numbers(long n, BigInteger big, BigDecimal[] exact, double[] reals)
                implements Task<List<Object>> {
              public Step<List<Object>> run() {
                return Step.done(List.of(n, big, exact, reals, (float) n, 0.1f, "NaN"));
              }
            }""")
        exact = [
            Decimal(d) for d in ("3.14159265358979323846264338327950288", "1e400", "5", "2.50")
        ]
        reals = [2.0**60, 1e300, 5e-324, 0.1, 3.0, -0.0, math.nan, -math.inf]
        for repeats in (1, 1000):  # A large value is sent in another way.
            many = array.array("d", reals * repeats)
            job = self.client.submit(source, 2.0**60, 7**6000, exact, many)
            n, big, *rest = value_of(job)
            self.assertTrue((n, big) == (2**60, 7**6000))
            float_tenth = array.array("f", [0.1])[0]
            self.assertEqual(
                repr(rest), repr([exact, reals * repeats, 2.0**60, float_tenth, "NaN"])
            )
        words = [ROOT / "quarry", "result", job.id, "--profile", self.profile, "--json"]
        printed = loads(subprocess.check_output(words), parse_int=Decimal, parse_float=Decimal)
        self.assertTrue(printed["value"][:3] == [2**60, 7**6000, exact])
        with self.assertRaisesRegex(quarry.Refused, "1152921504606847000 or 1152921504606846976"):
            self.client.submit(source, str(2.0**60), 1, [], [])
        with self.assertRaisesRegex(quarry.Refused, "fits a double"):
            self.client.submit(source, 1, 1, [], [Decimal("1e-400")])

    def test_asyncio_may_stop_waiting_and_the_job_goes_on(self):
        job = self.client.submit(*ENDLESS)

        async def wait_briefly():
            await asyncio.wait_for(asyncio.wrap_future(job), 0.1)

        async def be_interrupted():
            asyncio.get_running_loop().call_later(0.1, signal.raise_signal, signal.SIGINT)
            await asyncio.wrap_future(job)

        async def cancel_it():
            asyncio.get_running_loop().call_soon(job.cancel)
            await asyncio.wrap_future(job)

        self.addCleanup(job.cancel)
        before = signal.signal(signal.SIGINT, signal.default_int_handler)
        self.addCleanup(signal.signal, signal.SIGINT, before)
        self.assertRaises(asyncio.TimeoutError, asyncio.run, wait_briefly())
        self.assertRaises(KeyboardInterrupt, asyncio.run, be_interrupted())
        self.assertEqual((job.status()["state"], job.done()), ("running", False))
        self.assertRaises(asyncio.CancelledError, asyncio.run, cancel_it())
        self.assertEqual(job.status()["state"], "cancelled")

    def test_handles_work_after_a_fork_and_callbacks_stay_with_the_parent(self):
        job = self.client.submit(*ENDLESS)
        calls = []
        job.add_done_callback(calls.append)
        fork = multiprocessing.get_context("fork")

        def child():
            self.assertEqual(value_of(self.client.submit(FIB, 10)), 55)
            self.client.job(job.id).cancel()
            self.assertEqual(futures.wait([job], PATIENCE_S).done, {job})
            self.assertEqual((job.cancelled(), calls), (True, []))

        process = fork.Process(target=child)
        process.start()
        process.join()
        self.assertEqual(process.exitcode, 0)
        self.assertRaises(futures.CancelledError, value_of, job)
        with fork.Pool(1) as pool:
            self.assertEqual(pool.map(value_of, [self.client.submit(FIB, 11)]), [89])

    def test_refusals_name_their_cause(self):
        self.assertRaisesRegex(quarry.Refused, "parameter n", self.client.submit, FIB, "ten")
        self.assertRaisesRegex(quarry.Refused, "not a job", self.client.submit, ROOT / "pom.xml")
        for items in (["Smith, J."], [[1], [2]], [" a"], [""]):
            self.assertRaisesRegex(quarry.Refused, "item of a list", self.client.submit, FIB, items)
        self.assertRaises(FileNotFoundError, self.client.submit, "Missing.java")
        self.assertRaises(quarry.NotFound, self.client.job, "no such name")

    def test_a_reference_that_is_too_long_is_refused(self):
        self.assertRaisesRegex(quarry.NotFound, "200 characters", self.client.job, "x" * 9000)
        self.assertRaisesRegex(quarry.Refused, "that long", self.client.job, "é" * 9000)

    def test_a_jar_may_name_a_library_in_a_folder_beside_its_own(self):
        project = self.scratch / "project"
        for folder in ("bin", "lib"):
            (project / folder).mkdir(parents=True)
        (project / "App.java").write_text("""
            import quarry.api.*;
            public record App() implements Task<Integer> {
              public Step<Integer> run() { return Step.done(Lib.seven()); }
            }
            class Lib { static int seven() { return 7; } }""")
        javac = (
            '. scripts/find-jdk; "$JAVA_HOME/bin/javac" -cp target/builds/current/quarry.jar "$0"'
        )
        subprocess.run(["bash", "-c", javac, project / "App.java"], cwd=ROOT, check=True)
        with zipfile.ZipFile(project / "lib/lib.jar", "w") as jar:
            jar.write(project / "Lib.class", "Lib.class")
        with zipfile.ZipFile(project / "bin/app.jar", "w") as jar:
            jar.writestr("META-INF/MANIFEST.MF", "Main-Class: App\nClass-Path: ../lib/lib.jar\n")
            jar.write(project / "App.class", "App.class")
        self.assertEqual(command("run", project / "bin/app.jar")["value"], 7)
        self.assertEqual(value_of(self.client.submit(project / "bin/app.jar")), 7)

    def test_a_peer_that_shows_life_is_waited_for_beyond_the_patience(self):
        job = self.client.submit(*ENDLESS)
        self.addCleanup(job.cancel)
        hasty = quarry.Client(self.profile, patience=0)
        # On a busy machine the sign of life itself may take more than its few seconds.
        with (
            mock.patch.object(_connection, "_SHORTEST_CHECK_S", 60),
            mock.patch.object(
                _connection, "_require_life", wraps=_connection._require_life
            ) as check,
        ):
            reply = hasty._peer.call("GET", f"jobs/{job.id}/result?wait=7")
        self.assertEqual(reply["state"], "running")
        check.assert_called()

    def test_x_a_frozen_peer_gives_no_answer_and_the_key_settles_it(self):
        hasty = quarry.Client(self.profile, patience=1)
        inputs = {"more than a socket holds": bytes(12 << 20)}
        with futures.ThreadPoolExecutor() as pool:
            self.kill(0, signal.SIGSTOP)
            try:
                calls = [
                    pool.submit(hasty.submit, FIB, 10),
                    pool.submit(hasty.submit, FIB, 10, inputs=inputs),
                    pool.submit(hasty.jobs),
                ]
                errors = [call.exception(60) for call in calls]
            finally:
                self.kill(0, signal.SIGCONT)
        self.assertEqual([type(error) for error in errors], [quarry.NoAnswer] * 3)
        patient = quarry.Client(self.profile, patience=PATIENCE_S)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                job = patient.submit(FIB, 10, key=errors[0].key)
                break
            except quarry.Busy:
                # The others may still take the peer for dead, whatever its own list says.
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)
        self.assertEqual(value_of(job), 55)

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
