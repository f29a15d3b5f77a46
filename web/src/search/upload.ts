// Turns a file into the `variants` or the `regions` of a query. The rest of the file stays in the browser.

import { readLineBatches } from "../lines";
import { cleanCell, parseVariantCell } from "../lists/cells";
import { parseVariants } from "../lists/entries";
import { parseRegions } from "../lists/regions";
import { createError } from "../lists/rules";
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

// Returns whether `text` has several cells, and more than one variant or region.
export function isTableRow(text: string): boolean {
  const cell = cleanCell(text).replace(/[,;]$/, "");
  if (parseVariantCell(cell) || /^\S+ [\d,]+ [\d,]+$/.test(cell)) return false;
  return text.trim().includes("\t") || /[;|]|,(?!\d{3})/.test(cell) || (cell.match(/ [^\d-]/g) ?? []).length > 3;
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
