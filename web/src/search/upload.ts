// Turns a file into the `variants` or the `regions` of a query. The rest of the file stays in the browser.

import { requestJson } from "../api";
import type { QueryRequest } from "../types";
import { loadViewState, storeViewState } from "../view-state";
import { createParser, type Parser } from "./parser";

// What the page knows about a list beyond its query.
export interface UploadNotes {
  fileName: string;
  // It returns to the form with the answer.
  pastedText?: string;
  rowNumbers?: number[];
  // The entries that no sample of the VCF file carries.
  uncarriedIndexes?: number[];
}

// By a column's `name`. An empty role leaves the choice to the parser.
export type ColumnRoles = Record<string, string>;

export interface ParsedList {
  // There are none for VCF and BED, whose roles are fixed.
  columns: { name: string; title: string; role: string | null; examples: string[] }[];
  // The names of all roles.
  roles: string[];
  list?: { entries: string[]; row_numbers: number[]; uncarried_indexes: number[] };
  refusal?: string;
  // The columns that need a role from the user.
  undecided_columns?: string[];
}

export interface Upload {
  file: File;
  // It holds the text of `file`.
  parser: Parser;
  roles: ColumnRoles;
}

const PASTED_FILE_NAME = "Pasted list";
// The tab's storage holds about 5 MB.
const MAX_KEPT_TEXT_SIZE = 1 << 20;

const isBed = (file: File) => /\.bed(\.gz|\.txt)?$/i.test(file.name);

// Returns whether `text` has several cells, or a word such as a name that can be no part of one target.
export async function isTableRow(text: string, signal: AbortSignal): Promise<boolean> {
  // One word needs no download of the parser.
  return /[\s,;|]/.test(text.trim()) && (await createParser(signal))<boolean>("is_table_row", text);
}

export async function readUpload(file: File, signal: AbortSignal): Promise<Upload> {
  const [parser, reader] = [await createParser(signal), file.stream().getReader()];
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    signal.throwIfAborted();
    parser("push_bytes", chunk.value);
  }
  parser("finish_file");
  return { file, parser, roles: {} };
}

// Downloads the assembly's names only if the parser needs them.
export async function parseUpload({ file, parser, roles }: Upload, assembly: string, signal: AbortSignal) {
  const columns = Object.entries(roles).flatMap(([name, role]) => (role ? `${name}=${role}` : []));
  for (;;) {
    const parsed = parser<ParsedList | null>("parse_list", JSON.stringify([assembly, columns.join(), isBed(file)]));
    if (parsed) return parsed;
    parser(
      "set_names",
      JSON.stringify(await requestJson(`/v1/names?${new URLSearchParams({ assembly })}`, { signal })),
    );
  }
}

// Throws the refusal of the list, if there is one.
export async function buildTarget(
  file: File,
  { list, refusal }: ParsedList,
): Promise<[Partial<QueryRequest>, UploadNotes]> {
  if (!list) throw new Error(refusal);
  if (isBed(file)) return [{ regions: list.entries }, { fileName: file.name }];
  const notes = { fileName: file.name, rowNumbers: list.row_numbers, uncarriedIndexes: list.uncarried_indexes };
  const isKept = file.name === PASTED_FILE_NAME && file.size <= MAX_KEPT_TEXT_SIZE;
  return [{ variants: list.entries }, { ...notes, pastedText: isKept ? await file.text() : undefined }];
}

export const createPastedFile = (text: string) => new File([text], PASTED_FILE_NAME);

export const storeUploadNotes = (queryId: string, notes: UploadNotes) => storeViewState(`${queryId}:upload`, notes);

export const loadUploadNotes = (queryId: string) => loadViewState<UploadNotes>(`${queryId}:upload`);
