// Region lists from BED files, whose intervals are 0-based and half-open.

import { cleanCell, parseNumber } from "./cells";
import { createError, isMatch } from "./rules";
import { isFeatureName, Statements, scanBedCells } from "./statements";

// Returns the regions in the spelling of a query. One invalid line refuses the list.
export function parseRegions(lines: string[], assembly: string): string[] {
  const statements = new Statements(assembly);
  statements.detectHg19(lines.join("\n"));
  const hasFeatureNames = lines.some((line) => {
    const fields = splitFields(line);
    return isFeatureName(fields[3] ?? "") && !isNote(fields);
  });
  const regions = lines.flatMap((line, index) => {
    const [fields, number] = [splitFields(line), index + 1];
    if (!fields[0]) return [];
    if (isNote(fields)) {
      const text = fields.join(" ");
      if (isMatch("one_based", text) && !isMatch("zero_based", text)) throw createError("one_based", number);
      statements.addNote(text);
      return [];
    }
    if (
      !line.includes("\t") &&
      isMatch("bed_grouped_numbers", fields.map((field) => field.replaceAll(" ", "")).join(" "))
    )
      throw createError("invalid_bed", number, "spaces can separate fields or groups of digits; use tabs");
    const [start, end] = parseInterval(fields, number);
    const assemblies = scanBedCells(fields.slice(3), start, end, hasFeatureNames);
    statements.addRow(assemblies);
    return { region: `${fields[0]}:${start}-${end}`, number, assemblies };
  });
  if (regions.length === 0) throw createError("empty");
  return regions.map(({ region, number, assemblies }) => {
    const suffix = statements.buildSuffix(region, assemblies);
    if (suffix === undefined) throw createError("invalid_bed", number, "several assemblies are stated for it");
    return region + suffix;
  });
}

const isNote = (fields: string[]) =>
  isMatch("bed_note", fields[0] ?? "") || isMatch("bed_title", fields.slice(1).join(" "));

// A space separates fields unless tabs separate the first three.
function splitFields(line: string): string[] {
  const fields = line.split("\t").map(cleanCell).filter(Boolean);
  const hasTabs =
    fields.length >= 3 && !fields[0]?.includes(" ") && !isMatch("bed_name_after_space", fields.slice(1, 3).join("\t"));
  return hasTabs ? fields : line.split(/[\t ]/).map(cleanCell).filter(Boolean);
}

// Returns 1-based bounds. An empty interval is an insertion point, and becomes the two bases around it.
function parseInterval(fields: string[], lineNumber: number): [number, number] {
  if (fields.length < 3) throw createError("invalid_bed", lineNumber, "expected a contig, a start and an end");
  const [start, end] = fields.slice(1, 3).map(parseNumber);
  if (start === undefined || end === undefined)
    throw createError("invalid_bed", lineNumber, "the start or the end is not a whole number");
  if (start > end) throw createError("invalid_bed", lineNumber, "the start is greater than the end");
  return start === end ? [Math.max(start, 1), end + 1] : [start + 1, end];
}
