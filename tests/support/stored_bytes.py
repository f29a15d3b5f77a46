"""Searches the files of nodes, also inside their zstd frames."""

import contextlib
import re

import pyarrow

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


def decompress_frame(content):
    """Ends at the first error, because other bytes follow the frame."""
    stream, output = pyarrow.CompressedInputStream(pyarrow.BufferReader(content), "zstd"), bytearray()
    with contextlib.suppress(OSError):
        while byte := stream.read(1):
            output += byte
    return output


def read_contents(paths):
    """Returns the bytes of each file among `paths`, followed by those of its frames."""
    contents = {}
    for path in paths:
        # A journal is a sparse file of 64 MiB.
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            content = file.read(-1 if path.suffix == ".log" else 4 << 20)
            offsets = (match.start() for match in re.finditer(re.escape(ZSTD_MAGIC), content))
            contents[path] = b"".join([content, *(decompress_frame(content[start:][:65536]) for start in offsets)])
    return contents


def find_positions(paths, positions):
    """Returns those of `positions`, all above 65,535, that one of `paths` has as a MessagePack integer."""
    content = b"".join(read_contents(paths).values())
    return [position for position in positions if b"\xce" + position.to_bytes(4) in content]
