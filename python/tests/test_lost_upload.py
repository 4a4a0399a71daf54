import time
import unittest
from unittest import mock

from quarry import Busy, NoAnswer, Refused, _inputs
from quarry._peer import Peer, UploadLost


def submit(put, post):
    """To a peer that gives those replies to each part of an upload, and to the job."""
    replies = {"PUT": mock.Mock(side_effect=put), "POST": mock.Mock(side_effect=post)}
    peer = mock.Mock()
    peer.call = lambda method, *_: replies[method]() if method in replies else {"size": 0}
    peer.call_once.return_value = {"placed": 0}
    return _inputs.submit(peer, lambda _: b"", {"d": bytes(2 << 20)}, "key", lambda *_: None)


class LostUploadTest(unittest.TestCase):
    def test_the_same_inputs_are_sent_again_with_the_same_key(self):
        lost = UploadLost("the upload 732c has 0 bytes, too few for data.bin")
        with mock.patch.object(_inputs, "_submit_once", side_effect=[lost, "id"]) as once:
            self.assertEqual(_inputs.submit(None, None, iter(["data.bin"]), "key", None), "id")
        self.assertEqual(once.mock_calls, [mock.call(None, None, ["data.bin"], "key", None)] * 2)

    def test_any_other_refusal_stands(self):
        tries = mock.patch.object(_inputs, "_submit_once", side_effect=[Refused("no"), "id"])
        with tries, self.assertRaises(Refused):
            _inputs.submit(None, None, (), "key", None)

    def test_a_try_waits_while_others_send_the_same_upload(self):
        self.assertEqual(submit([Busy("changing", 1)] * 2 + [{}], [{"id": "saved"}]), "saved")

    def test_the_patience_counts_from_the_last_sign_of_life(self):
        def post(*_):
            time.sleep(1.7)
            raise NoAnswer("frozen")

        def polls():
            yield {"placed": 0.5}
            while True:
                yield NoAnswer("frozen")

        for patience_s, posts in (1, 1), (9, 2):
            peer = mock.Mock(bears=Peer(None, patience_s).bears)
            peer.call.side_effect, peer.call_once.side_effect = post, polls()
            with self.assertRaises(NoAnswer):
                _inputs._save(peer, "upload", b"", "key", 100, lambda *_: None)
            self.assertEqual(peer.call.call_count, posts)
        self.assertGreater(peer.call.call_args.args[-1], 1)

    def test_a_full_drive_is_busy_only_if_the_key_has_no_job(self):
        full = Busy("no room", 60)
        self.assertEqual(submit(full, [{"id": "saved"}]), "saved")
        self.assertRaises(NoAnswer, submit, full, UploadLost("lost", is_signed=True))
        self.assertRaises(Busy, submit, full, UploadLost("lost"))
