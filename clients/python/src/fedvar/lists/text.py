"""Reads a list as lines, and its lines as rows."""

from __future__ import annotations

import codecs
import csv
import gzip
import io
import itertools
import os
import zlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from fedvar.errors import ApiError
from fedvar.lists.cells import clean_cell
from fedvar.lists.rules import create_error, is_match

MAX_COLUMN_COUNT = 16_384
MAX_CELL_LENGTH = 2**31 - 1
# The last line of the text. A quotation that is never closed consumes it, and decoding cannot produce it.
END_MARKER = "\ud800"


class Row(NamedTuple):
    # As a spreadsheet counts: from 1, with empty rows.
    number: int
    cells: list[str]
    # The row's text, if a quoted cell has a line break.
    multiline_text: str = ""


def read_lines(path: str | os.PathLike[str]) -> Iterator[str]:
    """Yields the lines of a UTF-8 or UTF-16 file, which can be gzip-compressed."""
    with open(path, "rb") as file:
        try:
            is_gzip = file.peek(2).startswith(b"\x1f\x8b")
            if is_gzip and file.peek(16)[12:16] == b"BC\x02\0" and file.seekable():
                # The last block of BGZF is empty, so its checksum and its size are 0.
                file.seek(-8, os.SEEK_END)
                if any(file.read()):
                    raise create_error("truncated")
                file.seek(0)
            stream = gzip.GzipFile(fileobj=file) if is_gzip else file
            is_utf16 = stream.peek(2).startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
            for line in io.TextIOWrapper(stream, "utf-16" if is_utf16 else "utf-8", errors="replace"):
                if "\0" in line:
                    raise create_error("binary")
                yield line.rstrip("\n").lstrip("\ufeff")
        except (EOFError, gzip.BadGzipFile, zlib.error) as error:
            raise ApiError(422, "invalid_list", f"cannot read the list: {error}") from error


def reduce_lines(lines: Iterable[str]) -> Iterator[str]:
    """Drops a VCF file's samples, and removes the quotation marks of metadata, which is not CSV."""
    is_vcf = False
    for line in lines:
        is_vcf = is_vcf or is_match("vcf_titles", line)
        if is_vcf:
            cells = line.split("\t", 8)
            line = "\t".join(cells[:5])
            if is_match("reference_block", line):
                line = ""
            elif line.startswith("#") or "<" in line:
                # INFO has the end of a symbolic allele.
                line = "\t".join(cells[:8])
        yield line.replace('"', "") if is_match("metadata", line) else line


def read_rows(lines: Iterable[str], delimiter: str) -> Iterator[Row]:
    """Yields the cleaned cells of each row that is not empty."""
    csv.field_size_limit(max(csv.field_size_limit(), MAX_CELL_LENGTH))
    records = csv.reader(itertools.chain((line + "\n" for line in lines), [END_MARKER]), delimiter=delimiter)
    for number, record in enumerate(records, 1):
        text = delimiter.join(record)
        if text == END_MARKER:
            return
        if text.endswith(END_MARKER):
            raise create_error("unclosed_quote", number)
        if len(record) > MAX_COLUMN_COUNT:
            raise create_error("too_wide", number, MAX_COLUMN_COUNT)
        if any(cells := clean_cells(record, delimiter)):
            yield Row(number, cells, text if "\n" in text else "")


def clean_cells(cells: Iterable[str], delimiter: str) -> list[str]:
    return [clean_cell(cell) for cell in cells if cell or delimiter != " "]
