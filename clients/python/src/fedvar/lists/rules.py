"""The patterns and messages of `rules.json`, which the command line, the service and the page also embed."""

from __future__ import annotations

import json
import re
from importlib import resources

from fedvar.errors import ApiError

RULES = json.loads(resources.files("fedvar").joinpath("lists/rules.json").read_bytes())

PatternTable = dict[str, re.Pattern[str]]


def expand_fragments(source: str) -> str:
    return re.sub(r"\{([a-z_]+)\}", lambda match: expand_fragments(RULES["fragments"][match[1]]), source)


def compile_table(key: str) -> PatternTable:
    flags = re.ASCII | re.IGNORECASE
    return {name: re.compile(expand_fragments(source), flags) for name, source in dict(RULES[key]).items()}


PATTERNS = compile_table("patterns")
SPELLINGS = compile_table("spellings")
TITLES = compile_table("titles")
ASSEMBLIES = compile_table("assemblies")
ACCESSIONS = compile_table("accessions")
CONTIG_HEADERS = compile_table("contig_headers")
MITOCHONDRIAL_HEADERS = compile_table("mitochondrial_headers")
REPLACEMENTS = [(re.compile(source), replacement) for source, replacement in RULES["replacements"]]


def is_match(pattern_name: str, text: str) -> bool:
    return PATTERNS[pattern_name].search(text) is not None


def remove_matches(pattern_name: str, text: str) -> str:
    return PATTERNS[pattern_name].sub("", text)


def capture_group(pattern_name: str, text: str) -> str | None:
    match = PATTERNS[pattern_name].search(text)
    return match[1] if match else None


def list_matching_keys(table: PatternTable, text: str) -> list[str]:
    return [key for key, pattern in table.items() if pattern.search(text)]


def create_error(message_name: str, *values: object) -> ApiError:
    return ApiError(422, "invalid_list", RULES["messages"][message_name].format(*values))
