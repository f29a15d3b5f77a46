// The plot and the table of a record list.

import { buildQueryPath, requestJson } from "./api.js";
import { createVariantPlot } from "./charts.js";
import { createElement, createTable, formatCount, formatQuantity, showError } from "./dom.js";

const PAGE_ROW_COUNT = 2000;
const TABLE_ROW_COUNT = 100;

export function createRecordsView({ id, state, result }) {
  const people = formatCount(result.sample_count);
  const titles = ["Contig", "Position", "End", "REF", "ALT", `Carriers among ${people}`, "Alleles", "Homozygous", "Sites"];
  const listCells = (row) => [
    row.contig,
    ...[row.position, row.end].map(formatCount),
    row.ref,
    row.alt,
    ...[row.carrier_count, row.allele_count, row.homozygous_count, row.site_count].map(formatCount),
  ];
  const container = createElement("div", { id: "records" });
  let [rows, cursor] = [result.records, result.next_cursor];

  async function showRows(offset) {
    if (cursor && offset + TABLE_ROW_COUNT > rows.length) {
      const page = await requestJson(`${buildQueryPath(id)}/records?${new URLSearchParams({ cursor, limit: PAGE_ROW_COUNT })}`);
      [rows, cursor] = [rows.concat(page.records), page.next_cursor];
    }
    const tableRows = rows.slice(offset, offset + TABLE_ROW_COUNT);
    const createButton = (label, nextOffset) => {
      const onclick = ({ target }) => {
        target.disabled = true;
        showRows(nextOffset).catch(showError);
      };
      return nextOffset >= 0 && nextOffset < result.variant_count && createElement("button", { type: "button", onclick }, label);
    };
    const total = `${formatQuantity(result.variant_count, "variant")}${state === "partial" ? " at the complete sites" : ""}.`;
    container.replaceChildren(createElement("p", {}, total, cursor && ` The plot has the first ${formatCount(rows.length)}.`));
    if (rows.length === 0) return;
    const range = `Rows ${formatCount(offset + 1)} to ${formatCount(offset + tableRows.length)}`;
    const buttons = [createButton("Previous", offset - TABLE_ROW_COUNT), createButton("Next", offset + TABLE_ROW_COUNT)];
    container.append(
      createVariantPlot(rows.filter((row) => row.contig === tableRows[0].contig)),
      createTable(titles, tableRows.map(listCells)),
      createElement("div", { class: "row actions" }, range, buttons),
    );
  }

  showRows(0).catch(showError);
  return container;
}
