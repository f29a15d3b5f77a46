// Parses a variant list in the browser, so that only its variants are sent. The modules mirror
// `crates/fedvar-tables/src/list` and `clients/python/src/fedvar/lists`. `tests/lists` holds the cases of all three.

import { classifyTitle, computeWidth, joinCells, RowError } from "./cells";
import { buildVariants, hasHalfOpenEnd } from "./columns";
import { computeDirectness, findLayout, hasCommentCell, type Layout, selectCells } from "./layout";
import { createError, isMatch } from "./rules";
import { findRowAssemblies, isOtherVariantComment, type RowAssemblies, Statements } from "./statements";
import { hasSpreadsheetError, isComment, type Row, readRows } from "./text";
import { ANY_GENE, findFallbackGene, listTranscriptGenes } from "./transcripts";

interface Entry {
  text: string;
  rowNumber: number;
}

// Returns one entry for each ALT allele of each row. That of an invalid row has only its number and the cause.
export function parseVariants(reducedLines: string[], assembly: string): Entry[] {
  const listText = `${reducedLines.join("\n")}\n`;
  const [layout, statements] = [findLayout(listText), new Statements(assembly)];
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
        const variants = buildVariants(layout, row);
        if (!variants[0]) continue;
        const assemblies = findRowAssemblies(layout, cells, variants[0], assembly);
        statements.addRow(variants[0].assemblies.length > 0 ? {} : assemblies);
        for (const variant of variants) entries.push({ text: variant.text, rowNumber, assemblies });
        hasPositions ||= variants[0].spelling === "fields";
        previousVariant = variants[0].text;
        if (computeWidth(cells) > 1)
          for (const gene of listTranscriptGenes(layout, cells, variants[0].text)) transcriptGenes.add(gene);
      } catch (error) {
        if (!(error instanceof RowError)) throw error;
        entries.push({ text: error.message, rowNumber });
        if (!isOtherVariantComment(text, previousVariant))
          statements.addNote(findHeading(layout, row, text, previousVariant !== ""));
      }
    }
    if (hasZeroBasedText(layout, row, description) || hasHalfOpenEnd(layout, cells)) zeroBasedRow ||= rowNumber;
  }
  const isOneBased = isMatch("one_based", layout.usedTitles) && !isMatch("zero_based", layout.usedTitles);
  if (zeroBasedRow && hasPositions && !isOneBased) throw createError("zero_based", zeroBasedRow);
  if (entries.length === 0) throw createError("empty");
  return entries.map(({ text, rowNumber, assemblies }) => {
    const suffix = assemblies && statements.buildSuffix(assemblies);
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
  if (isMatch("mention", text) && (hasVariant || (hasValidRow && !isMatch("assembly_sentence", text)))) return "";
  const isHeading = layout.delimiter === " " || row.cells.filter(Boolean).length <= 2;
  return isHeading ? text : joinCells(selectCells(row.cells, layout.columns));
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
