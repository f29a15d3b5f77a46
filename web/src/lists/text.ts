// Reads the lines of a list as rows.

import { cleanCell, joinCells } from "./cells";
import { createError, isMatch } from "./rules";

const MAX_COLUMN_COUNT = 16_384;

export interface Row {
  // As a spreadsheet counts: from 1, with empty rows.
  number: number;
  cells: string[];
  // The row's text, if a quoted cell has a line break.
  multilineText?: string;
}

export const hasSpreadsheetError = ({ cells }: Row) =>
  cells.some((cell) => isMatch("spreadsheet_error", cell) && cell === cell.toUpperCase());

export const isComment = (row: Row) => isMatch("comment", joinCells(row.cells)) && !hasSpreadsheetError(row);

// The reducer drops a VCF file's samples, and removes the quotation marks of metadata, which is not CSV.
export function createLineReducer(): (line: string) => string {
  let isVcf = false;
  return (line) => {
    isVcf ||= isMatch("vcf_titles", line);
    const cutLine = (count: number) => (isVcf ? line.split("\t", count).join("\t") : line);
    const fields = cutLine(5);
    if (isVcf && isMatch("reference_block", fields)) return "";
    // INFO has the end of a symbolic allele.
    const text = fields.startsWith("#") || fields.includes("<") ? cutLine(8) : fields;
    return isMatch("metadata", text) ? text.replaceAll('"', "") : text;
  };
}

// Yields the cleaned cells of each row that is not empty. `text` ends with a line break.
// As in the CSV readers of Rust and Python, text after a closing quotation mark belongs to the cell.
export function* readRows(text: string, delimiter: string): Generator<Row> {
  const cellPattern = new RegExp(`(?:"([^"]*(?:""[^"]*)*)")?(?!")([^${delimiter}\n]*)([${delimiter}\n])`, "y");
  for (let number = 1; cellPattern.lastIndex < text.length; number++) {
    const record: string[] = [];
    for (let isLast = false; !isLast;) {
      const match = cellPattern.exec(text);
      if (!match) throw createError("unclosed_quote", number);
      record.push((match[1] ?? "").replaceAll('""', '"') + match[2]);
      isLast = match[3] === "\n";
    }
    if (record.length > MAX_COLUMN_COUNT) throw createError("too_wide", number, MAX_COLUMN_COUNT);
    const cells = cleanCells(record, delimiter);
    const multilineText = record.some((cell) => cell.includes("\n")) ? record.join(delimiter) : undefined;
    if (cells.some(Boolean)) yield { number, cells, multilineText };
  }
}

export const cleanCells = (cells: string[], delimiter: string) =>
  cells.filter((cell) => cell || delimiter !== " ").map(cleanCell);
