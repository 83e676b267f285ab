"""Reads the gateway's GNU tar archives. The tarfile module takes five times as long for small files."""

import json
import time
from collections.abc import Iterator
from http.client import HTTPException, HTTPResponse, IncompleteRead
from io import BufferedIOBase, BufferedReader, RawIOBase
from typing import Any

from .transport import parse_error

BLOCK_BYTES = 512
BUFFER_BYTES = 1 << 16
END_BLOCK = bytes(BLOCK_BYTES)
NAME_FIELD, SIZE_FIELD, TYPE_OFFSET = slice(0, 100), slice(124, 135), 156
REGULAR_TYPE, DIRECTORY_TYPE, LONG_NAME_TYPE, LONG_LINK_TYPE = b"05LK"
ERROR_PREFIX = b'{"error":'


class TruncatedFileError(IncompleteRead):
    """The archive ended inside the content of the regular file at path. Its last bytes arrived at receive_time."""

    def __init__(self, path: str, receive_time: float) -> None:
        super().__init__(b"")
        self.path, self.receive_time = path, receive_time


class ResponseStream(RawIOBase):
    """Returns what has arrived. HTTPResponse.readinto discards that when the connection is aborted."""

    def __init__(self, response: HTTPResponse) -> None:
        self._response, self.receive_time = response, time.monotonic()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if byte_count := self._response.readinto1(buffer):
            self.receive_time = time.monotonic()
        return byte_count


def read_exactly(source: BufferedIOBase, byte_count: int) -> bytes:
    data = source.read(byte_count)
    if len(data) < byte_count:
        raise IncompleteRead(data, byte_count - len(data))
    return data


def parse_failure(line: bytes) -> Exception:
    try:
        return parse_error(json.loads(line))
    except (ValueError, KeyError, TypeError):
        return IncompleteRead(line)


def read_archive(response: HTTPResponse) -> Iterator[tuple[str, bytes | None]]:
    """Yield the path of each member, with its content if it is a regular file. Raise if the archive is truncated."""
    stream = ResponseStream(response)
    source, long_name = BufferedReader(stream, BUFFER_BYTES), b""
    while (header := read_exactly(source, BLOCK_BYTES)) != END_BLOCK:
        if header.startswith(ERROR_PREFIX) and 0 not in header:  # a member's header has zero bytes
            raise parse_failure(header + source.readline(BUFFER_BYTES))
        if header[SIZE_FIELD].strip(b"01234567"):
            raise HTTPException(f"an archive member's size is {header[SIZE_FIELD]!r}, expected octal digits")
        size, member_type = int(header[SIZE_FIELD], 8), header[TYPE_OFFSET]
        path = (long_name or header[NAME_FIELD]).rstrip(b"\0").decode("utf-8", "surrogateescape")
        try:
            content = read_exactly(source, size)
            read_exactly(source, -size % BLOCK_BYTES)
        except (OSError, HTTPException) as error:
            if member_type == REGULAR_TYPE:
                raise TruncatedFileError(path, stream.receive_time) from error
            raise
        if member_type == LONG_NAME_TYPE:
            long_name = content
        elif member_type != LONG_LINK_TYPE:
            long_name = b""
            if member_type == DIRECTORY_TYPE:
                path = path.removesuffix("/")
            yield path, content if member_type == REGULAR_TYPE else None
    response.read()  # only a response that was read to its end frees the connection for reuse
