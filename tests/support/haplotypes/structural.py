"""Random deletions, tandem duplications and inversions, as different callers write them."""

from dataclasses import dataclass

from support.haplotypes.datasets import write_vcf
from support.haplotypes.loci import generate_bases

REPRESENTATIONS = ["spelled", "symbolic", "breakends", "imprecise"]
EVENT_COUNT, EVENT_SPACING = 18, 4000
COMPLEMENTS = str.maketrans("ACGT", "TGCA")


@dataclass
class Event:
    kind: str
    anchor: int  # The 1-based position before the changed bases.
    end: int
    repeat_length: int  # The bases by which a deletion or a duplication can move right.
    is_carried: bool

    def format_records(self, reference, representation, shift=0):
        """Returns POS, REF, ALT and INFO of each record."""
        anchor, end = self.anchor + shift, self.end + shift
        base, bases = reference[anchor - 1], reference[anchor:end]
        if representation == "spelled":
            return {
                "DEL": [(anchor, base + bases, base, ".")],
                "DUP": [(end, bases[-1], bases[-1] + bases, ".")],
                "INV": [(anchor + 1, bases, bases[::-1].translate(COMPLEMENTS), ".")],
            }[self.kind]
        if representation == "symbolic":
            return [(anchor, base, f"<{self.kind}>", f"END={end}")]
        if representation == "imprecise":
            return [(anchor + 15, reference[anchor + 14], f"<{self.kind}>", f"END={end - 15}")]
        pairs = {
            "DEL": [(anchor, f"N[chr1:{end + 1}["), (end + 1, f"]chr1:{anchor}]N")],
            "DUP": [(anchor + 1, f"]chr1:{end}]N"), (end, f"N[chr1:{anchor + 1}[")],
            "INV": [(anchor, f"N]chr1:{end}]"), (end, f"N]chr1:{anchor}]")],
        }[self.kind]
        return [
            (position, reference[position - 1], text.replace("N", reference[position - 1]), ".")
            for position, text in pairs
        ]

    def list_requests(self, reference, representation):
        """Returns its queries for a file with `representation`: each exact one as a variant, and regions in it."""
        records = [record for name in REPRESENTATIONS[:3] for record in self.format_records(reference, name)]
        middle = (self.anchor + self.end) // 2
        starts = [self.anchor + 1, middle, self.end + self.repeat_length - 5]
        if representation == "imprecise":
            # Its record has another length and no CIPOS, so only its own span is known.
            starts = [middle + self.repeat_length]
        regions = [{"region": f"chr1:{start}-{start + 5}"} for start in starts]
        requests = [{"variant": "chr1:{}:{}:{}".format(*record)} for record in records]
        return [*requests, *regions, *(region | {"filter": {"variant_types": [self.kind]}} for region in regions)]


def generate_events(generator):
    """Returns a reference, and events that are far apart."""
    reference, events = list(generate_bases(generator, (EVENT_COUNT + 1) * EVENT_SPACING)), []
    for index in range(EVENT_COUNT):
        kind, anchor = ["DEL", "DUP", "INV"][index % 3], index * EVENT_SPACING + 2000
        end = anchor + generator.randrange(80, 900)
        repeat_length = 0 if kind == "INV" else generator.choice([0, 5, 60])
        reference[end : end + repeat_length] = reference[anchor : anchor + repeat_length]
        events.append(Event(kind, anchor, end, repeat_length, index // 3 % 3 > 0))
    return "".join(reference), events


def write_events(directory, reference, events, representation):
    """Writes one person's file, with each event at the right end of its repeat, and an SNV."""
    records = [(10, reference[9], reference[9].translate(COMPLEMENTS), ".")]
    for event in events:
        records += event.format_records(reference, representation, event.repeat_length)
    return write_vcf(directory / "P1.vcf", reference, ["P1"], [(*record, ["0/1:30"]) for record in records])
