import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock

from quarry import Job, _connection, _peer


class SlowPeer(BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.send_response_only(200)
        self.end_headers()

    def do_GET(self):
        time.sleep(1)
        self.do_HEAD()
        self.wfile.write(b'{"state": "done", "value": 7}')


class SlowValueTest(unittest.TestCase):
    @mock.patch.multiple(_connection, _LONGEST_SILENCE_S=0.5, _CHECK_AFTER_S=0.2)
    def test_a_live_peer_may_take_any_time_to_fetch_a_value(self):
        server = ThreadingHTTPServer(("127.0.0.1", 0), SlowPeer)
        self.addCleanup(server.server_close)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        with tempfile.TemporaryDirectory() as profile:
            Path(profile, "http-token").write_text("token")
            Path(profile, "http-url").write_text(f"http://127.0.0.1:{server.server_port}")
            self.assertEqual(Job(_peer.Peer(Path(profile), 1), "id").result(15), 7)
