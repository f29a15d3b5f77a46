"""The failure that a test with the `known_bug` marker expects."""


class KnownBugError(Exception):
    """The only expected failure. A failed `assert` is a broken set-up."""


def check_promise(is_kept, actual):
    if not is_kept:
        raise KnownBugError(actual)
