"""Prepares a list file for the service, which parses it. Genotypes and other columns stay on this machine."""

from __future__ import annotations

import codecs
import csv
import gzip
import io
import itertools
import os
import re
from collections.abc import Iterable, Iterator

# The service takes 64 MiB and 1,000,000 entries at a time.
UPLOAD_ROW_COUNT = 200_000
SAMPLE_ROW_COUNT = 200

VCF_TITLES = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\t"
ASSEMBLY_HEADERS = ("##contig=", "##reference=", "##assembly=", "##genome_build=", "##fedvar_assembly=")

# Supersets of the titles that the service knows.
COORDINATE_TITLES = [
    re.compile(rf"[\W_]*((grch|hg)\d+[\W_]+)?({words})", re.IGNORECASE)
    for words in ("chr|contig|seqname", "pos|bp|start|chrom.?start", "ref", "alt")
]
VARIANT_TITLE = re.compile(r"\W*(variants?(.?id)?|hgvs(.?[cg])?|spdi|rs.?id)\W*(\(.*)?$", re.IGNORECASE)
ASSEMBLY_TITLE = re.compile(r".*(assembly|build|genome)", re.IGNORECASE)
TRANSCRIPT_TITLE = re.compile(r"\W*(gene|symbol|transcript|refseq|feature)", re.IGNORECASE)


class VariantList(list[str]):
    """The variants of a file. `row_numbers` has the first row of each one, as a spreadsheet counts."""

    def __init__(self) -> None:
        super().__init__()
        self.row_numbers: dict[str, int] = {}


def read_lines(path: str | os.PathLike[str]) -> Iterator[str]:
    """Yields the lines of a UTF-8 or UTF-16 file, which can be gzip-compressed."""
    with open(path, "rb") as file:
        stream = gzip.GzipFile(fileobj=file) if file.peek(2).startswith(b"\x1f\x8b") else file
        is_utf16 = stream.peek(2).startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        yield from io.TextIOWrapper(stream, "utf-16" if is_utf16 else "utf-8-sig", errors="replace")


def split_uploads(lines: Iterator[str]) -> Iterator[tuple[bytes, int]]:
    """Yields parts of a variant list that each have its titles, with the number of rows that each one omits."""
    head, rows = reduce_columns(lines)
    for omitted_row_count in itertools.count(0, UPLOAD_ROW_COUNT):
        part = list(itertools.islice(rows, UPLOAD_ROW_COUNT))
        if not part and omitted_row_count > 0:
            return
        if not part or any(row.strip("\r\n\t ,;|") for row in part):
            yield "".join(head + part).encode(), omitted_row_count


def reduce_columns(lines: Iterator[str]) -> tuple[list[str], Iterator[str]]:
    """Returns the lines up to the titles, and the later rows. Without known titles, every column is kept."""
    head: list[str] = []
    row_count = 0
    for line in lines:
        if line.startswith("##") and "=" in line:
            head.append(line if line.startswith(ASSEMBLY_HEADERS) else "\n")
            continue
        if line.startswith(VCF_TITLES):
            return [*head, VCF_TITLES + "\n"], map(reduce_vcf_line, lines)
        head.append(line)
        for delimiter in "\t,;|":
            if unused_indexes := find_unused_columns(line, delimiter):
                return head, clear_cells(lines, delimiter, unused_indexes)
        row_count += 1
        if row_count == SAMPLE_ROW_COUNT:
            break
    comments = list(itertools.takewhile(lambda line: line.startswith(("##", "# ", "\n")), head))
    return comments, itertools.chain(head[len(comments) :], lines)


def reduce_vcf_line(line: str) -> str:
    cells = line.rstrip("\n").split("\t", 5)[:5]
    return "\n" if cells[-1] in ("<NON_REF>", "<*>") else "\t".join(cells) + "\n"


def find_unused_columns(line: str, delimiter: str) -> dict[int, str]:
    """Returns the titles, by index, of the columns that cannot hold a variant, if `line` is a title row."""
    titles = next(csv.reader([line[: csv.field_size_limit()].replace("\0", "")], delimiter=delimiter), [])
    if all(any(map(pattern.match, titles)) for pattern in COORDINATE_TITLES):
        patterns = [*COORDINATE_TITLES, VARIANT_TITLE, ASSEMBLY_TITLE]
    elif any(VARIANT_TITLE.match(title) and not re.search("id", title, re.IGNORECASE) for title in titles):
        patterns = [VARIANT_TITLE, TRANSCRIPT_TITLE, ASSEMBLY_TITLE]
    else:
        return {}
    is_unused = [title.strip() and not any(pattern.match(title) for pattern in patterns) for title in titles]
    return {index: title for index, title in enumerate(titles) if is_unused[index]}


def clear_cells(lines: Iterable[str], delimiter: str, titles: dict[int, str]) -> Iterator[str]:
    """Empties the cells of unused columns. A repeated title stays, and so do bases, which can be a surplus ALT."""
    # A quotation that is never closed consumes this last line.
    end_marker = "\x1e"
    for row_index, cells in enumerate(csv.reader(itertools.chain(lines, [end_marker]), delimiter=delimiter)):
        if cells == [end_marker]:
            return
        if cells and cells[-1].endswith(end_marker):
            raise csv.Error(f"row {row_index + 1} below the titles opens a quotation that is never closed")
        for index, title in titles.items():
            if index < len(cells) and cells[index] != title and cells[index].strip("ACGTacgt "):
                cells[index] = ""
        row = io.StringIO()
        csv.writer(row, delimiter=delimiter).writerow(cells)
        yield row.getvalue()
