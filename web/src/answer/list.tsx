// The table of a variant list.

import { useMemo } from "preact/hooks";
import { abbreviateBases, formatCarriers, formatPercent, formatQuantity } from "../format";
import { useStoredState } from "../hooks";
import { buildSearchLink } from "../route";
import type { UploadNotes } from "../search/upload";
import { type Column, createTextMatcher, FilterInput, Table } from "../table";
import type { ListEntry, QueryRequest } from "../types";
import { Card, Select, StateLabel } from "../widgets";
import { describeConsequence } from "./consequences";
import { listCoverageNotes, listReasons } from "./notes";

interface Item {
  entry: ListEntry;
  rowNumber: number;
  isUncarried: boolean;
}

const getVerdict = (entry: ListEntry) => entry.verdict ?? "error";
const isDecided = (entry: ListEntry) => entry.verdict === "present" || entry.verdict === "absent";

// Returns each verdict that occurs, with a label such as "25 absent".
export function countVerdicts(entries: ListEntry[]): string[][] {
  return ["present", "absent", "inconclusive", "error"].flatMap((verdict) => {
    const entryCount = entries.filter((entry) => getVerdict(entry) === verdict).length;
    return entryCount > 0
      ? [[verdict, formatQuantity(entryCount, verdict, verdict === "error" ? "errors" : verdict)]]
      : [];
  });
}

function formatNotes({ entry, rowNumber }: Item, rowTitle: string): string {
  const related = entry.related_variants?.map(({ variant }) => `Related: ${abbreviateBases(variant)}.`) ?? [];
  const groups = (entry.groups ?? [])
    .filter((group) => group.carrier_count || group.has_withheld_calls)
    .map(
      (group) =>
        `${Object.values(group.values)
          .map((value) => value ?? "(none)")
          .join(", ")}: ${formatCarriers(group)}.`,
    );
  const notes = [
    describeConsequence(entry) ?? [],
    ...listReasons(entry),
    ...groups,
    ...related,
    ...listCoverageNotes(entry),
  ];
  return entry.error?.message.replace(/^variants\[\d+\]/, `${rowTitle} ${rowNumber},`) ?? notes.flat().join(" ");
}

function listColumns(query: QueryRequest, rowTitle: string): Column<Item>[] {
  function renderVariant(item: Item) {
    const { input, variant } = item.entry;
    const isRespelled = variant && !createTextMatcher(input)(variant);
    return (
      <>
        {variant ? <a href={buildSearchLink(variant, query)}>{abbreviateBases(variant)}</a> : abbreviateBases(input)}
        {isRespelled && <span class="muted"> from {abbreviateBases(input)}</span>}
        {item.isUncarried && <span class="badge">not carried in the file</span>}
        <div class="muted">{formatNotes(item, rowTitle)}</div>
      </>
    );
  }
  const columns: Column<Item>[] = [
    { title: rowTitle, getValue: (item) => item.rowNumber, isName: true },
    { title: "Variant", getValue: ({ entry }) => entry.variant ?? entry.input, render: renderVariant },
    {
      title: "Verdict",
      getValue: ({ entry }) => getVerdict(entry),
      render: ({ entry }) => <StateLabel state={getVerdict(entry)} />,
    },
  ];
  if (query.kind !== "count")
    return [...columns, { title: "Covered people", getValue: ({ entry }) => entry.sample_count }];
  return [
    ...columns,
    {
      title: "Carriers",
      getValue: ({ entry }) => entry.carrier_count,
      render: ({ entry }) => isDecided(entry) && formatCarriers(entry),
    },
    {
      title: "Frequency",
      getValue: ({ entry }) => entry.carrier_frequency,
      render: ({ entry }) => isDecided(entry) && formatPercent(entry.carrier_frequency),
      isSecondary: true,
    },
  ];
}

export function ListCard({
  id,
  entries,
  query,
  upload,
}: {
  id: string;
  entries: ListEntry[];
  query: QueryRequest;
  upload: UploadNotes | null;
}) {
  const [pattern, setPattern] = useStoredState(`${id}:pattern`, "");
  const [verdict, setVerdict] = useStoredState(`${id}:verdict`, "");
  const rowTitle = upload ? "Row" : "Entry";
  const columns = useMemo(() => listColumns(query, rowTitle), [query, rowTitle]);
  const items = useMemo(() => {
    const [uncarriedIndexes, matchesText] = [new Set(upload?.uncarriedIndexes), createTextMatcher(pattern)];
    return entries
      .map((entry, index) => ({
        entry,
        rowNumber: upload?.rowNumbers?.[index] ?? index + 1,
        isUncarried: uncarriedIndexes.has(index),
      }))
      .filter(({ entry }) => !verdict || getVerdict(entry) === verdict)
      .filter(
        (item) =>
          !pattern || matchesText([item.entry.input, item.entry.variant, formatNotes(item, rowTitle)].join(" ")),
      );
  }, [entries, upload, pattern, verdict, rowTitle]);
  return (
    <Card id="list" title="Variants">
      <div class="row">
        <FilterInput value={pattern} onChange={setPattern} />
        <Select
          label="Show"
          value={verdict}
          options={[["", "Every verdict"], ...countVerdicts(entries)]}
          onChange={setVerdict}
        />
      </div>
      {!upload && (
        <p class="muted">Only the tab that read the file knows its rows, and which alleles its samples do not carry.</p>
      )}
      <Table columns={columns} items={items} filterKey={`${verdict} ${pattern}`} stateKey={id} />
    </Card>
  );
}
