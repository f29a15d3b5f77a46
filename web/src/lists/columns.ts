// Builds the variants of a row from the cells that define them, and checks that no other cell contradicts them.

import {
  buildKey,
  computeWidth,
  getCell,
  getNotation,
  listAssemblies,
  parseNumber,
  parseVariantCell,
  RowError,
  type VariantCell,
} from "./cells";
import { addEnd, hasSpan, listEnds } from "./ends";
import { computeDirectness, hasVcfOrder, type Layout, listValues, selectCells } from "./layout";
import { captureGroup, createError, findMatches, isMatch, removeMatches } from "./rules";
import { hasOtherPosition, isOtherMarker } from "./statements";
import { cleanCells, type Row } from "./text";
import { addTranscript } from "./transcripts";

// Bounds the text of one row's entries, each of which repeats REF.
const MAX_ROW_SIZE = 4 << 20;
const MAX_ALLELE_COUNT = 10_000;

const buildTitleKey = (title: string) => `${removeMatches("non_letter", title).toLowerCase()} ${listAssemblies(title)}`;

// Returns one variant for each ALT allele. `expected` is the assembly of the query.
export function buildVariants(layout: Layout, row: Row, expected: string[]): VariantCell[] {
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
  if (hasOtherVariant(layout, row, variants, expected)) throw new RowError("(several variants)");
  if (first.spelling === "identifier") return [{ ...first, text: addAlleles(layout, cells, first.text) }];
  if (getNotation(first) === "change") return [{ ...first, text: addTranscript(layout, cells, first) }];
  return variant ? [{ ...first, text: addEnd(layout, cells, first.text) }] : variants;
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
  const ends = alleles.some(hasSpan) ? listEnds(layout, cells, position, alleles.length) : [];
  const hasVariant = alleles.some((allele) => !isMatch("placeholder_allele", allele));
  return alleles.flatMap((allele, index) => {
    const text = prefix + allele + (ends[index] && hasSpan(allele) ? ` END=${ends[index]}` : "");
    return hasVariant && isMatch("placeholder_allele", allele) ? [] : { spelling: "fields", text, assemblies: [] };
  });
}

// A table's column in another notation is taken for the same variant, unless its position contradicts that.
function hasOtherVariant(layout: Layout, row: Row, variants: VariantCell[], expected: string[]): boolean {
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
    if (columns.length > 1 && isMatch("marker_title", title)) {
      const marker = parseVariantCell(cell);
      return marker && isOtherMarker(variants, marker);
    }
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
    if (!isTableCell || isSecond || (isComparable && hasSameAssembly)) return true;
    if (!other) return variants[0] && isOtherLegacyName(layout, variants[0], cell, title);
    return hasOtherPosition(layout, variants, other, index, expected);
  });
}

// Returns whether `cell` is the legacy name of another intronic substitution than `variant`.
function isOtherLegacyName(layout: Layout, variant: VariantCell, cell: string, title: string): boolean {
  const bases = captureGroup("legacy_intronic_name", cell);
  if (!bases) return false;
  const ownBases = captureGroup("intronic_bases", variant.text) ?? "";
  const [key, ownKey] = [bases, ownBases].map((text) => removeMatches("non_letter", text).toLowerCase());
  return (
    isMatch("parent_titles", `${layout.usedTitles}\t${title}`) ||
    (getNotation(variant) === "change" && key !== ownKey && !isMatch("alias_title", title))
  );
}

// Returns whether the untitled `other` is a table's cell, and not the next variant of a pasted line.
function isColumn({ delimiter, variantCount }: Layout, { cells }: Row, other: VariantCell): boolean {
  const isTable = delimiter !== " " && variantCount > 1;
  const hasOtherData = cells.some((cell) => cell && !isMatch("mention", cell));
  return delimiter === "\t" || (other.spelling === "identifier" && isTable && hasOtherData);
}

function addAlleles(layout: Layout, cells: string[], identifier: string): string {
  const stated = listValues(layout, cells, "allele").flatMap((cell) => captureGroup("stated_allele", cell) ?? []);
  let statedAlleles = [...new Set(stated)];
  // A column titled `Reference` can hold citations.
  const references = listValues(layout, cells, "reference").filter((cell) => isMatch("plain_bases", cell));
  // MAF has both alleles of the genotype, and writes those of an indel without the anchor base.
  if (statedAlleles.length > 1) statedAlleles = statedAlleles.filter((allele) => !references.includes(allele));
  const isEmptyAllele = (cell: string, index: number) =>
    ["reference", "allele"].includes(getCell(layout.roles, index)) && isMatch("empty_allele", cell);
  if (cells.some(isEmptyAllele)) {
    // An annotator gives an indel the rsID of any variant at its position.
    const isIndel = references.length + statedAlleles.length > 0 || layout.roles[layout.columns[0]] === "alias";
    if (isIndel && listValues(layout, cells, "alternate").length === 0) throw new RowError("(invalid ALT)");
    statedAlleles = [];
  }
  const alternates = [listValues(layout, cells, "alternate"), statedAlleles].find(({ length }) => length);
  if (!alternates) return identifier;
  const alleles = [...references, ...alternates];
  if (alternates.length > 1 || !alleles.every((allele) => isMatch("plain_bases", allele)))
    throw new RowError("(invalid ALT)");
  return [identifier, ...alleles].join(":");
}
