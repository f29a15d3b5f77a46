// Parses a variant list in the browser, so that only its variants are sent. The modules mirror
// `crates/fedvar-tables/src/list` and `clients/python/src/fedvar/lists`. `tests/lists` holds the cases of all three.

import { classifyTitle, computeWidth, getCell, joinCells, RowError } from "./cells";
import { buildVariants } from "./columns";
import { hasHalfOpenEnd } from "./ends";
import {
  computeDirectness,
  excludeLiftedColumns,
  findLayout,
  hasCommentCell,
  type Layout,
  selectCells,
} from "./layout";
import { formatOtherSpellings } from "./other_spellings";
import { captureGroup, createError, isMatch, removeMatches } from "./rules";
import { findRowAssemblies, isOtherVariantComment, parsePosition, type RowAssemblies, Statements } from "./statements";
import { hasSpreadsheetError, isComment, type Row, readRows } from "./text";
import { ANY_GENE, findFallbackGene, listInvalidRowGenes, listTranscriptGenes } from "./transcripts";

interface Entry {
  text: string;
  rowNumber: number;
}

// Returns one entry for each ALT allele of each row. That of an invalid row has only its number and the cause.
export function parseVariants(reducedLines: string[], assembly: string): Entry[] {
  const listText = `${reducedLines.join("\n")}\n`;
  const [layout, statements] = [findLayout(listText), new Statements(assembly)];
  statements.detectHg19(listText);
  excludeLiftedColumns(layout, statements.expected);
  const entries: (Entry & { assemblies?: RowAssemblies })[] = [];
  let [zeroBasedRow, hasPositions, previousVariant] = [0, false, ""];
  const transcriptGenes = new Set<string>();
  for (const row of readRows(listText, layout.delimiter)) {
    const { cells, number: rowNumber } = row;
    const text = joinCells(cells);
    const kind = classifyRow(layout, row, text);
    if (kind === "note" && isMatch("field_definition", text)) continue;
    const description = kind === "titles" ? statements.addTitles(layout, cells) : text;
    if (kind === "note") statements.addNote(text);
    if (kind === "entry") {
      try {
        const variants = buildVariants(layout, row, statements.expected);
        if (!variants[0]) continue;
        const assemblies = findRowAssemblies(layout, cells, variants[0], assembly);
        statements.addRow(variants[0].assemblies.length > 0 ? {} : assemblies);
        const spellings = formatOtherSpellings(layout, cells, variants, statements.expected);
        for (const variant of variants) entries.push({ text: variant.text + spellings, rowNumber, assemblies });
        hasPositions ||= variants[0].spelling === "fields";
        previousVariant = variants[0].text;
        if (computeWidth(cells) > 1)
          for (const gene of listTranscriptGenes(layout, cells, variants[0].text)) transcriptGenes.add(gene);
      } catch (error) {
        if (!(error instanceof RowError)) throw error;
        entries.push({ text: error.message, rowNumber });
        for (const gene of listInvalidRowGenes(layout, cells)) transcriptGenes.add(gene);
        if (!isOtherVariantComment(text, previousVariant))
          statements.addInvalidRow(layout, row, findHeading(layout, row, text, previousVariant !== ""));
      }
    }
    if (hasZeroBasedText(layout, row, description) || hasHalfOpenEnd(layout, cells)) zeroBasedRow ||= rowNumber;
  }
  const isOneBased = isMatch("one_based", layout.usedTitles) && !isMatch("zero_based", layout.usedTitles);
  if (zeroBasedRow && hasPositions && !isOneBased) throw createError("zero_based", zeroBasedRow);
  if (entries.length === 0) throw createError("empty");
  return entries.map(({ text, rowNumber, assemblies }) => {
    const suffix = assemblies && statements.buildSuffix(text, assemblies);
    const gene = transcriptGenes.size > 0 && findFallbackGene(text);
    if (gene && (transcriptGenes.has(gene) || transcriptGenes.has(ANY_GENE)))
      return { text: `row ${rowNumber} (invalid transcript)`, rowNumber };
    const cause = assemblies ? "(several assemblies)" : text;
    return { text: suffix === undefined ? `row ${rowNumber} ${cause}` : text + suffix, rowNumber };
  });
}

// Returns the text of an invalid row that can be a comment, a heading, or the unknown titles of a table.
function findHeading(layout: Layout, row: Row, text: string, hasValidRow: boolean): string {
  if (row.number < layout.titles.number || isComment(row)) return text;
  const hasVariant = computeDirectness(row.cells, layout.columns) > 0;
  const [isSentence, usedText] = [
    isMatch("assembly_sentence", text),
    joinCells(selectCells(row.cells, layout.columns)),
  ];
  // An assembly can be that of a variant with which the cell starts, or of coordinates that precede it.
  const prefixes = [captureGroup("leading_words", usedText) ?? "", removeMatches("unlocated_text", text)];
  const isOwnStatement = prefixes.some((prefix) => isMatch("mention", prefix));
  if ((hasVariant && isMatch("mention", text)) || (hasValidRow && !isSentence && isOwnStatement)) return "";
  if (hasVariant) return usedText;
  if (isSentence || layout.delimiter === " " || row.cells.filter(Boolean).length <= 2) return text;
  return joinCells(row.cells.filter((cell, index) => isNoteCell(layout, index, cell)));
}

// A footer starts at the left. The titled cells after the variant are a row's own data.
function isNoteCell({ columns, columnCount, roles }: Layout, index: number, cell: string): boolean {
  // ClinVar names a copy number variant by its own assembly and cytoband.
  if (isMatch("cytoband_name", cell)) return false;
  if (columns.includes(index)) return true;
  if ((Math.max(...columns) < index && index < columnCount) || ["assembly", "genome"].includes(getCell(roles, index)))
    return false;
  return isMatch("distinct_assembly", cell) && !isMatch("person_identifier", cell) && parsePosition(cell) === undefined;
}

// Ignores a program's options, and words such as "half open" within a variant's free text.
function hasZeroBasedText(layout: Layout, { cells }: Row, text: string): boolean {
  if (!isMatch("zero_based", text) || isMatch("command_line", text)) return false;
  return !computeDirectness(cells, layout.columns) || cells.some((cell) => isMatch("zero_based_cell", cell));
}

// A row with a variant or a spreadsheet error is an entry.
function classifyRow(layout: Layout, row: Row, text: string): "titles" | "note" | "entry" {
  const [{ columns, delimiter, titles }, { cells }] = [layout, row];
  const hasTitleWidth = cells.length === titles.cells.length;
  if (hasTitleWidth && cells.every((cell, index) => cell === titles.cells[index])) return "titles";
  const isInTable = row.number > titles.number;
  if (isMatch("metadata", text))
    return isInTable && delimiter !== " " && computeDirectness(cells, columns) ? "entry" : "note";
  if (isMatch("mention", text) || computeDirectness(cells, columns) || hasSpreadsheetError(row)) return "entry";
  if (!isInTable) return "note";
  if (isTitleRow(layout, row)) return "titles";
  const isFullRow = delimiter !== " " && hasTitleWidth && columns.every((index) => index > 0 && cells[index]);
  return isComment(row) && !isFullRow ? "note" : "entry";
}

// Refuses the titles of a further table unless its columns have the same roles.
function isTitleRow(layout: Layout, row: Row): boolean {
  const roles = row.cells.map(classifyTitle);
  const hasCoordinates = ["contig", "reference", "alternate"].every((role) => roles.includes(role));
  const hasVariants =
    roles[layout.columns[0]] === "variant" || (roles.includes("variant") && roles.filter(Boolean).length > 1);
  if (!hasCoordinates && (!hasVariants || isComment(row))) return false;
  const titleRoles = roles.slice(Number(hasCommentCell(row, layout.delimiter)));
  if (formatDefiningRoles(titleRoles) !== formatDefiningRoles(layout.roles))
    throw createError("changed_titles", row.number);
  return true;
}

const formatDefiningRoles = (roles: string[]) =>
  roles.flatMap((role, index) => (["", "variant", "alias"].includes(role) ? [] : [index, role])).join();
