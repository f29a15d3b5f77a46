"""Times registration and uncached point queries of datasets with 1,500, 15,000 and 150,000 files.

    python3 benchmarks/many_files.py DIRECTORY [-- ARGUMENTS OF `fedvar cluster up`]

DIRECTORY gets 300,000 small files, which a second run reuses.
"""

import argparse
import pathlib
import random
import statistics
import struct
import time
import zlib

from local_cluster import start_cluster

FILE_COUNTS = [1_500, 15_000, 150_000]
BASES_PER_FILE = 1024
QUERY_COUNT = 1000
HEADER = b"##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tA\tB\n"
FIRST_LEAF_BIN = 4681


def compress_block(data: bytes) -> bytes:
    payload = zlib.compress(data, wbits=-15)
    header = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0" + struct.pack("<H", len(payload) + 25)
    return header + payload + struct.pack("<II", zlib.crc32(data), len(data))


def write_file(directory: pathlib.Path, index: int) -> None:
    """Writes one record in every 50 bases, and a CSI with one bin."""
    start = index * BASES_PER_FILE
    lines = (f"chr1\t{start + offset}\t.\tA\tC\t.\tPASS\t.\tGT\t0/1\t0/0\n" for offset in range(1, 1000, 50))
    header, records, end_marker = map(compress_block, [HEADER, "".join(lines).encode(), b""])
    start_offset, end_offset = len(header) << 16, len(header + records) << 16
    settings = struct.pack("<7i", 2, 1, 2, 0, ord("#"), 0, 5) + b"chr1\0"
    bins = struct.pack("<iiIQiQQ", 1, 1, FIRST_LEAF_BIN + (start >> 14), start_offset, 1, start_offset, end_offset)
    index_block = compress_block(b"CSI\1" + struct.pack("<3i", 14, 5, len(settings)) + settings + bins)
    (directory / f"{index}.vcf.gz").write_bytes(header + records + end_marker)
    (directory / f"{index}.vcf.gz.csi").write_bytes(index_block + end_marker)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--executable", default="fedvar")
    parser.add_argument("cluster_arguments", nargs="*")
    arguments = parser.parse_intermixed_args()
    directory = arguments.directory
    directory.mkdir(exist_ok=True)
    for index in range(max(FILE_COUNTS)):
        if not (directory / f"{index}.vcf.gz.csi").exists():
            write_file(directory, index)
    with start_cluster(arguments.executable, directory, [], arguments.cluster_arguments) as cluster:
        cluster.call_api("PUT", "/v1/assemblies/test", {"allow_missing_reference": True})
        for count in FILE_COUNTS:
            (directory / f"{count}.tsv").write_text("".join(f"{i}.vcf.gz\t{i}.vcf.gz.csi\n" for i in range(count)))
            cluster.reset_site_counters()
            start_time = time.monotonic()
            cluster.register_dataset(f"d{count}", {"manifest_path": f"{count}.tsv"})
            print(f"{count:7} files: registered in {time.monotonic() - start_time:.1f} s", flush=True)
        durations_ms: dict[int, list[float]] = {count: [] for count in FILE_COUNTS}
        for _ in range(QUERY_COUNT):
            for count in FILE_COUNTS:
                position, start_time = random.randrange(count) * BASES_PER_FILE + 501, time.monotonic()
                assert cluster.count_carriers(f"d{count}", variant=f"chr1:{position}:A:C") == 1
                durations_ms[count].append(1000 * (time.monotonic() - start_time))
        for count, values in durations_ms.items():
            percentiles, start_time = statistics.quantiles(values, n=100), time.monotonic()
            assert cluster.count_carriers(f"d{count}", region="chr1") == 1
            scan_s = time.monotonic() - start_time
            point_text = f"p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms"
            print(f"{count:7} files: point query {point_text}; whole contig {scan_s:.1f} s")


if __name__ == "__main__":
    main()
