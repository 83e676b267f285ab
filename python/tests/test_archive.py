"""Seeded fuzzing of the archive reader, against the tarfile module."""

import io
import random
import tarfile
import unittest
from http.client import HTTPException, HTTPResponse, IncompleteRead
from typing import cast

from cutlog.archive import BLOCK_BYTES, read_archive

Files = list[tuple[str, bytes]]


def generate_archive(generator: random.Random) -> tuple[bytes, Files]:
    output, files = io.BytesIO(), []
    with tarfile.open(fileobj=output, mode="w", format=tarfile.GNU_FORMAT, encoding="utf-8") as archive:
        for _ in range(generator.randrange(6)):
            name = bytes(generator.choices(range(1, 256), k=generator.choice([1, 99, 100, 101, 511, 512, 4096])))
            member, content = tarfile.TarInfo(name.decode("utf-8", "surrogateescape")), b""
            if generator.random() < 0.2:
                member.type, member.linkname = tarfile.SYMTYPE, "t" * generator.choice([1, 100, 101])
            else:
                content = generator.randbytes(generator.choice([0, 1, 511, 512, 513, 70_000]))
                member.size = len(content)
                files.append((member.name, content))
            archive.addfile(member, io.BytesIO(content))
        length = archive.offset + BLOCK_BYTES
    return output.getvalue()[:length], files


def parse_archive(data: bytes) -> Files:
    members = read_archive(cast(HTTPResponse, io.BytesIO(data)))
    return [(path, content) for path, content in members if content is not None]


class ArchiveTest(unittest.TestCase):
    def test_reads_what_tarfile_wrote(self) -> None:
        generator = random.Random(1)
        for _ in range(300):
            data, expected = generate_archive(generator)
            self.assertEqual(expected, parse_archive(data))

    def test_truncation_is_an_error(self) -> None:
        generator = random.Random(2)
        for _ in range(300):
            data, _ = generate_archive(generator)
            length = generator.randrange(len(data))
            for truncated in data[:length], data[: length - length % BLOCK_BYTES]:
                self.assertRaises(IncompleteRead, parse_archive, truncated)

    def test_malformed_size_is_a_protocol_error(self) -> None:
        generator = random.Random(3)
        for _ in range(1000):
            data, files = generate_archive(generator)
            if files:
                size_field = bytes(generator.choices(b"01-_ 8x\0\xff", k=11))
                if not set(size_field) <= set(b"01"):
                    self.assertRaises(HTTPException, parse_archive, data[:124] + size_field + data[135:])
