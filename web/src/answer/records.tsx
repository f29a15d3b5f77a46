// The plot and the table of a record list.

import { useCallback, useEffect, useMemo, useState } from "preact/hooks";
import {
  abbreviateBases,
  formatCarriers,
  formatCount,
  formatNames,
  formatPercent,
  formatQuantity,
  formatVariant,
} from "../format";
import { useResource, useStoredState, useTask } from "../hooks";
import { buildSearchLink } from "../route";
import { type Column, createTextMatcher, FilterInput, Table } from "../table";
import type { Catalog, Gene, QueryDocument, QueryRequest, QueryResult, Row } from "../types";
import { Card, ErrorMessage, Select } from "../widgets";
import { formatConsequence } from "./consequences";
import { listCoverageNotes } from "./notes";
import { BY_CONSEQUENCE, BY_TYPE, VariantPlot } from "./plot";
import { loadRows, MAX_TABLE_ROW_COUNT } from "./rows";
import { PartialWarning } from "./sites";

interface RecordsProps {
  document: QueryDocument;
  // The options that a link to a variant keeps.
  scope: QueryRequest;
}

// The first one colors the plot.
const WITH_CONSEQUENCES = [BY_CONSEQUENCE, BY_TYPE] as const;
const WITHOUT_CONSEQUENCES = [BY_TYPE] as const;

// Exceeds the length of every contig.
const CONTIG_STRIDE = 2 ** 36;

const formatChange = ({ hgvs_p, hgvs_c }: Row) => hgvs_p ?? (hgvs_c && abbreviateBases(hgvs_c));

function listColumns(scope: QueryRequest, rows: Row[]): Column<Row>[] {
  const contigOffsets = new Map<string, number>();
  for (const { contig } of rows)
    if (!contigOffsets.has(contig)) contigOffsets.set(contig, contigOffsets.size * CONTIG_STRIDE);
  const renderVariant = (row: Row) => (
    <>
      <a href={buildSearchLink(formatVariant(row), scope)}>
        {row.contig}:{formatCount(row.position)}
        {row.alt.startsWith("<") && row.end > row.position && `-${formatCount(row.end)}`}{" "}
        {abbreviateBases(`${row.ref}>${row.alt}`)}
      </a>
      <div class="narrow muted" data-text={[!scope.gene && row.gene, formatChange(row)].filter(Boolean).join(" ")} />
    </>
  );
  return [
    { title: "Variant", getValue: (row) => (contigOffsets.get(row.contig) ?? 0) + row.position, render: renderVariant },
    { title: "Gene", getValue: (row) => (scope.gene ? undefined : row.gene), isOptional: true, isSecondary: true },
    { title: "Change", getValue: (row) => formatChange(row), isOptional: true, isSecondary: true },
    { title: "Consequence", getValue: (row) => formatConsequence(row.consequence), isOptional: true, isName: true },
    { title: "Carriers", getValue: (row) => row.carrier_count, render: formatCarriers },
    {
      title: "Frequency",
      getValue: (row) => row.carrier_frequency,
      render: (row) => formatPercent(row.carrier_frequency),
    },
    { title: "Alleles", getValue: (row) => row.allele_count, isSecondary: true },
    {
      title: "Allele frequency",
      getValue: (row) => row.allele_frequency,
      render: (row) => formatPercent(row.allele_frequency),
      isSecondary: true,
    },
    {
      title: "Homozygous",
      getValue: (row) => row.homozygous_count,
      render: (row) => formatCount(row.homozygous_count),
      isSecondary: true,
    },
    { title: "Without a call", getValue: (row) => row.missing_sample_count, isSecondary: true },
    { title: "Sites", getValue: (row) => row.site_count, isSecondary: true },
  ];
}

function RecordBrowser({ document, scope, result }: RecordsProps & { result: QueryResult }) {
  const [rows, setRows] = useState(result.records ?? []);
  const [pattern, setPattern] = useStoredState(`${document.id}:pattern`, "");
  const [rowClass, setRowClass] = useStoredState(`${document.id}:class`, "");
  const [{ isRunning, error }, startTask] = useTask();
  const { id, query } = document;
  const genePath =
    query.gene &&
    `/v1/assemblies/${encodeURIComponent(query.assembly)}/genes?${new URLSearchParams({ name: query.gene })}`;
  const gene = useResource<Gene>(genePath).body;
  const startLoading = useCallback(() => startTask((signal) => loadRows(id, signal, setRows)), [id, startTask]);
  useEffect(() => {
    if (result.next_cursor) startLoading();
  }, [result.next_cursor, startLoading]);

  const classifications = query.include_consequences ? WITH_CONSEQUENCES : WITHOUT_CONSEQUENCES;
  const columns = useMemo(() => listColumns(scope, rows), [scope, rows]);
  const [tableRows, plotRows] = useMemo(() => {
    const matchesText = createTextMatcher(pattern);
    const isShown = (row: Row) =>
      (!rowClass || classifications.some(({ classifyRow }) => classifyRow(row) === rowClass)) &&
      (!pattern ||
        matchesText(
          [formatVariant(row), row.gene, row.hgvs_c, row.hgvs_p, formatConsequence(row.consequence)].join(" "),
        ));
    const shownRows = rows.slice(0, MAX_TABLE_ROW_COUNT).filter(isShown);
    return [shownRows, shownRows.concat(rows.slice(MAX_TABLE_ROW_COUNT).filter(isShown))];
  }, [rows, pattern, rowClass, classifications]);
  const loadedCount = Math.min(rows.length, MAX_TABLE_ROW_COUNT);

  return (
    <>
      <div class="row">
        <p role="status">
          {formatQuantity(result.variant_count, "variant")}
          {document.state === "partial" && " at the complete sites"}.
          {loadedCount !== result.variant_count &&
            ` The table has the first ${formatCount(loadedCount)}${isRunning ? "; loading the rest" : ""}.`}
          {tableRows.length < loadedCount && ` ${formatCount(tableRows.length)} shown.`}
        </p>
        {error && (
          <button type="button" onClick={startLoading}>
            Load the rest
          </button>
        )}
        <ErrorMessage error={error} />
      </div>
      <VariantPlot rows={plotRows} gene={gene} classification={classifications[0]} />
      <div class="row">
        <FilterInput value={pattern} onChange={setPattern} />
        <Select
          label="Show"
          value={rowClass}
          options={[["", "Every type"], ...classifications.flatMap(({ classes }) => classes.map(({ name }) => [name]))]}
          onChange={setRowClass}
        />
      </div>
      <Table columns={columns} items={tableRows} filterKey={`${rowClass} ${pattern}`} stateKey={id} />
    </>
  );
}

// A dataset that is counted can still allow no rows, so the record list has notes of its own.
function listRecordNotes({ uncounted_datasets: ids, ...result }: QueryResult, shownNotes: string[]): string[] {
  const notes = listCoverageNotes(result).filter((note) => !shownNotes.includes(note));
  return ids?.length ? [`A variant was found, but cannot be listed, in: ${formatNames(ids)}.`, ...notes] : notes;
}

// `shownNotes` are the coverage notes of the verdict above the card.
export function RecordsCard({
  document,
  scope,
  shownNotes,
  catalog,
}: RecordsProps & { shownNotes: string[]; catalog: Catalog }) {
  const result = document.state === "running" ? undefined : document.result;
  return (
    <Card id="records" title="Variants">
      {document.query !== scope && <PartialWarning document={document} catalog={catalog} />}
      {document.state === "running" && <p>Reading the sites.</p>}
      <ErrorMessage error={document.error?.message} />
      {result && listRecordNotes(result, shownNotes).map((note) => <p key={note}>{note}</p>)}
      {result &&
        (result.variant_count ? (
          <RecordBrowser document={document} scope={scope} result={result} />
        ) : (
          !result.uncounted_datasets?.length && <p>No variant is listed.</p>
        ))}
    </Card>
  );
}
