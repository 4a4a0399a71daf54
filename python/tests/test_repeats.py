import unittest
from pathlib import Path
from unittest.mock import patch

from quarry import Busy, NoAnswer
from quarry._peer import Peer


def busy_after(cause):
    silence = NoAnswer("no peer answers")
    silence.__cause__ = cause
    with patch.object(Peer, "call_once", side_effect=[silence, Busy("too few keepers", 5)]):
        Peer(Path("profile"), 10).call("POST", "jobs", b"{}", "key")


class RepeatsTest(unittest.TestCase):
    def test_a_try_that_broke_off_may_have_saved_the_job(self):
        with self.assertRaises(NoAnswer) as raised:
            busy_after(ConnectionResetError())
        self.assertEqual(raised.exception.key, "key")

    def test_a_try_that_reached_no_peer_has_saved_nothing(self):
        self.assertRaises(Busy, busy_after, ConnectionRefusedError())
