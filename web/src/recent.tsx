// The user's recent queries.

import { formatTarget, listScope } from "./format";
import { useResource } from "./hooks";
import { buildQueryLink } from "./route";
import { type Column, Table } from "./table";
import type { QuerySummary } from "./types";
import { Card, ErrorMessage, StateLabel } from "./widgets";

interface RecentQuery extends QuerySummary {
  submitted_at: string;
}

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
    render: (search) => new Date(search.submitted_at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" }),
    isSecondary: true,
  },
  { title: "State", getValue: ({ state }) => state, render: ({ state }) => <StateLabel state={state} /> },
];

// A search on the page is a count and then a record list of the same target. `queries` has the newest first.
function joinSearches(queries: RecentQuery[]): Search[] {
  const identifySearch = ({ query }: QuerySummary) =>
    JSON.stringify([formatTarget(query), query.regions, listScope(query)]);
  const searches: Search[] = [];
  for (const summary of queries) {
    const later = searches.at(-1);
    const isPair = later?.query.kind === "records" && later.ids.length === 1 && summary.query.kind === "count";
    if (isPair && identifySearch(later) === identifySearch(summary)) later.ids.unshift(summary.id);
    else searches.push({ ...summary, ids: [summary.id] });
  }
  return searches;
}

export function RecentQueries() {
  const { body, error } = useResource<{ queries: RecentQuery[] }>("/v1/queries?limit=50");
  return (
    <Card id="recent" title="Your recent queries">
      <ErrorMessage error={error} />
      {body && (body.queries.length > 0 ? <Table columns={COLUMNS} items={joinSearches(body.queries)} /> : "None yet.")}
    </Card>
  );
}
