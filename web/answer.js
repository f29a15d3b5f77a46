// The verdict of a query, with its coverage and counts.

import { buildQueryPath, downloadExport, requestJson } from "./api.js";
import { createSiteChart } from "./charts.js";
import { createCard, createElement, createStateLabel, createTable, formatCount, formatQuantity, showError } from "./dom.js";
import { createRecordsView } from "./records.js";

const COUNT_LABELS = {
  allele_count: "Alleles",
  homozygous_count: "Homozygous",
  hemizygous_count: "Hemizygous",
  filtered_carrier_count: "Carriers failing FILTER",
  called_sample_count: "People called",
  unlisted_sample_count: "People in datasets without the record",
};

const COVERAGE_LABELS = {
  uncovered_datasets: "Not covered, so not evidence of absence",
  partly_covered_datasets: "Only partly covered",
  uncounted_datasets: "Listed without genotypes, so not counted",
};

function getVerdict(result, state) {
  if (result.error) return "error";
  if (result.exists === true) return "present";
  if (result.exists === false && state === "complete") return "absent";
  return state === "running" ? "running" : "incomplete";
}

function describeAnswer(verdict, result, state) {
  const people = formatQuantity(result.sample_count, "covered person", "covered people");
  if (state === "running") return "Waiting for the remaining sites.";
  if (verdict === "absent") return `No carrier among ${people}. Every consulted site was read.`;
  if (verdict === "incomplete") return `This is not "absent". The complete sites have no carrier among ${people}.`;
  if (result.carrier_count == null) return `Found in a search of ${people}.`;
  const percent = Number(((100 * result.carrier_count) / result.sample_count).toPrecision(2));
  const scope = state === "partial" ? " at the complete sites" : "";
  return `${formatQuantity(result.carrier_count, "carrier")} among ${people}${scope} (${percent}% of those people).`;
}

function createPartialWarning(query) {
  const sites = query.sites.filter((site) => site.state === "incomplete");
  const title = `Partial answer: ${sites.length} of ${query.sites.length} sites could not be read and are not counted.`;
  const reasons = sites.map((site) => createElement("p", {}, `${site.id}: ${site.reason}`));
  return sites.length > 0 && createElement("div", { class: "warning" }, createElement("strong", {}, title), reasons);
}

function createCoverageNotes({ result, matching }) {
  const unconsulted = result.unconsulted_datasets.map(({ id, reason }) => `${id} (${reason.replaceAll("_", " ")})`);
  const lists = Object.entries(COVERAGE_LABELS).map(([field, label]) => [label, result[field] ?? []]);
  const notes = [...lists, ["Not consulted", unconsulted]]
    .filter(([, datasets]) => datasets.length > 0)
    .map(([label, datasets]) => `${label}: ${datasets.join(", ")}.`);
  if (result.overlapping_variant_count > 0) {
    const variants = formatQuantity(result.overlapping_variant_count, "other variant");
    notes.push(`This span overlaps ${variants}. Search the position to check for another spelling.`);
  }
  if (matching === "trimmed") notes.push("This assembly has no reference, so other spellings of an indel do not match.");
  return notes.map((note) => createElement("p", { class: "muted" }, note));
}

function createActions(query) {
  const createButton = (label, action) =>
    createElement("button", { type: "button", onclick: () => action().catch(showError) }, label);
  const link = createElement("a", { href: `#${new URLSearchParams({ query: query.id })}` }, "Link to this query");
  if (query.state === "running") {
    const cancel = createButton("Cancel", () => requestJson(buildQueryPath(query.id), { method: "DELETE" }));
    return createElement("div", { class: "row actions" }, link, cancel);
  }
  const hasVariants = query.query.kind === "records" || query.query.variant || query.query.variants;
  const formats = ["TSV", "JSON", "Parquet", ...(hasVariants ? ["VCF"] : [])];
  const buttons = formats.map((name) => createButton(name, () => downloadExport(query, name.toLowerCase())));
  return createElement("div", { class: "row actions" }, link, "Download", buttons);
}

function createVerdictCard(verdict, title, { query }, ...children) {
  const list = query.variants ? formatQuantity(query.variants.length, "variant") : formatQuantity(query.regions?.length, "region");
  const target = createElement("code", {}, `${query.variant ?? query.gene ?? query.region ?? list} on ${query.assembly}`);
  const heading = createElement("h2", {}, createElement("span", { class: "state" }, title), target);
  return createElement("section", { id: "verdict", class: `card ${verdict}`, role: "status" }, heading, ...children);
}

function createSingleAnswer(query) {
  const { result, state } = query;
  const verdict = getVerdict(result, state);
  const counts = Object.entries(COUNT_LABELS)
    .filter(([field]) => field in result && verdict === "present")
    .map(([field, label]) => [createElement("dt", {}, label), createElement("dd", {}, formatCount(result[field]))]);
  return createVerdictCard(
    verdict,
    verdict[0].toUpperCase() + verdict.slice(1),
    query,
    createElement("p", {}, describeAnswer(verdict, result, state)),
    createPartialWarning(query),
    counts.length > 0 && createElement("dl", {}, counts.map((terms) => createElement("div", {}, terms))),
    createCoverageNotes(query),
    createActions(query),
  );
}

function createPanelAnswer(query) {
  const totals = { present: 0, absent: 0, incomplete: 0, error: 0 };
  const rows = query.result.variants.map((entry) => {
    const verdict = getVerdict(entry, query.state);
    totals[verdict] += 1;
    const carriers = entry.exists == null ? "" : formatCount(entry.exists ? entry.carrier_count : 0);
    const uncovered = entry.uncovered_datasets?.length > 0 && `Not covered: ${entry.uncovered_datasets.join(", ")}`;
    const people = entry.error ? "" : formatCount(entry.sample_count);
    return [entry.input, entry.variant, createStateLabel(verdict), carriers, people, entry.error?.message ?? uncovered];
  });
  const title = Object.entries(totals).filter(([, count]) => count > 0).map(([name, count]) => `${formatCount(count)} ${name}`);
  const table = createTable(["Input", "Variant", "Verdict", "Carriers", "Covered people", "Note"], rows);
  const state = query.state === "partial" ? "incomplete" : "absent";
  return createVerdictCard(state, title.join(", "), query, createPartialWarning(query), createCoverageNotes(query), table, createActions(query));
}

// Returns the cards of `query`. A record list that follows its count has no verdict of its own.
export function createQueryView(query, hasVerdict) {
  if (query.state === "failed") {
    return [createVerdictCard("failed", "Failed", query, createElement("p", {}, query.error.message))];
  }
  const isPanel = query.result.variants && query.state !== "running";
  const cards = hasVerdict ? [isPanel ? createPanelAnswer(query) : createSingleAnswer(query), createSiteChart(query)] : [];
  if (query.query.kind === "records") {
    const notes = hasVerdict ? [] : [createPartialWarning(query), ...createCoverageNotes(query), createActions(query)];
    const content = query.state === "running" ? createElement("p", {}, "Reading the sites.") : createRecordsView(query);
    cards.push(createCard("Variants", notes, content));
  }
  return cards;
}
