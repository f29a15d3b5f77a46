"""The order and the groups in which pytest-xdist distributes the tests."""

from collections import Counter

import pytest

# Larger groups would end last, and smaller ones would repeat their module's fixtures more often.
MAX_GROUP_SIZE = 40


def uses_module_fixture(item):
    return any(definitions[-1].scope == "module" for definitions in item._fixtureinfo.name2fixturedefs.values())


def schedule_tests(items):
    """Groups the `items` that share a module's fixture, and sorts them: `slow` tests, those groups, and the rest."""
    grouped_counts = Counter()
    for item in filter(uses_module_fixture, items):
        item.add_marker(pytest.mark.xdist_group(f"{item.path.stem}-{grouped_counts[item.path] // MAX_GROUP_SIZE}"))
        grouped_counts[item.path] += 1
    items.sort(key=lambda item: [item.get_closest_marker(name) is None for name in ("slow", "xdist_group")])
