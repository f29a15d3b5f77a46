// The link, the cancellation and the downloads of one search.

import { buildQueryPath, openExport, sendRequest } from "../api";
import { buildQueryLink } from "../route";
import { loadUploadNotes } from "../search/upload";
import type { QueryDocument } from "../types";
import { ActionButton } from "../widgets";

const TABLE_FORMATS = ["TSV", "JSON", "Parquet"];

// The service starts the error of a list's entry with its index, and only this tab knows the rows of the file.
const nameRows = (text: string, rowNumbers: number[]) =>
  text.replace(/(?<=[\t"])variants\[(\d+)\]/g, (label, index) =>
    rowNumbers[index] ? `row ${rowNumbers[index]},` : label,
  );

async function downloadExport(id: string, format: string, signal: AbortSignal) {
  const response = await openExport(id, format, signal);
  let content = await response.blob().catch(() => Promise.reject(new Error("The download was interrupted")));
  const rowNumbers = loadUploadNotes(id)?.rowNumbers;
  if (rowNumbers && format !== "parquet") content = new Blob([nameRows(await content.text(), rowNumbers)]);
  const link = document.createElement("a");
  link.href = URL.createObjectURL(content);
  link.download = response.headers.get("Content-Disposition")?.split('"')[1] ?? `fedvar.${format}`;
  link.click();
  URL.revokeObjectURL(link.href);
}

export function Actions({ documents }: { documents: QueryDocument[] }) {
  const running = documents.filter(({ state }) => state === "running");
  const cancelQueries = async (signal: AbortSignal) => {
    await Promise.all(running.map(({ id }) => sendRequest(buildQueryPath(id), { method: "DELETE", signal })));
  };
  // The record list, if there is one.
  const exported = running.length === 0 ? documents.findLast(({ result }) => result) : undefined;
  const hasVariants = exported?.query.kind === "records" || exported?.query.variant || exported?.query.variants;
  const grouped = documents.find((document) => document !== exported && document.result?.groups);
  const renderButtons = ({ id }: QueryDocument, formats: string[], prefix = "") =>
    formats.map((name) => (
      <ActionButton
        key={name}
        label={prefix + name}
        action={(signal) => downloadExport(id, name.toLowerCase(), signal)}
      />
    ));
  return (
    <div class="row actions">
      <a href={buildQueryLink(documents.map(({ id }) => id))}>Link to this query</a>
      {running.length > 0 && <ActionButton label="Cancel" action={cancelQueries} />}
      {exported && "Download"}
      {exported && renderButtons(exported, hasVariants ? [...TABLE_FORMATS, "VCF"] : TABLE_FORMATS)}
      {exported && grouped && renderButtons(grouped, TABLE_FORMATS, "Groups as ")}
    </div>
  );
}
