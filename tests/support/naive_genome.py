"""Variants, transcripts and chains, computed base by base and without any code of the service."""

import itertools
from typing import NamedTuple

COMPLEMENTS = str.maketrans("ACGT", "TGCA")


def reverse_complement(bases):
    return bases[::-1].translate(COMPLEMENTS)


class Edit(NamedTuple):
    """Replaces the bases `deleted`, which begin at the 0-based index `start`."""

    start: int
    deleted: str
    inserted: str

    @property
    def end(self):
        return self.start + len(self.deleted)

    def trim_bases(self):
        start, deleted, inserted = self
        while deleted and inserted and deleted[-1] == inserted[-1]:
            deleted, inserted = deleted[:-1], inserted[:-1]
        while deleted and inserted and deleted[0] == inserted[0]:
            start, deleted, inserted = start + 1, deleted[1:], inserted[1:]
        return Edit(start, deleted, inserted)

    def is_indel(self):
        return not (self.deleted and self.inserted)

    def shift_left(self, sequence):
        start, deleted, inserted = self
        while self.is_indel() and start > 1 and sequence[start - 1] == (deleted or inserted)[-1]:
            start, deleted, inserted = start - 1, deleted[-1:] + deleted[:-1], inserted[-1:] + inserted[:-1]
        return Edit(start, deleted, inserted)

    def shift_right(self, sequence):
        start, deleted, inserted = self
        while self.is_indel() and sequence.startswith((deleted or inserted)[0], start + len(deleted)):
            start, deleted, inserted = start + 1, deleted[1:] + deleted[:1], inserted[1:] + inserted[:1]
        return Edit(start, deleted, inserted)

    def reverse_strand(self, sequence_length):
        return Edit(sequence_length - self.end, reverse_complement(self.deleted), reverse_complement(self.inserted))

    def format_vcf(self, sequence):
        start, deleted, inserted = self.shift_left(sequence)
        anchor = sequence[start - 1] if self.is_indel() else ""
        return f"chr1:{start + 1 - len(anchor)}:{anchor}{deleted}:{anchor}{inserted}"


class Transcript:
    """A random transcript of six exons. Its indexes count along its own strand."""

    def __init__(self, generator, number, sequence):
        self.number, self.is_reverse = number, number % 2 == 1
        self.sequence = reverse_complement(sequence) if self.is_reverse else sequence
        lengths = [generator.randrange(len(sequence) - 5000), *(generator.randrange(30, 400) for _ in range(11))]
        bounds = list(itertools.accumulate(lengths))
        self.exons = [range(start, end) for start, end in zip(bounds[::2], bounds[1::2], strict=True)]
        spliced = list(itertools.chain(*self.exons))
        first = generator.randrange(len(spliced) // 3)
        end = first + 3 * generator.randrange(len(spliced) // 9, 2 * len(spliced) // 9)
        self.coding_span = range(spliced[first], spliced[end - 1] + 1)
        labels = [*range(-first, 0), *range(1, end - first + 1), *(f"*{n + 1}" for n in range(len(spliced) - end))]
        self.labels = dict(zip(spliced, map(str, labels), strict=True))
        for left, right in itertools.pairwise(self.exons):
            for index in range(left.stop, right.start):
                edge = left[-1] if index - left[-1] <= right[0] - index else right[0]
                self.labels[index] = f"{self.labels[edge]}{index - edge:+}"

    def format_gff(self):
        span, number = range(self.exons[0].start, self.exons[-1].stop), self.number
        features = [
            ("gene", span, f"ID=g{number};Name=RANDOM{number}"),
            # The random coding sequence has stop codons.
            ("mRNA", span, f"ID=t{number};Parent=g{number};transcript_id=NM_{number:06}.1;tag=stop_codon_readthrough"),
        ]
        for exon in self.exons:
            features.append(("exon", exon, f"Parent=t{number}"))
            if coding_indexes := [index for index in exon if index in self.coding_span]:
                features.append(("CDS", coding_indexes, f"Parent=t{number}"))
        text = ""
        for feature_type, indexes, attributes in features:
            positions = [len(self.sequence) - index if self.is_reverse else index + 1 for index in indexes]
            text += (
                f"chr1 . {feature_type} {min(positions)} {max(positions)} . {'+-'[self.is_reverse]} 0 {attributes}\n"
            )
        return text.replace(" ", "\t")

    def format_range(self, first, last):
        return self.labels[first] if first == last else f"{self.labels[first]}_{self.labels[last]}"

    def format_hgvs(self, edit):
        """Returns the `c.` spelling of `edit` by the 3' rule, or `None` near or beyond the transcript's ends."""
        edit = (edit.reverse_strand(len(self.sequence)) if self.is_reverse else edit).shift_right(self.sequence)
        start, deleted, inserted = edit
        if start - len(inserted) not in self.labels or edit.end not in self.labels:
            return None
        if len(deleted) == len(inserted) == 1:
            change = f"{self.labels[start]}{deleted}>{inserted}"
        elif deleted:
            change = self.format_range(start, edit.end - 1) + (f"delins{inserted}" if inserted else "del")
        elif self.sequence.endswith(inserted, 0, start):
            change = f"{self.format_range(start - len(inserted), start - 1)}dup"
        else:
            change = f"{self.format_range(start - 1, start)}ins{inserted}"
        return f"NM_{self.number:06}.1:c.{change}" if start % 2 else f"RANDOM{self.number}:c.{change}"


class Rearrangement:
    """A sequence that is made of `source` with gaps, inversions and changed bases, and its chains to `source`."""

    def __init__(self, generator, source):
        self.source, bases, self.chains = source, [], []
        # For each base: the number of its block, its index in `source`, and whether it is inverted.
        self.origins = []
        for chain_start in range(0, len(source) - 4000, 4000):
            is_reverse = generator.random() < 0.4
            strand = reverse_complement(source) if is_reverse else source
            offset, blocks = len(source) - chain_start - 4000 if is_reverse else chain_start, []
            for _ in range(6):
                size, gap_size = generator.randrange(400, 600), generator.choice([0, 1, 30])
                blocks.append((len(bases), offset, size))
                for index in range(offset, offset + size):
                    self.origins.append((blocks[-1], len(source) - 1 - index if is_reverse else index, is_reverse))
                bases += [*strand[offset : offset + size], *generator.choices("ACGT", k=gap_size)]
                self.origins += [None] * gap_size
                offset += size + generator.choice([1, 60] if gap_size == 0 else [0, 60])
            self.chains.append((is_reverse, blocks))
        for index in generator.sample(range(len(bases)), len(bases) // 100):
            bases[index], self.origins[index] = bases[index].translate(COMPLEMENTS), None
        self.sequence = "".join(bases)

    def format_chains(self):
        text = ""
        for number, (is_reverse, blocks) in enumerate(self.chains, 1):
            (start, source_start, _), (last, source_last, last_size) = blocks[0], blocks[-1]
            text += f"chain 9 chr1 {len(self.sequence)} + {start} {last + last_size} "
            text += f"chr1 {len(self.source)} {'+-'[is_reverse]} {source_start} {source_last + last_size} {number}\n"
            for (start, source_start, size), following in itertools.pairwise(blocks):
                text += f"{size}\t{following[0] - start - size}\t{following[1] - source_start - size}\n"
            text += f"{last_size}\n\n"
        return text

    def is_aligned(self, start, end):
        """Returns whether the bases from `start` to before `end` are unchanged and in one block."""
        origins = self.origins[max(start, 0) : end]
        return None not in origins and len({origin[0] for origin in origins}) == 1

    def lift_edit(self, edit):
        index = edit.start if edit.deleted else edit.start - 1
        _, source_index, is_reverse = self.origins[index]
        if is_reverse:
            return edit.reverse_strand(source_index + index + 1).shift_left(self.source)
        return edit._replace(start=edit.start + source_index - index).shift_left(self.source)

    def copy_edits(self, source_edits):
        """Yields, for each edit of `source` that starts in a block, the edit of the bases that are now there."""
        indexes = {origin[1]: (index, origin[2]) for index, origin in enumerate(self.origins) if origin}
        for edit in source_edits:
            if edit.start in indexes:
                index, is_reverse = indexes[edit.start]
                edit = edit.reverse_strand(edit.start + index + 1) if is_reverse else edit._replace(start=index)
                edit = edit._replace(deleted=self.sequence[edit.start : edit.end]).trim_bases()
                if edit.start > 0 and edit.deleted != edit.inserted:
                    yield edit.shift_left(self.sequence)
