// The user's watches, and their events with whom to contact.

import { useEffect, useState } from "preact/hooks";
import { renderContact } from "./answer/sites";
import { type ApiError, requestJson, sendRequest } from "./api";
import { abbreviateBases, formatCount, formatNames, formatTarget, formatTime, listScope } from "./format";
import { repeatTask, useResource, useTask } from "./hooks";
import { buildQuestionLink } from "./route";
import { fetchSummary, restoreForm } from "./search/restore";
import { type Column, Table } from "./table";
import type {
  Catalog,
  QueryDocument,
  QueryRequest,
  SiteDocument,
  SiteList,
  WatchDocument,
  WatchEvent,
  WatchEventPage,
  WatchList,
} from "./types";
import { ActionButton, Card, ErrorMessage, StateLabel } from "./widgets";

const buildSeenKey = (user: string) => `last-seen-event:${user}`;

async function fetchPages<Page extends { next_cursor?: string | null }>(
  path: string,
  parameters: Record<string, string>,
  signal: AbortSignal,
) {
  const pages: Page[] = [];
  for (let query = parameters; ;) {
    const page = await requestJson<Page>(`${path}?${new URLSearchParams(query)}`, { signal });
    pages.push(page);
    if (!page.next_cursor) return pages;
    query = { ...parameters, cursor: page.next_cursor };
  }
}

// Counts the events that this browser has not shown yet.
export function WatchesLink({ user, isCurrent }: { user: string; isCurrent: boolean }) {
  const cursor = localStorage.getItem(buildSeenKey(user));
  const path = `/v1/watch-events?${new URLSearchParams(cursor ? { cursor } : {})}`;
  const newCount = useResource<WatchEventPage>(isCurrent ? undefined : path, true).body?.events.length;
  return <a href="#view=watches">Watches {newCount ? <span class="badge">{formatCount(newCount)} new</span> : null}</a>;
}

export function WatchForm({ answer }: { answer: QueryDocument }) {
  const [label, setLabel] = useState("");
  const [isStored, setStored] = useState(false);
  const [{ isRunning, error }, startTask] = useTask();
  const storeWatch = async (signal: AbortSignal) => {
    const query = { ...restoreForm(answer, await fetchSummary(answer.id, signal)), kind: "count", group_by: undefined };
    // A carrier whom this answer lacks is new.
    const { catalog_version, incomplete_sites } = answer;
    const body = new Blob([
      JSON.stringify({ query, label: label.trim() || undefined, catalog_version, incomplete_sites }),
    ]);
    // One answer has one watch, whatever its label.
    const headers = { "Idempotency-Key": `watch-${answer.id}` };
    await sendRequest("/v1/watches", { method: "POST", body, headers, signal }).catch((cause: ApiError) => {
      if (cause.code !== "idempotency_key_reused") throw cause;
    });
    setStored(true);
  };
  const submitForm = (event: Event) => {
    event.preventDefault();
    if (!isRunning) startTask(storeWatch);
  };
  return (
    <form id="watch" class="row actions" aria-live="polite" onSubmit={submitForm}>
      {isStored ? (
        <span>
          New carriers will be listed under <a href="#view=watches">Watches</a>.
        </span>
      ) : (
        <>
          <input
            aria-label="Label of the watch"
            placeholder="Label (optional)"
            maxLength={100}
            value={label}
            onInput={(event) => setLabel(event.currentTarget.value)}
          />
          <button type="submit" aria-busy={isRunning}>
            Watch
          </button>
          <ErrorMessage error={error} />
        </>
      )}
    </form>
  );
}

interface EventItem {
  event: WatchEvent;
  watch: WatchDocument;
  site?: SiteDocument;
  contacts: string[];
  isNew: boolean;
}

function renderTarget(query: QueryRequest, entry?: string | null) {
  const target = entry ?? query.variant ?? query.gene ?? query.region ?? query.target;
  const text = entry ? abbreviateBases(entry) : formatTarget(query);
  if (target) return <a href={buildQuestionLink(target, query)}>{text}</a>;
  return (
    <details>
      <summary>{text}</summary>
      {formatNames((query.variants ?? query.regions ?? []).map(abbreviateBases))}
    </details>
  );
}

// Returns the contacts of the event's datasets, or else its site's. An event without datasets means any of them.
function listContacts({ datasets: ids }: WatchEvent, site: SiteDocument | undefined, datasets: Catalog["datasets"]) {
  const contacts = datasets
    .filter(({ id }) => !ids?.length || ids.includes(id))
    .flatMap((dataset) => dataset.contact ?? site?.contact ?? []);
  return [...new Set(contacts.length > 0 ? contacts : [site?.contact ?? []].flat())];
}

const EVENT_LABELS: Record<string, string> = {
  uncounted_hit: "new hit, not counted",
  possible_hit: "possible new carrier",
};

const EVENT_COLUMNS: Column<EventItem>[] = [
  {
    title: "Time",
    getValue: ({ event }) => event.time,
    render: ({ event, isNew }) => (
      <>
        {formatTime(event.time)}
        {isNew && <span class="badge">new</span>}
      </>
    ),
  },
  { title: "Label", getValue: ({ watch }) => watch.label, isOptional: true },
  {
    title: "Target",
    getValue: ({ event, watch }) => event.variant ?? formatTarget(watch.query),
    render: ({ event, watch }) => renderTarget(watch.query, event.variant),
  },
  { title: "Site", getValue: ({ event, site }) => site?.name ?? event.site, isName: true },
  {
    title: "Carriers",
    getValue: ({ event }) => event.carrier_count,
    render: ({ event }) =>
      EVENT_LABELS[event.kind ?? ""] ??
      `${formatCount(event.previous_carrier_count)} → ${formatCount(event.carrier_count)}`,
  },
  {
    title: "Contact",
    getValue: ({ contacts }) => contacts[0],
    render: ({ contacts }) =>
      contacts.length > 0
        ? contacts.map((contact) => <div key={contact}>{renderContact({ contact })}</div>)
        : renderContact({}),
  },
];

export function WatchesView({ user }: { user: string }) {
  const [content, setContent] = useState<{ watches: WatchDocument[]; events: WatchEvent[]; firstNewIndex: number }>();
  const [{ error }, startTask] = useTask();
  const sites = useResource<SiteList>("/v1/sites").body?.sites;
  const datasets = useResource<Pick<Catalog, "datasets">>("/v1/datasets").body?.datasets;
  useEffect(() => {
    const cursor = localStorage.getItem(buildSeenKey(user));
    const loadContent = async (signal: AbortSignal) => {
      const events = (await fetchPages<WatchEventPage>("/v1/watch-events", {}, signal)).flatMap((page) => page.events);
      const watches = (await fetchPages<WatchList>("/v1/watches", { owner: user }, signal)).flatMap(
        (page) => page.watches,
      );
      // The event that was seen last can have been deleted with its watch, so the service tells which follow it.
      const path = `/v1/watch-events?${new URLSearchParams({ limit: "1", ...(cursor && { cursor }) })}`;
      const [firstNew] = (await requestJson<WatchEventPage>(path, { signal })).events;
      setContent({ watches, events, firstNewIndex: events.findIndex(({ id }) => id === firstNew?.id) });
      const lastId = events.at(-1)?.id;
      // Nobody sees the events of a hidden tab.
      if (lastId && !document.hidden) localStorage.setItem(buildSeenKey(user), lastId);
    };
    startTask((signal) => repeatTask(loadContent, signal));
  }, [user, startTask]);
  if (!content) return <ErrorMessage error={error} />;

  const watches = new Map(content.watches.map((watch) => [watch.id, watch]));
  const datasetsBySite = new Map(sites?.map(({ id }) => [id, datasets?.filter(({ site }) => site === id)]));
  const events = content.events.flatMap((event, index) => {
    const [watch, site] = [watches.get(event.watch_id), sites?.find(({ id }) => id === event.site)];
    const isNew = content.firstNewIndex >= 0 && index >= content.firstNewIndex;
    const contacts = listContacts(event, site, datasetsBySite.get(event.site) ?? []);
    return watch ? [{ event, watch, site, contacts, isNew }] : [];
  });
  const deleteWatch = async ({ id, label, query }: WatchDocument, signal: AbortSignal) => {
    if (!confirm(`Delete the watch "${label ?? formatTarget(query)}" and its events?`)) return;
    await sendRequest(`/v1/watches/${encodeURIComponent(id)}`, { method: "DELETE", signal }).catch(
      (cause: ApiError) => {
        if (cause.status !== 404) throw cause;
      },
    );
    setContent((current) => current && { ...current, watches: current.watches.filter((watch) => watch.id !== id) });
  };
  const columns: Column<WatchDocument>[] = [
    { title: "Label", getValue: ({ label }) => label, isOptional: true },
    { title: "Target", getValue: ({ query }) => formatTarget(query), render: ({ query }) => renderTarget(query) },
    { title: "Scope", getValue: ({ query }) => listScope(query).join("; "), isSecondary: true },
    {
      title: "Since",
      getValue: (watch) => watch.created_at,
      render: (watch) => formatTime(watch.created_at),
      isSecondary: true,
    },
    {
      title: "State",
      getValue: ({ state }) => state,
      render: ({ state, error }) => error?.message ?? <StateLabel state={state} />,
    },
    {
      title: "Action",
      getValue: () => undefined,
      render: (watch) => <ActionButton key={watch.id} label="Delete" action={(signal) => deleteWatch(watch, signal)} />,
    },
  ];
  return (
    <>
      <ErrorMessage error={error} />
      <Card id="events" title="New carriers" takesFocus>
        {events.length > 0 ? <Table columns={EVENT_COLUMNS} items={events.toReversed()} /> : "None yet."}
      </Card>
      <Card id="watches" title="Your watches">
        {watches.size > 0 ? (
          <Table columns={columns} items={content.watches} />
        ) : (
          'None yet. Press "Watch" beside an answer.'
        )}
      </Card>
    </>
  );
}
