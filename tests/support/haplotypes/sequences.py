"""Edits and alignments. An edit is `(start, end, replacement)` in 0-based, half-open coordinates."""

INFINITY = 10**9


def apply_edits(reference, start, end, edits):
    """Returns `reference[start:end]` after `edits`, or None if two of `edits` overlap."""
    parts, offset = [], start
    for edit_start, edit_end, replacement in sorted(edits):
        if edit_start < offset:
            return None
        parts += [reference[offset:edit_start], replacement]
        offset = edit_end
    return "".join(parts) + reference[offset:end]


def trim_sequences(first, second):
    """Returns the length of the common prefix, and both sequences without their common suffix and prefix."""
    suffix_length, limit = 0, min(len(first), len(second))
    while suffix_length < limit and first[-1 - suffix_length] == second[-1 - suffix_length]:
        suffix_length += 1
    prefix_length = 0
    while prefix_length < limit - suffix_length and first[prefix_length] == second[prefix_length]:
        prefix_length += 1
    return prefix_length, *(text[prefix_length : len(text) - suffix_length] for text in (first, second))


def trim_edit(reference, edit):
    start, end, replacement = edit
    prefix_length, deleted, inserted = trim_sequences(reference[start:end], replacement)
    return start + prefix_length, start + prefix_length + len(deleted), inserted


def list_placements(reference, edit):
    """Returns every trimmed edit that gives the same sequence as `edit`, in ascending order."""
    start, end, inserted = trim_edit(reference, edit)
    if (start < end) == bool(inserted):
        return [(start, end, inserted)]
    unit = inserted or reference[start:end]
    while start > 0 and reference[start - 1] == unit[-1]:
        start, end, unit = start - 1, end - 1, unit[-1] + unit[:-1]
    placements = [(start, end, inserted and unit)]
    while end < len(reference) and reference[end] == unit[0]:
        start, end, unit = start + 1, end + 1, unit[1:] + unit[0]
        placements.append((start, end, inserted and unit))
    return placements


def get_ambiguity_interval(reference, edit):
    """Returns the fully justified interval of `edit`, as GA4GH VRS defines it."""
    placements = list_placements(reference, edit)
    return placements[0][0], placements[-1][1]


def format_alleles(reference, edit):
    """Returns the POS, REF and ALT of `edit`."""
    start, end, replacement = edit
    if start == end or not replacement:
        return start, reference[start - 1 : end], reference[start - 1] + replacement
    return start + 1, reference[start:end], replacement


def compute_alignment_costs(first, second, scoring):
    """Returns Gotoh's table. Each cell has the costs of ending in a pair, a deletion and an insertion."""
    mismatch_cost, open_cost, extension_cost = scoring
    table = [[None] * (len(second) + 1) for _ in range(len(first) + 1)]
    for row in range(len(first) + 1):
        for column in range(len(second) + 1):
            pair = 0 if row == column == 0 else INFINITY
            deletion = insertion = INFINITY
            if row and column:
                pair = min(table[row - 1][column - 1]) + mismatch_cost * (first[row - 1] != second[column - 1])
            if row:
                cell = table[row - 1][column]
                deletion = min(min(cell) + open_cost, cell[1]) + extension_cost
            if column:
                cell = table[row][column - 1]
                insertion = min(min(cell) + open_cost, cell[2]) + extension_cost
            table[row][column] = pair, deletion, insertion
    return table


def align_haplotype(window, haplotype, offset, scoring, is_right_aligned):
    """Returns the SNVs and indels of an optimal alignment of `haplotype` to `window`, which starts at `offset`."""
    if is_right_aligned:
        edits = align_haplotype(window[::-1], haplotype[::-1], 0, scoring, False)
        end_offset = offset + len(window)
        return sorted((end_offset - end, end_offset - start, text[::-1]) for start, end, text in edits)
    table = compute_alignment_costs(window, haplotype, scoring)
    row, column, edits, previous_state = len(window), len(haplotype), [], 0
    while row or column:
        costs = [
            cost + scoring[1] * (previous_state not in (0, state)) for state, cost in enumerate(table[row][column])
        ]
        state = costs.index(min(costs))
        next_row, next_column = row - (state != 2), column - (state != 1)
        edit = offset + next_row, offset + row, haplotype[next_column:column]
        if state and state == previous_state:
            edits[-1] = edit[0], edits[-1][1], edit[2] + edits[-1][2]
        elif state or window[next_row] != haplotype[next_column]:
            edits.append(edit)
        row, column, previous_state = next_row, next_column, state
    return sorted(edits)
