"""Reads list files on this machine, so that only their variants are sent. The parser is the crate `fedvar-lists`."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping
from functools import partial
from urllib.parse import urlencode

from fedvar import _native
from fedvar.errors import ApiError
from fedvar.transport import Transport

# Roles by a column's title or number, or as text such as "Result=variant,1=ignore".
ColumnRoles = Mapping[str, str] | Mapping[int, str] | Mapping[str | int, str] | str

CHUNK_SIZE = 1 << 20


class VariantList(list[str]):
    """The variants of a file. `row_numbers` has the rows of each one, as a spreadsheet counts."""

    def __init__(self, entries: Iterable[str] = (), row_numbers: Iterable[int] = ()) -> None:
        super().__init__(entries)
        self.row_numbers: dict[str, list[int]] = {}
        for entry, row_number in zip(self, row_numbers, strict=False):
            self.row_numbers.setdefault(entry, []).append(row_number)

    def list_row_numbers(self) -> list[int]:
        """Returns the row of each entry, also after the list was edited. An added entry has 0."""
        rows = {text: iter(self.row_numbers.get(text, [])) for text in self}
        return [next(rows[text], 0) for text in self]


def read_list(
    transport: Transport, path: str | os.PathLike[str], assembly: str | None, columns: ColumnRoles, *, is_bed: bool
) -> tuple[list[str], list[int]]:
    with open(path, "rb") as file:
        return parse_list(transport, iter(partial(file.read, CHUNK_SIZE), b""), assembly, columns, is_bed=is_bed)


def parse_list(
    transport: Transport, chunks: Iterable[bytes], assembly: str | None, columns: ColumnRoles, *, is_bed: bool
) -> tuple[list[str], list[int]]:
    """Returns the entries and their row numbers. It downloads the assembly's names only if the parser needs them."""
    roles = columns if isinstance(columns, str) else [(str(column), role) for column, role in columns.items()]
    try:
        list_file = _native.ListFile(chunks, assembly, roles)
        while (entries := list_file.parse_entries(is_bed)) is None:
            parameters = urlencode({"assembly": assembly} if assembly else {})
            list_file.set_names(transport.send_request("GET", f"/v1/names?{parameters}", b"".join))
    except ValueError as error:
        raise ApiError(422, "invalid_list", str(error)) from None
    return entries
