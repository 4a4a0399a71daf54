import unittest
from unittest import mock

from quarry import Refused, _inputs


class LostUploadTest(unittest.TestCase):
    def test_the_same_inputs_are_sent_again_with_the_same_key(self):
        lost = Refused("the upload 732c has 0 bytes, too few for data.bin")
        with mock.patch.object(_inputs, "_submit_once", side_effect=[lost, "id"]) as once:
            self.assertEqual(_inputs.submit(None, None, iter(["data.bin"]), "key", None), "id")
        self.assertEqual(once.mock_calls, [mock.call(None, None, ["data.bin"], "key", None)] * 2)

    def test_any_other_refusal_stands(self):
        tries = mock.patch.object(_inputs, "_submit_once", side_effect=[Refused("no"), "id"])
        with tries, self.assertRaises(Refused):
            _inputs.submit(None, None, (), "key", None)
