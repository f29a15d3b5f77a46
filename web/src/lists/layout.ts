// Finds the delimiter, the title row and the columns of a variant list.

import {
  classifyTitle,
  computeWidth,
  getCell,
  hasBaseUnit,
  joinCells,
  listAssemblies,
  parseNumber,
  parseVariantCell,
} from "./cells";
import { createError, findMatches, isMatch, listMatchingKeys, MITOCHONDRIAL_HEADERS, removeMatches } from "./rules";
import { hasSpreadsheetError, isComment, type Row, readRows } from "./text";

// The rows, and the columns of each, that are examined.
const SAMPLE_SIZE = 200;
const DELIMITERS = "\t,;| ";
const COORDINATE_ROLES = ["contig", "position", "reference", "alternate"];
// Of several columns, the one that states the most variants most directly is used.
const DIRECTNESS: Record<string, number> = {
  identifier: 4,
  change: 5,
  gene: 6,
  transcript: 7,
  spdi: 8,
  fields: 8,
  genomic: 8,
};

// The index of a column of variants, or those of the contig, the position, REF and ALT.
type Columns = [number, ...number[]];

export interface Layout {
  delimiter: string;
  columns: Columns;
  // Row 0, without cells, if the list has no titles.
  titles: Row;
  roles: string[];
  titleCount: number;
  usedTitles: string;
  // The columns whose title has no unit, or bases, and no other assembly than the position.
  baseUnitIndexes: number[];
  // The columns whose title is a usual one of rsIDs.
  identifierIndexes: number[];
  columnCount: number;
  maxWidth: number;
  hasTranscripts: boolean;
  // The transcripts of titles, headings and comments.
  notedTranscripts: string[];
  // Texts such as `BRCA2 NM_000059.4`, if each of `notedTranscripts` has a gene.
  notedPairs: string[];
  // A note has both a transcript and a variant, so the transcript can be that of the variant or of the list.
  hasAmbiguousTranscript?: boolean;
  // The rows up to the titles, or else those above the first variant.
  headerRowCount: number;
  // The mitochondrial sequence whose length a VCF header states. UCSC hg19's has other positions than the usual one.
  mitochondrialAccession?: string;
  variantCount: number;
}

function createLayout(delimiter: string, columns: Columns, titles: Row, sample: Row[]): Layout {
  const titleCount = computeWidth(titles.cells);
  const rows = sample.map(({ cells }) => cells).filter((cells) => computeDirectness(cells, columns));
  const widths = rows.map(computeWidth);
  const hasUntitledColumns = rows.length > 0 && (columns.length === 1 || titleCount <= 1);
  const columnCount = Math.max(titleCount, hasUntitledColumns ? Math.min(...widths) : 0);
  return {
    delimiter,
    columns,
    titles,
    roles: titles.cells.map(classifyTitle),
    titleCount,
    usedTitles: joinCells(selectCells(titles.cells, columns)),
    baseUnitIndexes: titles.cells.flatMap((title, index) => (hasBaseUnit(title) ? index : [])),
    identifierIndexes: titles.cells.flatMap((title, index) => (isMatch("identifier_title", title) ? index : [])),
    columnCount,
    maxWidth: Math.max(0, ...widths),
    hasTranscripts: rows.flat().some((cell) => isMatch("transcript_cell", cell)),
    notedTranscripts: [],
    notedPairs: [],
    headerRowCount: titles.number || (sample.find(({ cells }) => computeDirectness(cells, columns))?.number ?? 1) - 1,
    variantCount: widths.filter((width) => width <= columnCount).length,
  };
}

// Keeps an end on another assembly from being used. `expected` is the assembly of the query.
export function excludeLiftedColumns(layout: Layout, expected: string[]) {
  const ownNames = listAssemblies(layout.usedTitles).join() || expected.join();
  layout.baseUnitIndexes = layout.baseUnitIndexes.filter(
    (index) => !ownNames || ["", ownNames].includes(listAssemblies(getCell(layout.titles.cells, index)).join()),
  );
}

export const hasKnownTitles = ({ titleCount, roles }: Layout) => titleCount > 1 && roles.some(Boolean);
export const hasVcfOrder = ({ columns }: Layout) => columns.join() === "0,1,3,4";
export const selectCells = (cells: string[], columns: Columns) => columns.map((index) => getCell(cells, index));

// Returns the cells of the other columns with `role`, except for missing values.
export const listValues = ({ roles, columns }: Layout, cells: string[], role: string) =>
  cells.filter((cell, index) => roles[index] === role && !columns.includes(index) && !isMatch("missing_value", cell));

// Returns whether splitting at spaces has made the sign of a comment a cell, and its words further cells.
export const hasCommentCell = ({ cells }: Row, delimiter: string) =>
  delimiter === " " && ["#", "##"].includes(getCell(cells, 0));

// Returns 0 unless the cells in `columns` are meant as a variant.
export function computeDirectness(cells: string[], columns: Columns): number {
  const [first = "", position = "", reference = ""] = selectCells(cells, columns);
  const hasFields = isMatch("reference", reference) && parseNumber(position) !== undefined;
  const spelling = columns.length === 1 ? parseVariantCell(first)?.spelling : hasFields && "fields";
  return DIRECTNESS[spelling || ""] ?? 0;
}

function readSample(text: string, delimiter: string): Row[] {
  const sample: Row[] = [];
  try {
    for (const row of readRows(text, delimiter)) {
      const rowText = joinCells(row.cells);
      if (isMatch("metadata", rowText) || (rowText.startsWith("## ") && !isMatch("mention", rowText))) continue;
      if (sample.push(row) === SAMPLE_SIZE) break;
    }
  } catch {
    // The sample ends before an invalid row, because `delimiter` can be the wrong one.
  }
  return sample;
}

// Uses the first delimiter that separates known titles, or else the first that gives the most variants.
export function findLayout(text: string): Layout {
  let best: Layout | undefined;
  let hasRows = false;
  for (const delimiter of DELIMITERS) {
    const sample = readSample(text, delimiter);
    hasRows ||= sample.length > 0;
    for (const titles of sample.filter((row) => !hasCommentCell(row, delimiter))) {
      const columns = findCoordinateColumns(titles.cells);
      if (columns)
        return {
          ...createLayout(delimiter, columns, titles, sample),
          mitochondrialAccession: listMatchingKeys(MITOCHONDRIAL_HEADERS, text)[0],
        };
    }
    const columns = selectColumns(sample);
    const layout = createLayout(delimiter, columns, findTitles(sample, columns), sample);
    const isCertain = delimiter !== " " && layout.variantCount > 0 && hasKnownTitles(layout);
    if (isCertain || layout.variantCount > (best?.variantCount ?? 0)) best = layout;
    if (isCertain) break;
  }
  // Titles that name other columns contradict the assumed order of coordinates.
  if (!best || (best.columns.length > 1 && best.titleCount > 1))
    throw createError(hasRows ? "no_variant_column" : "empty");
  if (best.columns.length === 1) readNotedTranscripts(best, text);
  return best;
}

// Collects the transcripts of titles, headings and comments, except that of a whole variant in them.
function readNotedTranscripts(layout: Layout, text: string) {
  const isNote = (line: string, index: number) =>
    index < layout.headerRowCount ||
    isMatch("comment", line.replace(/^[ "]+/, "")) ||
    !(layout.hasTranscripts || mentionsVariant(line));
  const noteLines = text.split("\n").filter(isNote);
  layout.hasAmbiguousTranscript = noteLines.some(isAmbiguousNote);
  const notes = removeMatches("transcript_with_change", noteLines.join("\n"));
  layout.notedTranscripts = findMatches("transcript_mention", notes).slice(0, SAMPLE_SIZE);
  const pairs = findMatches("gene_with_transcript", notes)
    .slice(0, SAMPLE_SIZE)
    .filter((pair) => pair === pair.toUpperCase());
  layout.notedPairs = pairs.length === layout.notedTranscripts.length ? pairs : [];
}

function isAmbiguousNote(line: string): boolean {
  return isMatch("transcript_mention", removeMatches("transcript_with_change", line)) && mentionsVariant(line);
}

function mentionsVariant(line: string): boolean {
  const text = removeMatches("numbering_origin", line);
  return isMatch("mention", text) || isMatch("protein", text);
}

function selectColumns(sample: Row[]): Columns {
  const computeScore = (columns: Columns) => {
    const score = sample.reduce((sum, { cells }) => sum + computeDirectness(cells, columns), 0);
    if (score === 0) return 0;
    const titles = findTitles(sample, columns).cells;
    if (columns.length > 1 && computeWidth(titles) > 1) return 1;
    return score * (classifyTitle(getCell(titles, columns[0])) === "alias" ? 3 : 4);
  };
  const length = Math.min(Math.max(0, ...sample.map(({ cells }) => cells.length)), SAMPLE_SIZE);
  const candidates: Columns[] = [...Array.from({ length }, (_, index): Columns => [index]), [0, 1, 2, 3], [0, 1, 3, 4]];
  const scores = candidates.map(computeScore);
  return candidates[scores.indexOf(Math.max(...scores))] ?? [0];
}

// Returns the last of the rows above the first variant that have the most known titles.
function findTitles(sample: Row[], columns: Columns): Row {
  let [best, bestScore]: [Row, number] = [{ number: 0, cells: [] }, 1];
  for (const row of sample) {
    if (computeDirectness(row.cells, columns)) break;
    const [text, usedText] = [joinCells(row.cells), joinCells(selectCells(row.cells, columns))];
    const isNote = isComment(row) && (!text.startsWith("#") || computeWidth(row.cells) === 1);
    if (isNote || isMatch("mention", text) || hasSpreadsheetError(row)) continue;
    // Invalid entries can precede the first valid one. An unknown title has no digit but those of an assembly.
    const isText =
      (!isMatch("digit", usedText) || listAssemblies(usedText).length > 0) &&
      !(usedText && isMatch("missing_value", usedText)) &&
      !isComment(row);
    const score = 2 * row.cells.filter(classifyTitle).length || Number(isText);
    if (score >= bestScore) [best, bestScore] = [row, score];
  }
  return best;
}

function findCoordinateColumns(titles: string[]): Columns | undefined {
  // In an exported list, an entry without a record has no coordinates.
  if (isMatch("answer_titles", titles.join("\t"))) return undefined;
  const roles = titles.map(classifyTitle);
  const missingRoles = COORDINATE_ROLES.filter((role) => !roles.includes(role));
  if (missingRoles.join() === "position" && roles.includes("start"))
    throw createError("ambiguous_start", titles[roles.indexOf("start")]);
  if (missingRoles.length > 0) return undefined;
  for (const role of COORDINATE_ROLES) {
    const equivalentTitles = titles.filter((_, index) => roles[index] === role);
    if (equivalentTitles.length > 1) throw createError("repeated_column", ...equivalentTitles);
  }
  return COORDINATE_ROLES.map((role) => roles.indexOf(role)) as Columns;
}
