// Loads every row of a record list, from its TSV export, which is a fifth of the size of its JSON pages.

import { openExport } from "../api";
import { readLineBatches } from "../lines";
import type { Row } from "../types";

// Bounds the page's memory. Of the later rows, only those that add a point to the plot are kept.
export const MAX_TABLE_ROW_COUNT = 1_000_000;
const PLOT_BIN_BASE_COUNT = 100_000;
const UPDATE_INTERVAL_MS = 500;
const TEXT_COLUMNS = ["contig", "ref", "alt", "gene", "transcript", "consequence", "hgvs_c", "hgvs_p"];

// Rows with the same key would be drawn as the same point.
export const computePointKey = (row: Row, binBaseCount: number) =>
  Math.floor(row.position / binBaseCount) * 1000 + Math.round(20 * Math.log10(row.carrier_count || 1));

function parseRow(titles: string[], line: string): Row {
  const row: Record<string, unknown> = {};
  for (const [index, cell] of line.split("\t").entries()) {
    const title = titles[index] ?? "";
    row[title] = cell === "" ? null : TEXT_COLUMNS.includes(title) ? cell : Number(cell);
  }
  return row as unknown as Row;
}

export async function loadRows(id: string, signal: AbortSignal, onUpdate: (rows: Row[]) => void) {
  const response = await openExport(id, "tsv", signal);
  const [rows, pointKeys] = [[] as Row[], new Set<string>()];
  let [titles, updatedAt] = [[] as string[], performance.now()];
  for await (const lines of readLineBatches(response.body ?? new Blob().stream())) {
    for (const line of lines) {
      if (titles.length === 0) {
        if (!line.startsWith("#")) titles = line.split("\t");
        continue;
      }
      const row = parseRow(titles, line);
      const pointKey =
        rows.length >= MAX_TABLE_ROW_COUNT && `${row.contig} ${computePointKey(row, PLOT_BIN_BASE_COUNT)}`;
      if (!pointKey || !pointKeys.has(pointKey)) rows.push(row);
      if (pointKey) pointKeys.add(pointKey);
    }
    if (performance.now() - updatedAt > UPDATE_INTERVAL_MS + rows.length / 500) {
      onUpdate([...rows]);
      updatedAt = performance.now();
    }
  }
  onUpdate(rows);
}
