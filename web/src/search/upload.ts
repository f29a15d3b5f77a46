// Turns a file into the `variants` or the `regions` of a query. A VCF file's genotypes stay in the browser.

import { requestJson } from "../api";
import { readLineBatches } from "../lines";
import type { QueryRequest } from "../types";

const ASSEMBLY_HEADER = /^##(contig|reference|assembly|genome_build|fedvar_assembly)=/;
const PLACEHOLDER_ALLELES = ["*", "<*>", "<NON_REF>"];

// What the page knows about a list beyond its query.
export interface UploadNotes {
  fileName: string;
  rowNumbers?: number[];
  // The entries that no sample of the VCF file carries.
  uncarriedIndexes?: number[];
}

interface ReducedLine {
  text: string;
  rowNumber: number;
  isUncarried?: boolean;
}

// Returns one line of five columns for each ALT allele.
function reduceVcfLine(line: string, rowNumber: number): ReducedLine[] {
  if (line.startsWith("##")) return ASSEMBLY_HEADER.test(line) ? [{ text: line, rowNumber }] : [];
  const cells = line.split("\t");
  const samples = cells[8]?.startsWith("GT") ? cells.slice(9) : [];
  const calledAlleles = new Set(samples.flatMap((sample) => sample.split(":", 1)[0]?.split(/[/|]/)));
  return (cells[4] ?? "").split(",").flatMap((allele, index) => {
    const isUncarried = samples.length > 0 && !calledAlleles.has(String(index + 1));
    return PLACEHOLDER_ALLELES.includes(allele)
      ? []
      : { text: [...cells.slice(0, 4), allele].join("\t"), rowNumber, isUncarried };
  });
}

// Returns nothing unless `file` is a VCF file.
async function reduceVcf(file: File): Promise<ReducedLine[] | undefined> {
  const reducedLines: ReducedLine[] = [];
  let [rowNumber, hasTitles] = [0, false];
  for await (const lines of readLineBatches(file.stream())) {
    for (const line of lines) {
      hasTitles ||= line.startsWith("#CHROM\tPOS\tID\tREF\tALT\tQUAL\t");
      if (!hasTitles && !line.startsWith("##")) return undefined;
      reducedLines.push(...reduceVcfLine(line, ++rowNumber));
    }
  }
  return hasTitles ? reducedLines : undefined;
}

export async function uploadList(
  file: File,
  assembly: string,
  signal: AbortSignal,
): Promise<[Partial<QueryRequest>, UploadNotes]> {
  const kind = /\.bed(\.gz|\.txt)?$/i.test(file.name) ? "regions" : "variants";
  const lines = await reduceVcf(file);
  const body = lines ? new Blob([lines.map(({ text }) => text).join("\n")]) : file;
  const path = `/v1/lists?${new URLSearchParams({ kind, assembly, include_rows: "true" })}`;
  const { row_numbers: sentRows = [], ...target } = await requestJson<{ row_numbers?: number[] }>(path, {
    method: "POST",
    body,
    signal,
  });
  const notes = {
    fileName: file.name,
    rowNumbers: sentRows.map((row) => lines?.[row - 1]?.rowNumber ?? row),
    uncarriedIndexes: sentRows.flatMap((row, index) => (lines?.[row - 1]?.isUncarried ? index : [])),
  };
  return [target, notes];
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
