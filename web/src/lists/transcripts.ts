// The transcript or the gene of a row's `c.` or `n.` change.

import { computeWidth, getCell, joinCells, parseVariantCell, RowError, type VariantCell } from "./cells";
import { computeDirectness, type Layout, listValues } from "./layout";
import { captureGroup, findMatches, isMatch, removeMatches } from "./rules";

// Stands for the gene of a transcript whose row names none.
export const ANY_GENE = "*";

// Returns `variant` on the transcript that its row states, or else on its gene.
export function addTranscript(layout: Layout, cells: string[], { spelling, text }: VariantCell): string {
  let stated = listTranscriptCells(layout, cells, spelling).map(findCellTranscript);
  const [own] = findMatches("transcript", text);
  if (own) {
    // RefSeq and Ensembl name one transcript differently.
    const comparable = stated.filter((name) => name.slice(0, 2).toUpperCase() === own.slice(0, 2).toUpperCase());
    // A word before the transcript can be a gene or a person.
    return (captureGroup("word_before_transcript", text) ?? text).replace(own, selectTranscript([own, ...comparable]));
  }
  if (stated.includes("")) throw new RowError("(invalid transcript)");
  const titleNames = findMatches("transcript_mention", layout.usedTitles);
  if (titleNames.length === 1) stated.push(...titleNames);
  const otherCells = cells.filter((_, index) => layout.roles[index] !== "alias");
  if (stated.length === 0) stated = otherCells.map(findCellTranscript).filter(Boolean);
  if (stated.length === 0) {
    const isRequired = layout.hasAmbiguousTranscript || (spelling === "change" && layout.hasTranscripts);
    if (isRequired || otherCells.some((cell) => isMatch("transcript_mention", cell)))
      throw new RowError("(invalid transcript)");
  }
  const change = captureGroup("change", text) ?? "";
  const ownGene = text.slice(0, text.length - change.length).replace(/[ :(),;]+$/, "");
  const genes = ownGene ? [ownGene] : listGenes(layout, cells);
  const gene = genes.length === 1 && genes[0];
  if (stated.length === 0) {
    const pairs = layout.notedPairs.filter((pair) => captureGroup("leading_gene", pair) === gene);
    stated = pairs.length > 0 ? pairs.flatMap((pair) => findMatches("transcript", pair)) : layout.notedTranscripts;
  }
  if (stated.length > 0)
    return `${selectTranscript(stated)}${gene && !isMatch("gene_identifier", gene) ? `(${gene})` : ""}:${change}`;
  if (!gene) throw new RowError("(invalid transcript)");
  return spelling === "gene" ? text : `${gene}:${change}`;
}

// Returns `other` as `addTranscript` does, but without a word before the change that can be a person's name, or "".
export function formatGeneChange(layout: Layout, cells: string[], other: VariantCell): string {
  const word = captureGroup("leading_gene", other.text) ?? "";
  const genes = listGenes(layout, cells).map((gene) => gene.toUpperCase());
  const isSymbol = genes.length === 0 && word.replaceAll("orf", "ORF") === word.toUpperCase();
  const isWordKept = other.spelling !== "gene" || isSymbol || genes.includes(word.toUpperCase());
  const change = isWordKept ? other : parseVariantCell(captureGroup("change", other.text) ?? "");
  try {
    return change ? addTranscript(layout, cells, change) : "";
  } catch (error) {
    if (error instanceof RowError) return "";
    throw error;
  }
}

// In a MAF file, a change without a transcript is on that of `Transcript_ID`, and `RefSeq` has its cross-references.
function listTranscriptCells(layout: Layout, cells: string[], spelling: string): string[] {
  const findCell = (name: "maf_transcript_title" | "maf_refseq_title") =>
    cells[layout.titles.cells.findIndex((title) => isMatch(name, title))] ?? "";
  const values = listValues(layout, cells, "transcript");
  const isAmbiguous = values.length > 1 && spelling !== "transcript";
  if (!isAmbiguous || !isMatch("ensembl_transcript", findCell("maf_transcript_title"))) return values;
  return values.filter((cell) => cell !== findCell("maf_refseq_title") || isMatch("ensembl_transcript", cell));
}

// Returns `other` on the one transcript of its cell, or else of its title and the transcript columns, or "".
export function formatStatedChange(layout: Layout, cells: string[], other: VariantCell, index: number): string {
  const names = findMatches("transcript", other.text).slice(0, 1);
  if (names.length === 0) {
    names.push(...findMatches("transcript_mention", getCell(layout.titles.cells, index)));
    names.push(...listTranscriptCells(layout, cells, other.spelling).map(findCellTranscript));
  }
  const change = captureGroup("change", other.text);
  try {
    return names.length > 0 && change ? `${selectTranscript(names)}:${change}` : "";
  } catch (error) {
    if (error instanceof RowError) return "";
    throw error;
  }
}

// Returns the row's genes in upper case, if its `entry` has a transcript.
export function listTranscriptGenes(layout: Layout, cells: string[], entry: string): string[] {
  if (!isMatch("transcript", entry)) return [];
  const genes = [
    captureGroup("gene_before_change", entry),
    captureGroup("leading_gene", getCell(cells, layout.columns[0])),
    listGenes(layout, cells)[0],
  ];
  const names = genes.flatMap((gene) => (gene && !isMatch("transcript", gene) ? gene.toUpperCase() : []));
  return names.length > 0 ? names : [ANY_GENE];
}

// Returns the genes in upper case for which an invalid row can state the transcript of other rows.
export function listInvalidRowGenes(layout: Layout, cells: string[]): string[] {
  if (computeWidth(cells) === 1) {
    const line = getCell(cells, 0);
    if (isMatch("transcript_mention", removeMatches("transcript_with_position", line))) return [ANY_GENE];
    return isMatch("comment", line) ? [] : listTranscriptGenes(layout, cells, line);
  }
  const hasVariant = computeDirectness(cells, layout.columns) > 0;
  const isStatement = (cell: string, index: number) =>
    isMatch("transcript_mention", cell) &&
    (!hasVariant || layout.roles[index] === "transcript" || findCellTranscript(cell));
  if (!cells.some(isStatement)) return [];
  const genes = listGenes(layout, cells).map((gene) => gene.toUpperCase());
  return genes.length > 0 ? genes : [ANY_GENE];
}

// Returns the gene in upper case if the query would resolve `entry` on that gene's main transcript, or else "".
export const findFallbackGene = (entry: string) =>
  isMatch("transcript", entry) ? "" : (captureGroup("gene_before_change", entry) ?? "").toUpperCase();

function findCellTranscript(cell: string): string {
  const [name] = findMatches("transcript", cell);
  return name && (isMatch("transcript_cell", cell) || parseVariantCell(cell)) ? name : "";
}

// Returns the one transcript of `names`, with its version if any has one.
function selectTranscript(names: string[]): string {
  const longest = names.reduce((longest, name) => (name.length > longest.length ? name : longest));
  if (!isMatch("transcript", longest)) throw new RowError("(invalid transcript)");
  const spellings = [longest.toUpperCase(), longest.toUpperCase().split(".")[0]];
  if (names.some((name) => !spellings.includes(name.toUpperCase()))) throw new RowError("(several transcripts)");
  return longest;
}

// Returns nothing if the cells can have moved, because another column's text would be sent as the gene.
function listGenes(layout: Layout, cells: string[]): string[] {
  if (layout.titleCount <= 1)
    return parseVariantCell(joinCells(cells))?.spelling === "gene" && layout.columns[0] === 1 ? cells.slice(0, 1) : [];
  const canBeShifted = layout.delimiter === " " || cells.length > layout.roles.length;
  if (canBeShifted && layout.roles[layout.columns[0]] !== "variant") return [];
  const genes = [...new Set(listValues(layout, cells, "gene").filter((cell) => isMatch("gene", cell)))];
  const symbols = genes.filter((gene) => !isMatch("gene_identifier", gene));
  return symbols.length > 0 ? symbols : genes;
}
