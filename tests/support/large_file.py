"""A file that takes over 600 s to read at `SLOW_BYTE_RATE`."""

import random

SLOW_BYTE_RATE = 1024


def write_large_vcf(federation):
    """Writes 1.3 MB with one carrier on chr1, and returns the file's name."""
    generator = random.Random(1)
    lines = [
        f"chr1 {position} . A G . PASS PAD={generator.randbytes(600).hex()} GT 0/1" for position in range(2000, 4000)
    ]
    return federation.write_vcf("large", "large", lines)
