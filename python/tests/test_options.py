"""An argument that is given but empty never selects the environment's value."""

import os
import unittest
from typing import Any
from unittest import mock

from cutlog import Client


class OptionsTest(unittest.TestCase):
    def test_empty_argument_is_refused(self) -> None:
        cases: list[tuple[str, Any]] = [
            ("servers", ""),
            ("servers", []),
            ("token", ""),
            ("token", "\r\n"),
            ("ca_file", ""),
        ]
        for name, value in cases:
            with self.subTest(name=name, value=value), self.assertRaisesRegex(ValueError, name):
                Client(**{name: value})

    def test_empty_variable_is_refused(self) -> None:
        with mock.patch.dict(os.environ, CUTLOG_SERVER="", CUTLOG_CA_FILE=""):
            self.assertRaisesRegex(ValueError, "CUTLOG_SERVER is empty", Client)
            self.assertRaisesRegex(ValueError, "CUTLOG_CA_FILE is empty", Client, "https://localhost")
