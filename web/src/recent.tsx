// The user's recent queries.

import { RECENT_QUERIES_PATH } from "./api";
import { formatTarget, formatTime, listScope } from "./format";
import { useResource } from "./hooks";
import { buildQueryLink } from "./route";
import { type Column, Table } from "./table";
import type { QuerySummary, RecentQuery } from "./types";
import { Card, ErrorMessage, StateLabel } from "./widgets";

interface Search extends RecentQuery {
  ids: string[];
}

const COLUMNS: Column<Search>[] = [
  {
    title: "Target",
    getValue: ({ query }) => formatTarget(query),
    render: ({ ids, query }) => <a href={buildQueryLink(ids)}>{formatTarget(query)}</a>,
  },
  {
    title: "Scope",
    getValue: ({ query }) =>
      [...listScope(query), ...(query.group_by ?? []).map((column) => `by ${column}`)].join("; "),
  },
  { title: "Kind", getValue: ({ query }) => query.kind, isSecondary: true },
  {
    title: "Time",
    getValue: (search) => search.submitted_at,
    render: (search) => formatTime(search.submitted_at),
    isSecondary: true,
  },
  { title: "State", getValue: ({ state }) => state, render: ({ state }) => <StateLabel state={state} /> },
];

// The page submits the record list of a search as soon as its count is acknowledged.
const MAX_PAIR_INTERVAL_MS = 5000;
const STATES_BY_SEVERITY = ["failed", "partial", "running"] as const;

// A search for a region or a gene is a count and then a record list of the same target.
function isOneSearch(count: RecentQuery, records: RecentQuery): boolean {
  const identifySearch = ({ query }: QuerySummary) =>
    JSON.stringify([formatTarget(query), query.regions, listScope(query)]);
  const hasKinds = count.query.kind === "count" && records.query.kind === "records";
  const intervalMs = Date.parse(records.submitted_at) - Date.parse(count.submitted_at);
  const hasVariants = count.query.variant || count.query.variants;
  return (
    hasKinds && !hasVariants && intervalMs <= MAX_PAIR_INTERVAL_MS && identifySearch(count) === identifySearch(records)
  );
}

// `queries` has the newest first.
function joinSearches(queries: RecentQuery[]): Search[] {
  const searches: Search[] = [];
  for (const summary of queries) {
    const later = searches.at(-1);
    if (later?.ids.length === 1 && isOneSearch(summary, later)) {
      later.ids.unshift(summary.id);
      later.state = STATES_BY_SEVERITY.find((state) => [later.state, summary.state].includes(state)) ?? later.state;
    } else searches.push({ ...summary, ids: [summary.id] });
  }
  return searches;
}

export function RecentQueries() {
  const { body, error } = useResource<{ queries: RecentQuery[] }>(RECENT_QUERIES_PATH);
  return (
    <Card id="recent" title="Your recent queries">
      <ErrorMessage error={error} />
      {body && (body.queries.length > 0 ? <Table columns={COLUMNS} items={joinSearches(body.queries)} /> : "None yet.")}
    </Card>
  );
}
