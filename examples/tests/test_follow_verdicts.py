"""Tests of follow_verdicts.py, with a mock of the gateway."""

import io
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from follow_verdicts import follow_verdicts

CONFIG = """
url = "https://gateway.invalid"
token_file = "token"
ca_certificate_file = "ca.pem"
"""


class FollowVerdictsTest(unittest.TestCase):
    def test_end_of_the_stream_is_an_error_with_the_cursor(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "client.toml").write_text(CONFIG, "utf-8-sig")
        (directory / "token").write_text("token")
        response = io.BytesIO(b'{"cursor": 7}\n')
        self.enterContext(mock.patch("ssl.create_default_context"))
        self.enterContext(mock.patch("urllib.request.urlopen", return_value=response))
        with self.assertRaisesRegex(SystemExit, "resume at 7"):
            follow_verdicts(directory / "client.toml", 0)
