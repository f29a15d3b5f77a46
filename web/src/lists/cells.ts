// Titles, numbers and variants as spreadsheets save them.

import {
  ASSEMBLIES,
  captureGroup,
  findMatches,
  isMatch,
  listMatchingKeys,
  REPLACEMENTS,
  removeMatches,
  SPELLINGS,
  TITLES,
} from "./rules";

const MAX_TARGET_LENGTH = 100_000;

// The row is invalid. The message is the cause, which is sent instead of its cells.
export class RowError extends Error {}

export interface VariantCell {
  spelling: string;
  // Without the assembly, the protein change and remarks such as the zygosity.
  text: string;
  assemblies: string[];
}

export const getNotation = ({ spelling }: VariantCell) =>
  ["transcript", "gene"].includes(spelling) ? "change" : spelling;

// Returns a text that is equal for two cells of one notation that state the same change.
export function buildKey({ spelling, text }: VariantCell): string {
  const key = removeMatches("spelling_details", text).toLowerCase();
  return spelling === "fields" ? key.replaceAll("-", "") : (captureGroup("stated_bases", key) ?? key);
}

// Returns nothing unless all of `cell` is one variant with its annotations.
export function parseVariantCell(cell: string): VariantCell | undefined {
  if (cell.length > MAX_TARGET_LENGTH || !isMatch("mention", cell)) return undefined;
  const assemblies = listAssemblies(findMatches("assembly_statement", cell).join(" "));
  const remainder = removeMatches("assembly_statement", cell);
  for (const [spelling, pattern] of SPELLINGS) {
    const text = pattern.exec(remainder)?.[1];
    if (text && spelling === "fields" && isMatch("legacy_intronic_name", remainder)) return undefined;
    if (text) return { spelling, text, assemblies };
  }
  return undefined;
}

export const listAssemblies = (text: string) => (text ? listMatchingKeys(ASSEMBLIES, text) : []);
export const getCell = (cells: string[], index: number) => cells[index] ?? "";
export const joinCells = (cells: string[]) => cells.filter(Boolean).join(" ");

// Returns the number of cells up to the last one with content.
export const computeWidth = (cells: string[]) => cells.findLastIndex(Boolean) + 1;

// Replaces typographic characters and whitespace with their plain forms, and trims quotation marks.
export const cleanCell = (cell: string) =>
  isMatch("irregular_text", cell)
    ? REPLACEMENTS.reduce((text, [pattern, replacement]) => text.replace(pattern, replacement), cell)
    : cell;

// Returns the column's role, or "". Ignores case, punctuation, an assembly and a suffix in parentheses.
export function classifyTitle(title: string): string {
  const [role = ""] = listMatchingKeys(
    TITLES,
    removeMatches("non_alphanumeric", removeMatches("title_details", title)),
  );
  if (role !== "position" && role !== "start") return role;
  if (isMatch("zero_based", title) || !hasBaseUnit(title)) return "start";
  return isMatch("one_based", title) ? "position" : role;
}

// Returns whether each word in the parentheses of `title` is known to leave its numbers genomic bases.
export const hasBaseUnit = (title: string) => !removeMatches("base_unit_text", title);

// Accepts digit grouping and zero decimals, but not `1.000`, which is 1 or 1000.
export function parseNumber(cell: string): number | undefined {
  const text = removeMatches("zero_decimals", cell);
  const isGrouped = isMatch("grouped_number", text) && !isMatch("ambiguous_number", text);
  const digits = isGrouped ? removeMatches("non_alphanumeric", text) : text;
  return isMatch("whole_number", digits) ? Number(digits) : undefined;
}
