// The user's recent queries.

import { abbreviateBases, formatTarget, formatTime, listScope } from "./format";
import { usePages } from "./hooks";
import { buildQueryLink } from "./route";
import { type Column, Table } from "./table";
import type { QueryList, QuerySummary } from "./types";
import { ActionButton, Card, ErrorMessage, StateLabel } from "./widgets";

const PAGE_QUERY_COUNT = 100;

interface Search extends QuerySummary {
  ids: string[];
}

function renderTarget({ ids, query, input }: Search) {
  const [target, typedTarget] = [formatTarget(query), abbreviateBases(input ?? "")];
  const isRespelled = !target.startsWith(typedTarget);
  return (
    <a href={buildQueryLink(ids)}>
      {isRespelled ? (
        <>
          {typedTarget} <span class="muted">({target})</span>
        </>
      ) : (
        target
      )}
    </a>
  );
}

// A list has no verdict of its own, and a hit does not show that its counts are partial.
const listLabels = ({ state, verdict }: Search) =>
  !verdict ? [state] : state === "partial" ? [verdict, state] : [verdict];

const COLUMNS: Column<Search>[] = [
  {
    title: "Target",
    getValue: ({ query, input }) => input ?? formatTarget(query),
    render: renderTarget,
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
  {
    title: "Answer",
    getValue: (search) => listLabels(search).join(),
    render: (search) =>
      listLabels(search).map((label) => (
        <div key={label}>
          <StateLabel state={label} />
        </div>
      )),
  },
];

// The page submits the record list of a search as soon as its count is acknowledged, which an election can delay.
const MAX_PAIR_INTERVAL_MS = 60_000;
const STATES_BY_SEVERITY = ["failed", "partial", "running"] as const;

// A search for a region or a gene is a count and then a record list of the same target.
function isOneSearch(count: QuerySummary, records: QuerySummary): boolean {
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
function joinSearches(queries: QuerySummary[], hasMore: boolean): Search[] {
  const searches: Search[] = [];
  for (const summary of queries) {
    const later = searches.at(-1);
    if (later?.ids.length === 1 && isOneSearch(summary, later)) {
      later.ids.unshift(summary.id);
      if (later.verdict !== "present") later.verdict = summary.verdict;
      later.state = STATES_BY_SEVERITY.find((state) => [later.state, summary.state].includes(state)) ?? later.state;
    } else searches.push({ ...summary, ids: [summary.id] });
  }
  // The count of the oldest record list can be on the next page.
  const oldest = searches.at(-1);
  return hasMore && oldest?.ids.length === 1 && oldest.query.kind === "records" ? searches.slice(0, -1) : searches;
}

export function RecentQueries() {
  const { items, isLoaded, error, loadMore } = usePages<QueryList, QuerySummary>(
    `/v1/queries?limit=${PAGE_QUERY_COUNT}`,
    (page) => page.queries,
    (page) => (page.has_more ? page.queries.at(-1)?.id : undefined),
  );
  return (
    <Card id="recent" title="Your recent queries" takesFocus>
      <ErrorMessage error={error} />
      {isLoaded &&
        (items.length > 0 ? (
          <Table columns={COLUMNS} items={joinSearches(items, Boolean(loadMore))} isPaged={false} />
        ) : (
          "None yet."
        ))}
      {loadMore && <ActionButton label="Show older queries" action={loadMore} />}
    </Card>
  );
}
