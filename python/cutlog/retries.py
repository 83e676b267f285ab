"""The spacing of the attempts of one edit."""

import time
from dataclasses import dataclass

from .errors import CutlogError
from .model import Receipt, parse_text_field
from .transport import Request, Transport

# A request keeps its rank when it is repeated, so a short poll only bounds the wait for a gateway that has stopped.
TURN_POLL_SECONDS = 1.0


@dataclass(frozen=True)
class Turn:
    """At position, changed_paths are the only files of the lost change whose base is not current."""

    position: int
    changed_paths: list[str]


class RetryPacer:
    """Create it before the first attempt, from which the client's timeout runs."""

    def __init__(self, transport: Transport, agent_route: str) -> None:
        self._transport = transport
        self._agent_route = agent_route
        self._first_position: int | None = None
        self._attempt_start = time.monotonic()
        self._deadline = self._attempt_start + transport.timeout

    def wait_for_turn(self, receipt: Receipt) -> Turn | None:
        """Wait until the agents that lost earlier on the same file have retried.

        Return None if the receipt has no version mismatch, or if the timeout ends first.
        """
        if not any(conflict.reason == "version_mismatch" for conflict in receipt.conflicts):
            return None
        self._first_position = self._first_position or receipt.position
        duration = f"{time.monotonic() - self._attempt_start:.3f}s"
        route = f"{self._agent_route}/changes/{receipt.sequence}/turn"
        query: dict[str, str | int | None] = {"first_position": self._first_position, "attempt_duration": duration}
        while time.monotonic() < self._deadline:
            request = Request("POST", route, query, poll_seconds=TURN_POLL_SECONDS)
            try:
                fields = self._transport.fetch_json(request, self._deadline)
            except CutlogError as error:
                if error.code == "unavailable":  # only at the deadline
                    return None
                if error.code == "sequence_expired":  # the attempt is too old to have a turn
                    return Turn(receipt.position or 0, [])
                raise
            if fields["granted"]:
                self._attempt_start = time.monotonic()
                changed_paths = [parse_text_field("path", file) for file in fields.get("changed_files", ())]
                return Turn(fields["position"], changed_paths)
        return None
