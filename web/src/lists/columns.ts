// Builds the variants of a row from the cells that define them, and checks that no other cell contradicts them.

import {
  buildKey,
  computeWidth,
  getCell,
  getNotation,
  joinCells,
  listAssemblies,
  parseNumber,
  parseVariantCell,
  RowError,
  type VariantCell,
} from "./cells";
import { computeDirectness, type Layout, listValues, selectCells } from "./layout";
import { captureGroup, createError, findMatches, isMatch, removeMatches } from "./rules";
import { cleanCells, type Row } from "./text";
import { addTranscript } from "./transcripts";

// Bounds the text of one row's entries, each of which repeats REF.
const MAX_ROW_SIZE = 4 << 20;
const MAX_ALLELE_COUNT = 10_000;

const hasVcfOrder = ({ columns }: Layout) => columns.join() === "0,1,3,4";
const buildTitleKey = (title: string) => `${removeMatches("non_letter", title).toLowerCase()} ${listAssemblies(title)}`;

// Returns one variant for each ALT allele.
export function buildVariants(layout: Layout, row: Row): VariantCell[] {
  const [{ columns }, { cells }] = [layout, row];
  if (hasSurplusCells(layout, cells)) throw new RowError("(surplus cells)");
  if (columns.join() !== "0" && computeWidth(cells) === 1) {
    const variant = parseVariantCell(getCell(cells, 0));
    if (variant && !["change", "gene"].includes(variant.spelling)) return [variant];
  }
  const variant = columns.length === 1 && parseVariantCell(getCell(cells, columns[0]));
  if (variant === undefined) throw new RowError("(no variant)");
  const variants = variant ? [variant] : buildCoordinateVariants(layout, cells);
  const [first] = variants;
  if (!first) return [];
  if (hasOtherVariant(layout, row, variants)) throw new RowError("(several variants)");
  if (first.spelling === "identifier") return [{ ...first, text: addAlleles(layout, cells, first.text) }];
  const position = variant && parseNumber(captureGroup("symbolic_position", first.text) ?? "");
  const end = position ? findEnd(layout, cells, position) : 0;
  if (position && end > position) return [{ ...first, text: `${first.text} END=${end}` }];
  return getNotation(first) === "change" ? [{ ...first, text: addTranscript(layout, cells, first) }] : variants;
}

// Returns whether cells would be lost, such as a second ALT after an unquoted delimiter.
function hasSurplusCells(layout: Layout, cells: string[]): boolean {
  const nextIndex = Math.max(...layout.columns) + 1;
  const isUntitled = cells.length > layout.roles.length || nextIndex >= layout.titleCount;
  return (
    computeWidth(cells) > layout.columnCount || (isUntitled && isMatch("surplus_allele", getCell(cells, nextIndex)))
  );
}

function buildCoordinateVariants(layout: Layout, cells: string[]): VariantCell[] {
  const [contig = "", positionText = "", reference = "", alternate = ""] = selectCells(cells, layout.columns);
  const position = parseNumber(positionText);
  if (!isMatch("contig", contig)) throw new RowError("(invalid contig)");
  if (position === undefined) throw new RowError("(invalid position)");
  if (!isMatch("reference", reference)) throw new RowError("(invalid REF)");
  if (isMatch("reference_block", alternate)) return [];
  const accession = isMatch("mitochondrial_contig", contig) && layout.mitochondrialAccession;
  const contigName = accession || contig.replace(/\.0$/, "");
  // With colons, an accession would be read as SPDI, which is 0-based.
  const prefix = `${contigName}-${position}-${reference}-`;
  const alleles = alternate.split(",").map((allele) => allele.trim());
  const isTooLarge = alleles.length > MAX_ALLELE_COUNT || prefix.length * alleles.length > MAX_ROW_SIZE;
  if (isTooLarge || !alleles.every((allele) => isMatch("alternate", allele))) throw new RowError("(invalid ALT)");
  const variantAlleles = alleles.filter((allele) => !isMatch("placeholder_allele", allele));
  const end = alternate.includes("<") ? findEnd(layout, cells, position) : 0;
  const texts = (variantAlleles.length > 0 ? variantAlleles : alleles).map(
    (allele) => prefix + allele + (end > position && allele.endsWith(">") ? ` END=${end}` : ""),
  );
  return texts.map((text) => ({ spelling: "fields", text, assemblies: [] }));
}

// Returns the number in an end column, or in the third of five untitled ones.
function parseEndCell(layout: Layout, cells: string[]): number | undefined {
  const ends = layout.titleCount <= 1 && hasVcfOrder(layout) ? cells.slice(2, 3) : listValues(layout, cells, "end");
  return ends.map(parseNumber).find((end) => end !== undefined);
}

// Returns the end of a symbolic allele, or 0. Refuses a length that is not a whole number of bases.
function findEnd(layout: Layout, cells: string[], position: number): number {
  const [end, length] = [captureGroup("info_end", joinCells(cells)), captureGroup("info_length", joinCells(cells))];
  if (end) return Number(end);
  if (length) return position + Number(length);
  const cellEnd = parseEndCell(layout, cells);
  if (cellEnd) return cellEnd;
  const index = cells.findIndex((cell, index) => layout.roles[index] === "length" && isMatch("digit", cell));
  if (index < 0) return 0;
  const cellLength = parseNumber(getCell(cells, index).replace(/^-/, ""));
  if (cellLength === undefined || !isMatch("length_title_in_bases", getCell(layout.titles.cells, index)))
    throw new RowError("(invalid position)");
  return position + cellLength;
}

// Returns whether the end of spelled alleles shows that the position is 0-based.
export function hasHalfOpenEnd(layout: Layout, cells: string[]): boolean {
  const [, position = "", reference = "", alternate = ""] = selectCells(cells, layout.columns);
  const end = parseEndCell(layout, cells);
  // A 1-based table ends an insertion at the next base, and ClinVar shifts the end of a deletion within its repeat.
  const lengthChange = getCell(alternate.split(","), 0).length - reference.length;
  const isAmbiguous = lengthChange > 0 || (lengthChange < 0 && isMatch("vcf_position_title", layout.usedTitles));
  if (isAmbiguous && layout.titleCount > 1) return false;
  return end !== undefined && !alternate.includes("<") && parseNumber(position) === end - reference.length;
}

// A table's column in another notation is taken for the same variant.
function hasOtherVariant(layout: Layout, row: Row, variants: VariantCell[]): boolean {
  const { columns, delimiter, roles } = layout;
  const lines = row.multilineText?.split("\n").map((line) => cleanCells(line.split(delimiter), delimiter)) ?? [];
  if (lines.filter((cells) => computeDirectness(cells, columns)).length > 1) return true;
  const laterCells = layout.titleCount <= 1 ? row.cells.slice(Math.max(...columns) + 1) : [];
  const startsFields = (cell: string, index: number) =>
    [1, 2].every((offset) => isMatch("plain_bases", getCell(laterCells, index + offset))) &&
    parseNumber(cell) !== undefined;
  if (laterCells.some(startsFields)) return true;
  // The second position of a structural variant is its other breakpoint.
  const hasSecondPosition = listValues(layout, row.cells, "second_position").some((cell) => isMatch("digit", cell));
  if (hasSecondPosition && !isMatch("structural_allele", variants[0]?.text ?? "")) return true;
  return row.cells.some((cell, index) => {
    if (columns.includes(index) || !isMatch("mention", cell)) return false;
    const title = getCell(layout.titles.cells, index);
    const isUntitled = !title || layout.titleCount <= 1;
    if (roles[index] === "alias" || (isUntitled && index === 2 && hasVcfOrder(layout))) return false;
    const changes = roles[index] === "variant" ? findMatches("embedded_change", cell) : [];
    const other =
      parseVariantCell(cell) ?? parseVariantCell(changes.find((change) => !variants[0]?.text.includes(change)) ?? "");
    const isTableCell = !isUntitled || columns.length > 1 || (other && isColumn(layout, row, other));
    const isComparable = other && variants.some((variant) => getNotation(variant) === getNotation(other));
    const isEqual = isComparable && variants.map(buildKey).includes(buildKey(other));
    if (isEqual && (!isUntitled || columns.length > 1)) return false;
    if (!isUntitled && buildTitleKey(title) === buildTitleKey(layout.usedTitles))
      throw createError("repeated_column", layout.usedTitles, title);
    const isSecond = [roles[index], roles[columns[0]]].includes("second_variant");
    const hasSameAssembly =
      isUntitled || ["", listAssemblies(layout.usedTitles).join()].includes(listAssemblies(title).join());
    return !isTableCell || isSecond || (isComparable && hasSameAssembly);
  });
}

// Returns whether the untitled `other` is a table's cell, and not the next variant of a pasted line.
function isColumn({ delimiter, variantCount }: Layout, { cells }: Row, other: VariantCell): boolean {
  const isTable = delimiter !== " " && variantCount > 1;
  const hasOtherData = cells.some((cell) => cell && !isMatch("mention", cell));
  return delimiter === "\t" || (other.spelling === "identifier" && isTable && hasOtherData);
}

function addAlleles(layout: Layout, cells: string[], identifier: string): string {
  const statedAlleles = listValues(layout, cells, "allele").flatMap(
    (cell) => captureGroup("stated_allele", cell) ?? [],
  );
  const alternates = [listValues(layout, cells, "alternate"), statedAlleles].find(({ length }) => length);
  if (!alternates) return identifier;
  // A column titled `Reference` can hold citations.
  const references = listValues(layout, cells, "reference").filter((cell) => isMatch("plain_bases", cell));
  const alleles = [...references, ...alternates];
  if (alternates.length > 1 || !alleles.every((allele) => isMatch("plain_bases", allele)))
    throw new RowError("(invalid ALT)");
  return [identifier, ...alleles].join(":");
}
