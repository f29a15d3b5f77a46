// The end of a row's variant.

import { getCell, joinCells, parseNumber, RowError } from "./cells";
import { hasVcfOrder, type Layout, selectCells } from "./layout";
import { captureGroup, isMatch } from "./rules";

// Returns whether `text` ends with a symbolic allele that its end helps to identify.
export const hasSpan = (text: string) =>
  text.endsWith(">") && !isMatch("spanless_allele", text) && !isMatch("placeholder_allele", text);

const listBaseCells = ({ baseUnitIndexes, roles }: Layout, cells: string[], role: string) =>
  baseUnitIndexes.filter((index) => roles[index] === role).map((index) => getCell(cells, index));

// Returns the numbers in the end columns, or that in the third of five untitled ones.
function parseEndCells(layout: Layout, cells: string[]): number[] {
  const ends = layout.titleCount <= 1 && hasVcfOrder(layout) ? cells.slice(2, 3) : listBaseCells(layout, cells, "end");
  return ends.flatMap((cell) => parseNumber(cell) ?? []);
}

// Returns the cell of the column titled `SVLEN`, or "".
function findVcfLength({ baseUnitIndexes, roles, titles }: Layout, cells: string[]): string {
  const index = baseUnitIndexes.find(
    (index) => roles[index] === "length" && isMatch("vcf_length_title", getCell(titles.cells, index)),
  );
  return index === undefined ? "" : getCell(cells, index);
}

// Returns the end of each ALT allele, or 0. Refuses a row with two, or without one if a cell can state it.
export function listEnds(layout: Layout, cells: string[], position: number, alleleCount: number): number[] {
  function addLength(text: string) {
    const length = parseNumber(text.replace(/^-/, ""));
    return length ? position + length : 0;
  }
  const infoLength = captureGroup("info_length", joinCells(cells)) ?? "";
  const columnLength = findVcfLength(layout, cells);
  const alleleLengths = (infoLength || columnLength).split(",");
  const hasAlleleLengths = alleleCount > 1 && alleleLengths.length === alleleCount;
  const otherLengths = listBaseCells(layout, cells, "length").filter((cell) => cell !== columnLength);
  const sources = [
    [parseNumber(captureGroup("info_end", joinCells(cells)) ?? "") ?? 0],
    // A comma in SVLEN can separate the lengths of a record before its ALTs were split.
    [infoLength.includes(",") ? 0 : addLength(infoLength)],
    parseEndCells(layout, cells),
    [columnLength.includes(",") ? 0 : addLength(columnLength)],
    otherLengths.filter((cell) => alleleCount === 1 || !cell.includes(",")).map(addLength),
    listBaseCells(layout, cells, "second_position").map((cell) => parseNumber(cell) ?? 0),
  ];
  const rowEnds = sources.map((source) => source.filter((end) => end > position)).find(({ length }) => length);
  const [rowEnd = 0, otherEnd] = new Set(rowEnds);
  if (otherEnd) throw new RowError("(invalid position)");
  const lengths: string[] = hasAlleleLengths ? alleleLengths : Array(alleleCount).fill("");
  const ends = lengths.map((length) => addLength(length) || rowEnd);
  if (!ends.some(Boolean) && cells.some((cell, index) => canStateEnd(layout, index, cell, position)))
    throw new RowError("(invalid position)");
  return ends;
}

function canStateEnd({ columns, roles, titles }: Layout, index: number, cell: string, position: number): boolean {
  const [title, number] = [getCell(titles.cells, index), parseNumber(cell)];
  const isOtherData = columns.includes(index) || isMatch("person_title", title);
  if (isOtherData || !isMatch("digit", cell) || number === 0 || number === position) return false;
  if (roles[index]) return ["end", "length"].includes(roles[index]);
  const isLaterPosition = (number ?? 0) > position && !isMatch("count_title", title);
  const hasExtent = cell.split(";").some((field) => field !== `END=${position}` && isMatch("extent_value", field));
  return isLaterPosition || isMatch("extent_title", title) || hasExtent;
}

// Appends the row's end to `text`, if that is a symbolic allele without one.
export function addEnd(layout: Layout, cells: string[], text: string): string {
  const position = parseNumber(captureGroup("symbolic_position", text) ?? "");
  const [end] = position !== undefined && hasSpan(text) ? listEnds(layout, cells, position, 1) : [];
  return end ? `${text} END=${end}` : text;
}

// Returns whether the end of spelled alleles shows that the position is 0-based.
export function hasHalfOpenEnd(layout: Layout, cells: string[]): boolean {
  const [, position = "", reference = "", alternate = ""] = selectCells(cells, layout.columns);
  // A 1-based table ends an insertion at the next base, and ClinVar shifts the end of a deletion within its repeat.
  const lengthChange = getCell(alternate.split(","), 0).length - reference.length;
  const isAmbiguous = lengthChange > 0 || (lengthChange < 0 && isMatch("vcf_position_title", layout.usedTitles));
  if (isAmbiguous && layout.titleCount > 1) return false;
  const isHalfOpen = (end: number) => parseNumber(position) === end - reference.length;
  return !alternate.includes("<") && parseEndCells(layout, cells).some(isHalfOpen);
}
