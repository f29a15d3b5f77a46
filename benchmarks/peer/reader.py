"""A long-lived htslib reader of one site. Each reader is a process, because cyvcf2 holds the GIL on BCF reads."""

import pickle
import socket
import struct
import warnings
from collections import OrderedDict
from dataclasses import dataclass

import cyvcf2
import numpy as np
import numpy.typing as npt
import pysam

from variants import Counts, Task, TaskResult, Variant, normalize_variant

LENGTH_PREFIX = struct.Struct("<I")
# The longest repeat of the generated genome, by which a record can lie right of its variant.
RIGHT_MARGIN = 64
# The values of `read_genotypes`. Allele `n` is `n + 1`.
MISSING_ALLELE = 0
ABSENT_ALLELE = -(2**30)


@dataclass(frozen=True)
class DataFile:
    url: str
    # A local copy, so that opening a file does not fetch its index again.
    index_path: str
    has_contig_prefix: bool

    def open_reader(self) -> cyvcf2.VCF:
        # cyvcf2 takes the format from the end of the name, and `set_index` cannot load the CSI of a VCF.
        if not self.url.endswith(".bcf"):
            return cyvcf2.VCF(f"{self.url}##idx##{self.index_path}", lazy=True)
        vcf = cyvcf2.VCF(self.url, lazy=True)
        vcf.set_index(self.index_path)
        return vcf


def encode_message(value: object) -> bytes:
    body = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    return LENGTH_PREFIX.pack(len(body)) + body


def read_genotypes(record: cyvcf2.Variant) -> npt.NDArray[np.int32]:
    """Returns two alleles for each sample. `record.genotype.array()` would make a Python call for each sample."""
    genotypes: npt.NDArray[np.int32] = record.format("GT", int) >> 1
    if genotypes.shape[1] == 1:
        return np.pad(genotypes, ((0, 0), (0, 1)), constant_values=ABSENT_ALLELE)
    return genotypes


def count_allele(genotypes: npt.NDArray[np.int32], allele: int, fails_filter: bool) -> Counts:
    first, second = genotypes[:, 0], genotypes[:, 1]
    is_first, is_second = first == allele, second == allele
    allele_count = int(np.count_nonzero(is_first) + np.count_nonzero(is_second))
    homozygous_count = int(np.count_nonzero(is_first & is_second))
    carrier_count = allele_count - homozygous_count
    is_first_called, is_second_called = first > MISSING_ALLELE, second > MISSING_ALLELE
    return (
        carrier_count,
        allele_count,
        homozygous_count,
        int(np.count_nonzero(is_first & (second == ABSENT_ALLELE))),
        carrier_count if fails_filter else 0,
        int(np.count_nonzero(is_first_called | is_second_called)),
        int(np.count_nonzero(is_first_called) + np.count_nonzero(is_second_called)),
        len(genotypes),
    )


class Reader:
    def __init__(self, files: list[DataFile], reference_path: str, max_open_file_count: int) -> None:
        self.files = files
        self.fasta = pysam.FastaFile(reference_path)
        # htslib keeps one response open for each open file, and it counts against the site's cap.
        self.max_open_file_count = max_open_file_count
        self.open_files: OrderedDict[int, cyvcf2.VCF] = OrderedDict()

    def open_file(self, file_index: int) -> cyvcf2.VCF:
        if file_index not in self.open_files:
            if len(self.open_files) == self.max_open_file_count:
                self.open_files.popitem(last=False)[1].close()
            self.open_files[file_index] = self.files[file_index].open_reader()
        self.open_files.move_to_end(file_index)
        return self.open_files[file_index]

    def run_task(self, task: Task) -> TaskResult:
        vcf = self.open_file(task.file_index)
        contig = task.contig if self.files[task.file_index].has_contig_prefix else task.contig.removeprefix("chr")
        result = TaskResult()
        is_carrier: npt.NDArray[np.bool_] | None = None
        for record in vcf(f"{contig}:{task.start}-{task.end + RIGHT_MARGIN}"):
            genotypes = None
            for allele, alternate in enumerate(record.ALT, start=2):
                if alternate[0] == "<":
                    variant = Variant(record.POS, record.REF, alternate, record.end)
                else:
                    variant = normalize_variant(self.fasta, task.contig, record.POS, record.REF, alternate)
                if variant.end < task.start or not task.min_position <= variant.position <= task.end:
                    continue
                if genotypes is None:
                    genotypes = read_genotypes(record)
                if task.needs_rows:
                    result.rows.append((variant, count_allele(genotypes, allele, record.FILTER is not None)))
                if task.needs_carriers:
                    has_allele = genotypes == allele
                    result.allele_count += int(np.count_nonzero(has_allele))
                    is_carrier = (
                        has_allele if is_carrier is None else np.logical_or(is_carrier, has_allele, out=is_carrier)
                    )
        if is_carrier is not None:
            result.carriers = int.from_bytes(np.packbits(is_carrier[:, 0] | is_carrier[:, 1]).tobytes(), "little")
        return result

    def serve_tasks(self, connection: socket.socket) -> None:
        """Answers each task with its result or its error, until the server closes `connection`."""
        warnings.simplefilter("ignore")
        stream = connection.makefile("rb")
        while prefix := stream.read(LENGTH_PREFIX.size):
            task: Task = pickle.loads(stream.read(*LENGTH_PREFIX.unpack(prefix)))
            try:
                connection.sendall(encode_message(self.run_task(task)))
            except Exception as error:  # noqa: BLE001 (cyvcf2 raises the base class)
                self.open_files.pop(task.file_index, None)
                connection.sendall(encode_message(OSError(str(error))))
