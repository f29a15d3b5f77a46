"""Random loci with true haplotypes and true callable bases, and the queries whose answers follow from them."""

from dataclasses import dataclass, field

from support.haplotypes.sequences import (
    align_haplotype,
    apply_edits,
    get_ambiguity_interval,
    list_placements,
    trim_edit,
)

PEOPLE = ["P1", "P2", "P3"]
EXCLUDED_PERSON = "X"  # Is called jointly with PEOPLE, and then removed or withdrawn.
LOCUS_COUNT, LOCUS_SPACING, WINDOW_LENGTH = 120, 200, 70
# The costs of a mismatch, of opening a gap and of each base of a gap, and whether gaps are right-aligned.
ALIGNERS = {"bwa": ((10, 12, 3), False), "gatk": ((350, 249, 111), False), "minimap2_right": ((6, 4, 3), True)}
SPELLINGS = [*ALIGNERS, "haplotype", "mixed"]


@dataclass
class Locus:
    start: int
    end: int
    haplotypes: dict  # The two sequences of each person.
    uncallable_bases: range = range(0)  # Applies to all of PEOPLE.
    own_uncallable_bases: dict = field(default_factory=dict)  # By person, in a locus without variants.
    edits: dict = field(default_factory=dict)  # The edits of each pair of a spelling and a sequence.

    @property
    def is_phased(self):
        return self.start // LOCUS_SPACING % 3 > 0


def generate_bases(generator, length):
    return "".join(generator.choices("ACGT", k=length))


def generate_edit(generator, reference, position):
    kind, length = generator.random(), generator.choice([1, 1, 1, 2, 2, 3, 4])
    if kind < 0.5:
        return position, position + 1, generator.choice("ACGT".replace(reference[position], ""))
    if kind < 0.75:
        return position, position + length, ""
    return (
        position,
        position,
        reference[position : position + length] if kind < 0.9 else generate_bases(generator, length),
    )


def generate_reference(generator):
    segments = []
    for _ in range(LOCUS_COUNT):
        unit = generate_bases(generator, generator.choice([1, 2, 3, 14, 14, 14]))
        segments.append(generate_bases(generator, 88) + (unit * 14)[:14] + generate_bases(generator, 98))
    return "".join(segments)


def generate_locus(generator, reference, start, has_own_callability):
    end = start + WINDOW_LENGTH
    window, deletion = reference[start:end], (start + 12, start + 20, "")
    if generator.random() < 0.25 and len(list_placements(reference, deletion)) == 1:
        substitution = (start + 11, start + 12, generator.choice("ACGT".replace(reference[start + 11], "")))
        pair = [apply_edits(reference, start, end, [edit]) for edit in (deletion, substitution)]
        locus = Locus(start, end, dict.fromkeys(PEOPLE, [window] * 2) | {EXCLUDED_PERSON: pair}, range(*deletion[:2]))
    elif has_own_callability and generator.random() < 0.25:
        locus = Locus(start, end, dict.fromkeys([*PEOPLE, EXCLUDED_PERSON], [window] * 2))
        for person in PEOPLE:
            first_base = start + generator.randrange(28, 36)
            locus.own_uncallable_bases[person] = range(first_base, first_base + generator.randrange(1, 5))
    else:
        sequences, sequence_count = [window, window], generator.choice([3, 3, 4])
        while len(sequences) < sequence_count:
            center = start + generator.randrange(26, 42)
            positions = generator.sample(range(center - 3, center + 4), generator.choice([1, 1, 2, 3]))
            edits = [generate_edit(generator, reference, position) for position in positions]
            sequences += filter(None, [apply_edits(reference, start, end, edits)])
        locus = Locus(start, end, {person: generator.choices(sequences, k=2) for person in [*PEOPLE, EXCLUDED_PERSON]})
    for sequence in sorted({sequence for pair in locus.haplotypes.values() for sequence in pair}):
        for name, aligner in ALIGNERS.items():
            locus.edits[name, sequence] = (
                align_haplotype(window, sequence, start, *aligner) if sequence != window else []
            )
        locus.edits["haplotype", sequence] = [trim_edit(reference, (start, end, sequence))] * (sequence != window)
    return locus


def generate_queries(generator, reference, loci):
    """Returns the class of each edit and of each region, the number of exact carriers of each haplotype, and that of
    the callable people of each edit whose people differ in that.
    """
    variants, regions, carrier_counts, called_counts = {}, {}, {}, {}
    for locus in loci:
        variants[generate_edit(generator, reference, locus.end + generator.randrange(20, 40))] = "distant"
        if bases := locus.uncallable_bases:
            edits = [generate_edit(generator, reference, generator.choice(bases[1:])) for _ in range(4)]
            for edit in [(bases.start, bases.stop, ""), *edits]:
                start, end = get_ambiguity_interval(reference, edit)
                margin = edit[0] == edit[1]
                if bases.start <= start - margin and end + margin <= bases.stop:
                    variants[edit] = "uncallable_variant"
            regions[bases.start + 2, bases.stop - 2] = "uncallable_region"
            continue
        if locus.own_uncallable_bases:
            edits = [generate_edit(generator, reference, locus.start + generator.randrange(26, 40)) for _ in range(6)]
            for edit in [(locus.start + 29, locus.start + 36, ""), *edits]:
                start, end = get_ambiguity_interval(reference, edit)
                margin = edit[0] == edit[1]
                bases = set(range(start - margin, end + margin))
                called_counts[edit] = sum(bases.isdisjoint(own) for own in locus.own_uncallable_bases.values())
                variants[edit] = "callable_variant" if called_counts[edit] else "uncallable_variant"
            continue
        window = reference[locus.start : locus.end]
        carried_sequences = sorted({item for person in PEOPLE for item in locus.haplotypes[person]} - {window})
        for sequence in carried_sequences:
            for edit in (edit for name in ALIGNERS for edit in locus.edits[name, sequence]):
                variants.setdefault(list_placements(reference, edit)[0], "component")
                if generator.random() < 0.15:
                    regions[edit[0] - 1, edit[1] + 1] = "carried_region"
            edit = list_placements(reference, locus.edits["haplotype", sequence][0])[0]
            variants[edit] = "haplotype"
            carrier_counts[edit] = sum(sequence in locus.haplotypes[person] for person in PEOPLE)
        for _ in range(4):
            edit = generate_edit(generator, reference, locus.start + generator.randrange(22, 46))
            variants.setdefault(list_placements(reference, edit)[0], "nearby")
    return variants, regions, carrier_counts, called_counts
