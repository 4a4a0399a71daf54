"""Python's and NumPy's values reach a job as what they are, or are refused."""

import array
import itertools
import math
import unicodedata

import numpy as np
from grid_case import GridCase, value_of

import quarry

NUMBERS = ["?", "i1", "u1"] + [
    order + kind + size for order in "<>" for kind in "iuf" for size in "248"
]
READ = """switch (reader) {
  case "doubles" -> Inputs.doubles(name);
  case "floats" -> Inputs.floats(name);
  case "longs" -> Inputs.longs(name);
  case "ints" -> Inputs.ints(name);
  case "shape" -> Inputs.shape(name);
  case "range" -> Inputs.doubles(name, 5, 7);
  default -> Inputs.bytes(name).getDouble();
}"""


class ValuesTest(GridCase):
    def job(self, components, value):
        source = self.scratch / "J.java"
        source.write_text(f"""import java.util.*; import quarry.api.*;
            public record J({components}) implements Task<Object> {{
              public Step<Object> run() {{ return Step.done({value}); }}
            }}""")
        return source

    def read(self, inputs, rows):
        job = self.job("String name, String reader", READ)
        return list(self.client.map(job, rows, inputs=inputs, return_exceptions=True))

    def saved(self, name, values):
        path = self.scratch / name
        with path.open("wb") as file:
            np.save(file, values)
        return path

    def test_nothing_but_text_becomes_a_string(self):
        job = self.job("String text", "text")
        for value in math.nan, np.float64("nan"), 7, True, ["a", "b"], [1, 2], [], np.arange(2):
            with self.subTest(value):
                with self.assertRaisesRegex(quarry.Refused, "text must be text"):
                    self.client.submit(job, value)
                with self.assertRaisesRegex(quarry.Refused, "row 1: .*text must be text"):
                    self.client.map(job, [{"text": "a"}, {"text": value}])
        self.assertEqual(value_of(self.client.submit(job, np.str_("nan"))), "nan")

    def test_a_list_and_its_items_keep_their_kind(self):
        job = self.job("int n, List<String> texts", "texts")
        self.assertRaises(TypeError, self.client.submit, job, 1, ["a", math.nan])
        for args in (1, [1, 2]), (1, "a,b"), (1, 2), ([1], ["a"]):
            with self.subTest(args):
                self.assertRaises(quarry.Refused, self.client.submit, job, *args)
        with self.assertRaisesRegex(quarry.Refused, "a list of texts"):
            self.client.map(job, [{"n": 1}], 2.5)
        self.assertEqual(value_of(self.client.submit(job, "1", [])), [])

    def test_map_pairs_several_iterables(self):
        job = self.job("int n, String a, double x", "n + a + x")
        names = np.array(["a", "b"])
        self.assertEqual(list(self.client.map(job, range(2), names, 0.5)), ["0a0.5", "1b0.5"])
        swept = self.client.map(job, itertools.count(), "-", (x / 2 for x in (1, 3)))
        self.assertEqual(list(swept), ["0-0.5", "1-1.5"])
        with self.assertRaisesRegex(ValueError, r"lengths are \[3, 2\]"):
            self.client.map(job, [1, 2, 3], names, 0.5)
        self.assertRaises(TypeError, self.client.map, job, [1, 2], {"a", "b"}, 0.5)

    def test_a_list_for_all_rows_is_never_dealt_out_among_them(self):
        job = self.job("int n, int[] all", "n + all.length")
        self.assertRaisesRegex(quarry.Refused, "a list", self.client.map, job, [1, 2], [8, 9])
        self.assertEqual(list(self.client.map(job, [1, 2], shared=[[8, 9]])), [3, 4])

    def test_each_reader_agrees_with_numpy_on_every_type_and_layout(self):
        arrays = {}
        for dtype in NUMBERS:
            cube = (np.arange(24) * 5 - (60 if dtype[-2:-1] in "if" else 0)).astype(dtype)
            cube = cube.reshape(2, 3, 4)
            layouts = [cube, np.asfortranarray(cube), cube[:, ::-1, ::2], cube.transpose(1, 2, 0)]
            arrays |= {f"{dtype} {i}": layout for i, layout in enumerate(layouts)}
        files = {
            f"{name} file": self.saved(str(i), a) for i, (name, a) in enumerate(arrays.items())
        }
        readers = ["doubles", "floats", "longs", "ints", "shape", "range"]
        rows = list(itertools.product([*arrays, *files], readers))
        for (name, reader), got in zip(rows, self.read(arrays | files, rows), strict=True):
            values = arrays[name.removesuffix(" file")]
            flat = values.ravel().tolist()
            expected = {"shape": list(values.shape), "range": flat[5:12]}.get(reader, flat)
            self.assertEqual(got, expected, (name, reader))

    def test_large_small_and_bare_arrays(self):
        large = np.random.default_rng(1).normal(size=300_000)
        large.tofile(self.scratch / "bare")
        with (self.scratch / "v2").open("wb") as file:
            np.lib.format.write_array(file, large[:20], version=(2, 0))
        inputs = {"large": large, "bare": self.scratch / "bare", "v2": self.scratch / "v2"}
        inputs |= {"bytes": large[:12].tobytes(), "array": array.array("d", large[:12])}
        rows = [(name, "range") for name in inputs]
        inputs |= {"one": np.array(2.5), "none": np.zeros((0, 3)), "odd": np.float32([np.inf, 0.1])}
        rows += [("one", "doubles"), ("none", "ints"), ("odd", "doubles")]
        self.assertEqual(
            self.read(inputs, rows),
            [large[5:12].tolist()] * 5 + [[2.5], [], inputs["odd"].tolist()],
        )

    def test_the_bytes_of_an_array_have_its_byte_order(self):
        inputs = {"little": np.array([1.5], "<f8"), "big": np.array([1.5], ">f8")}
        inputs["java"] = inputs["big"].tobytes()
        self.assertEqual(self.read(inputs, [(name, "bytes") for name in inputs]), [1.5] * 3)

    def test_an_element_that_would_change_fails_the_task(self):
        np.savez(self.scratch / "a.npz", np.zeros(8))
        whole = self.saved("cut", np.zeros(9))
        cases = {
            ("tenth", "floats"): (np.array([1, 0.1]), "element 1"),
            ("half", "longs"): (np.array([0.5]), "element 0"),
            ("nan", "ints"): (np.array([np.nan]), "element 0"),
            ("wide", "ints"): (np.array([2**31]), "element 0"),
            ("odd", "doubles"): (np.array([2**53 + 1]), "element 0"),
            ("most", "doubles"): (np.array([2**63 - 1]), "element 0"),
            ("unsigned", "longs"): (np.array([2**63], "u8"), "element 0"),
            ("short", "range"): (np.zeros(11), "has 11 elements"),
            ("cut", "doubles"): (whole.read_bytes()[:-8], "not a whole .npy"),
            ("objects", "doubles"): (self.saved("o", np.array([1.0], object)), "dtype"),
            ("records", "doubles"): (self.saved("r", np.zeros(1, "f8,f8")), "array of numbers"),
            ("a.npz", "doubles"): (self.scratch / "a.npz", "numpy.save"),
            ("a.csv", "doubles"): (b"1.5,2.5\n", "Inputs.lines"),
            ("seven", "doubles"): (b"1234567", "no whole number"),
            ("bare", "shape"): (b"12345678", "no shape"),
        }
        inputs = {name: content for (name, _), (content, _) in cases.items()}
        for (row, (_, why)), got in zip(
            cases.items(), self.read(inputs, cases.keys()), strict=True
        ):
            self.assertIsInstance(got, quarry.JobFailed, row)
            self.assertIn(why, str(got), row)

    def test_an_input_that_is_no_array_of_numbers_is_refused(self):
        job = self.job("", "0")
        for content in (
            np.array([["a", 1.0], ["b", 2.0]], dtype=object)[:, 1],
            np.zeros(2, [("x", "f8"), ("o", "O")]),
            np.array(["a"]),
            np.array([1j]),
            np.array(["2020-01-01"], "M8[D]"),
            np.datetime64("2020-01-01"),
            np.ma.masked_less(np.arange(3.0), 1),
            [1.0],
            "data.csv",
        ):
            with self.subTest(content), self.assertRaisesRegex(TypeError, "the input x "):
                self.client.submit(job, inputs={"x": content})

    def test_a_module_gets_no_big_endian_array(self):
        module = self.scratch / "job.wasm"
        module.write_bytes(b"")
        with self.assertRaisesRegex(quarry.Refused, "big-endian"):
            self.client.submit(module, inputs={"x": np.zeros(1, ">f8")})

    def test_a_folders_hidden_files_are_left_out_and_its_accents_composed(self):
        data = self.scratch / ".data"
        for name in unicodedata.normalize("NFD", "é/a"), ".env", "é/.git/HEAD", "Thumbs.db":
            (data / name).parent.mkdir(parents=True, exist_ok=True)
            (data / name).touch()
        with self.assertLogs("quarry") as said:
            job = self.client.submit(self.job("", "Inputs.names()"), inputs=data)
        self.assertEqual(value_of(job), ["é/a"])
        self.assertIn(".env, Thumbs.db, é/.git", said.output[0])
