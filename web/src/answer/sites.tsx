// The answer of each site, and whom to contact about a hit.

import { useState } from "preact/hooks";
import { formatCount, formatNames } from "../format";
import { type Column, Table } from "../table";
import type { Catalog, QueryDocument, QueryResult, SiteResult } from "../types";
import { Card } from "../widgets";

// Data that a site confirmed more recently counts as just read.
const MIN_REPORTED_AGE_S = 2;
const COLLAPSED_SITE_COUNT = 12;

export function PartialWarning({ document, catalog }: { document: QueryDocument; catalog: Catalog }) {
  const names = new Map(catalog.sites.map(({ id, name }) => [id, name && `${name} (${id})`]));
  const sites = document.sites.filter(({ state }) => state === "incomplete");
  if (sites.length === 0) return null;
  return (
    <div class="warning">
      <strong>
        Partial answer: {sites.length} of {document.sites.length} sites could not be read and are not counted.
      </strong>
      {sites.map(({ id, reason }) => (
        <p key={id}>
          {names.get(id) ?? id}: {reason}
        </p>
      ))}
    </div>
  );
}

export function StaleWarning({ document }: { document: QueryDocument }) {
  const sites = document.stale_sites?.map(({ id, data_age_s: ageS }) => `${id} (${formatCount(ageS)} s)`);
  return sites?.length ? (
    <p class="warning">These sites are down, and are counted as of their last confirmation: {formatNames(sites)}.</p>
  ) : null;
}

// Returns the label of a site and the fraction of its bar that is filled. Only the whole answer has a verdict.
function describeSite(site: SiteResult, maxCarrierCount: number, selectsPeople: boolean): [string, number] {
  const { completed_task_count: completedCount = 0, task_count: taskCount = 1 } = site.progress ?? {};
  if (site.state === "running") return [`${completedCount} of ${taskCount} tasks`, completedCount / taskCount];
  if (site.state === "incomplete") return ["incomplete", 0];
  if (site.progress) return ["complete", 1];
  if (site.sample_count === 0 && site.exists === null) return [selectsPeople ? "nobody selected" : "not covered", 0];
  if (site.carrier_count == null) return site.exists ? ["present", 1] : ["no hit", 0];
  return [
    `${formatCount(site.carrier_count)} / ${formatCount(site.sample_count)}`,
    site.carrier_count / maxCarrierCount,
  ];
}

function describeDataAge(document: QueryDocument): string | undefined {
  const sites = document.sites.filter((site) => (site.data_age_s ?? 0) >= MIN_REPORTED_AGE_S);
  const [oldest] = sites.toSorted((left, right) => (right.data_age_s ?? 0) - (left.data_age_s ?? 0));
  return (
    oldest &&
    `${sites.length} of ${document.sites.length} sites were answered from memory. The oldest data, of ${oldest.id}, was last confirmed ${formatCount(oldest.data_age_s)} s before the query.`
  );
}

// Unfinished sites come first, and then those with the most carriers.
const rankSite = (site: SiteResult) =>
  site.state === "complete" ? (site.carrier_count ?? Number(site.exists)) : Number.MAX_SAFE_INTEGER;

export function SitesCard({ document, catalog }: { document: QueryDocument; catalog: Catalog }) {
  const [isExpanded, setExpanded] = useState(false);
  const sites = document.sites.toSorted((left, right) => rankSite(right) - rankSite(left));
  const maxCarrierCount = Math.max(1, ...sites.map((site) => site.carrier_count ?? 0));
  const completeCount = sites.filter(({ state }) => state === "complete").length;
  const subject = sites.some((site) => site.carrier_count != null) ? "Carriers / covered people by site" : "Sites";

  function renderSite(site: SiteResult) {
    const isFiltered = site.state === "complete" && document.result?.verdict_reasons?.includes("filtered");
    const [label, fraction] = isFiltered
      ? ["filtered", 0]
      : describeSite(site, maxCarrierCount, Boolean(document.query.people));
    const name = catalog.sites.find(({ id }) => id === site.id)?.name ?? site.id;
    return (
      <div key={site.id} class={`site ${site.state}`} title={`${name}: ${site.reason ?? site.datasets.join(", ")}`}>
        <span>{name}</span>
        <div class="track">
          <div class="bar" style={{ width: `${100 * fraction}%` }} />
        </div>
        <span>{label}</span>
      </div>
    );
  }

  return (
    <Card title={`${subject} (${completeCount} of ${sites.length} complete)`}>
      <div class="sites">{sites.slice(0, isExpanded ? undefined : COLLAPSED_SITE_COUNT).map(renderSite)}</div>
      {sites.length > COLLAPSED_SITE_COUNT && (
        <button type="button" class="actions" aria-expanded={isExpanded} onClick={() => setExpanded(!isExpanded)}>
          {isExpanded ? "Show fewer sites" : `Show all ${sites.length} sites`}
        </button>
      )}
      <p id="data-age" class="muted">
        {describeDataAge(document)}
      </p>
    </Card>
  );
}

interface Contact {
  dataset: string;
  site: string;
  description?: string | null;
  carrierCount?: number | null;
  contact?: string;
}

export function renderContact({ contact = "None given; ask the administrator" }: Pick<Contact, "contact">) {
  const address = contact.match(/[\w.+-]+@[\w-]+(\.[\w-]+)+/)?.[0];
  return address ? <a href={`mailto:${address}`}>{contact}</a> : contact;
}

const CONTACT_COLUMNS: Column<Contact>[] = [
  { title: "Dataset", getValue: (entry) => entry.dataset },
  { title: "Site", getValue: (entry) => entry.site, isName: true },
  { title: "Description", getValue: (entry) => entry.description, isSecondary: true, isOptional: true },
  { title: "Carriers", getValue: (entry) => entry.carrierCount, isOptional: true },
  { title: "Contact", getValue: (entry) => entry.contact, render: renderContact },
];

export function ContactsCard({ result, catalog }: { result: QueryResult; catalog: Catalog }) {
  const datasets = new Map(catalog.datasets.map((dataset) => [dataset.id, dataset]));
  const contacts = result.datasets
    ?.filter(({ exists }) => exists)
    .sort((left, right) => (right.carrier_count ?? 0) - (left.carrier_count ?? 0))
    .map((hit) => {
      const [dataset, site] = [datasets.get(hit.id), catalog.sites.find(({ id }) => id === hit.site)];
      return {
        dataset: dataset?.name ?? hit.id,
        site: site?.name ?? hit.site,
        description: dataset?.description ?? site?.description,
        carrierCount: hit.carrier_count,
        contact: dataset?.contact ?? site?.contact ?? undefined,
      };
    });
  return contacts?.length ? (
    <Card id="contacts" title="Whom to contact">
      <Table columns={CONTACT_COLUMNS} items={contacts} />
    </Card>
  ) : null;
}
