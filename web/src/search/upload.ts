// Turns a file into the `variants` or the `regions` of a query. The rest of the file stays in the browser.

import { readLineBatches } from "../lines";
import { cleanCell, parseVariantCell } from "../lists/cells";
import { parseVariants } from "../lists/entries";
import { parseRegions } from "../lists/regions";
import { createError, isMatch } from "../lists/rules";
import { createLineReducer } from "../lists/text";
import type { QueryRequest } from "../types";

// What the page knows about a list beyond its query.
export interface UploadNotes {
  fileName: string;
  rowNumbers?: number[];
  // The entries that no sample of the VCF file carries.
  uncarriedIndexes?: number[];
}

// Returns the ALT alleles that no sample carries, if `line` is a VCF line in which every sample has a full call.
function listUncarriedAlleles(line: string): string[] {
  const cells = line.split("\t");
  if (cells.length < 10 || !/^GT(:|$)/.test(cells[8] ?? "")) return [];
  const calledAlleles = new Set(cells.slice(9).flatMap((sample) => sample.split(":", 1)[0]?.split(/[/|]/)));
  if (calledAlleles.has(".")) return [];
  return (cells[4] ?? "").split(",").filter((_, index) => !calledAlleles.has(String(index + 1)));
}

// The words without a digit that a target can have.
const TARGET_WORD =
  /^(?:[acgtn]+|(?:chr)?(?:[xy]|xy|mt?)|chr|chromosome|build|to|bp|k|[km]bp?|del|dup|ins|inv|delins|fs|p|het|hom|hemi|\w+zygous|mosaic)$/i;
const DATE = /^(?:\d{4}[-./]\d\d?[-./]\d\d?|\d\d?[-./]\d\d?[-./](?:\d\d){1,2})$/;

// Returns whether a word of `words`, such as a name or a date, can be no part of one target.
function hasOtherWord(words: string[]): boolean {
  return words.some((word, index) => {
    const [text, nextWord] = [word.replace(/^[("']+|[)"',.:;]+$/g, ""), words[index + 1] ?? ""];
    const isGene = /^\(?[cnpr][.]/i.test(nextWord) || (words.length === 2 && isMatch("assembly_cell", nextWord));
    const isName = /^\p{L}[\p{L}'-]*$/u.test(text) && !TARGET_WORD.test(text) && !isGene;
    return isName || DATE.test(text);
  });
}

// Returns whether `text` has several cells, and more than one variant or region.
export function isTableRow(text: string): boolean {
  const cell = cleanCell(text).replace(/[,;]$/, "");
  const [variant, words] = [parseVariantCell(cell), cell.split(" ")];
  // A gene before a transcript is in upper case, or has a digit.
  if (variant)
    return isMatch("word_before_transcript", variant.text) && /^\D*[a-z]\D*$/.test(variant.text.split(" ")[0] ?? "");
  if (/^\S+ [\d,]+ [\d,]+$/.test(cell)) return false;
  if (text.trim().includes("\t") || /[;|]|,(?!\d{3})/.test(cell) || (cell.match(/ [^\d-]/g) ?? []).length > 3)
    return true;
  const hasCoordinates = (word: string) =>
    ["fields", "spdi", "genomic"].includes(parseVariantCell(word)?.spelling ?? "");
  return words.length > 1 && (hasOtherWord(words) || words.some(hasCoordinates));
}

export async function uploadList(
  file: File,
  assembly: string,
  signal: AbortSignal,
): Promise<[Partial<QueryRequest>, UploadNotes]> {
  const [lines, uncarriedAlleles, reduceLine] = [[] as string[], new Map<number, string[]>(), createLineReducer()];
  for await (const batch of readLineBatches(file.stream())) {
    signal.throwIfAborted();
    for (const line of batch) {
      if (line.includes("\0")) throw createError("binary");
      lines.push(reduceLine(line.replace(/^\ufeff+/, "")));
      const alleles = lines.at(-1) ? listUncarriedAlleles(line) : [];
      if (alleles.length > 0) uncarriedAlleles.set(lines.length, alleles);
    }
  }
  if (/\.bed(\.gz|\.txt)?$/i.test(file.name))
    return [{ regions: parseRegions(lines, assembly) }, { fileName: file.name }];
  const entries = parseVariants(lines, assembly);
  const uncarriedIndexes = entries.flatMap(({ text, rowNumber }, index) =>
    uncarriedAlleles.get(rowNumber)?.some((allele) => text.split(" ")[0]?.endsWith(`-${allele}`)) ? index : [],
  );
  const notes = { fileName: file.name, rowNumbers: entries.map(({ rowNumber }) => rowNumber), uncarriedIndexes };
  return [{ variants: entries.map(({ text }) => text) }, notes];
}

// The notes of earlier lists make room if the storage is full.
export function storeUploadNotes(queryId: string, notes: UploadNotes) {
  const storeNotes = () => sessionStorage.setItem(`upload:${queryId}`, JSON.stringify(notes));
  try {
    storeNotes();
  } catch {
    for (const key of Object.keys(sessionStorage)) if (key.startsWith("upload:")) sessionStorage.removeItem(key);
    storeNotes();
  }
}

export const loadUploadNotes = (queryId: string): UploadNotes | null =>
  JSON.parse(sessionStorage.getItem(`upload:${queryId}`) ?? "null");
