"""The highest position that any response has shown, which is the minimum for a read at latest."""

import json
import threading

from .model import JSON


class PositionTracker:
    def __init__(self) -> None:
        self.seen_position = 0
        self.lock = threading.Lock()
        self._decoder = json.JSONDecoder(object_hook=self._observe_object)

    def observe_position(self, position: int) -> None:
        with self.lock:
            self.seen_position = max(self.seen_position, position)

    def _observe_object(self, fields: JSON) -> JSON:
        """Only in a file's entry, which has a sha256, is a version a position."""
        position = fields.get("position") or fields.get("progress") or "sha256" in fields and fields.get("version")
        if isinstance(position, int) and position > self.seen_position:
            self.observe_position(position)
        return fields

    def parse_json(self, body: bytes) -> JSON:
        """Record the positions at every depth. All JSON from a gateway is parsed here."""
        fields: JSON = self._decoder.decode(body.decode())
        return fields
