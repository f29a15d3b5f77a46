// The chart of sites and the plot of a region's variants.

import { createCard, createElement, formatCount, formatQuantity } from "./dom.js";

const PLOT = { width: 1100, height: 190, left: 52, right: 40, top: 20, bottom: 24 };

// Returns the label of a site and the fraction of its bar that is filled.
function describeSite(site, maxCarrierCount) {
  const { completed_task_count: completed = 0, task_count: total = 1 } = site.progress ?? {};
  if (site.state === "running") return [`${completed} of ${total} tasks`, completed / total];
  if (site.state === "incomplete") return ["incomplete", 0];
  if (site.sample_count === 0 && !site.exists) return ["not covered", 0];
  if (site.carrier_count == null) return site.exists == null ? ["complete", 0] : site.exists ? ["present", 1] : ["absent", 0];
  return [`${formatCount(site.carrier_count)} / ${formatCount(site.sample_count)}`, site.carrier_count / maxCarrierCount];
}

export function createSiteChart(query) {
  const maxCarrierCount = Math.max(1, ...query.sites.map((site) => site.carrier_count ?? 0));
  const rows = query.sites.map((site) => {
    const [label, fraction] = describeSite(site, maxCarrierCount);
    const bar = createElement("div", { class: "bar" });
    bar.style.width = `${100 * fraction}%`;
    const attributes = { class: `site ${site.state}`, title: `${site.id}: ${site.reason ?? site.datasets.join(", ")}` };
    const track = createElement("div", { class: "track" }, bar);
    return createElement("div", attributes, createElement("span", {}, site.id), track, createElement("span", {}, label));
  });
  const completeCount = query.sites.filter((site) => site.state === "complete").length;
  const subject = query.sites.some((site) => site.carrier_count != null) ? "Carriers / covered people by site" : "Sites";
  return createCard(`${subject} (${completeCount} of ${rows.length} complete)`, createElement("div", { class: "sites" }, rows));
}

// Plots carriers on a logarithmic axis against position, for the sorted `rows` of one contig.
export function createVariantPlot(rows) {
  const [start, end] = [rows[0].position, rows.at(-1).position];
  const decadeCount = Math.ceil(Math.log10(rows.reduce((maximum, row) => Math.max(maximum, row.carrier_count), 10)));
  const getX = (position) => PLOT.left + ((position - start) / (end - start || 1)) * (PLOT.width - PLOT.left - PLOT.right);
  const getY = (count) => PLOT.height - PLOT.bottom - (Math.log10(count) / decadeCount) * (PLOT.height - PLOT.top - PLOT.bottom);
  const gridLines = Array.from({ length: decadeCount + 1 }, (_, decade) => {
    const y = getY(10 ** decade);
    return [
      createElement("line", { x1: PLOT.left, x2: PLOT.width - PLOT.right, y1: y, y2: y }),
      createElement("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, formatCount(10 ** decade)),
    ];
  });
  const positions = new Set([0, 0.25, 0.5, 0.75, 1].map((fraction) => Math.round(start + fraction * (end - start))));
  const ticks = [...positions].map((position) =>
    createElement("text", { x: getX(position), y: PLOT.height - 6, "text-anchor": "middle" }, formatCount(position)),
  );
  const points = rows.filter((row) => row.carrier_count > 0).map((row) => {
    const type = row.ref.length + row.alt.length === 2 ? "snv" : "other";
    const title = createElement("title", {}, `${row.position} ${row.ref}>${row.alt}: ${formatQuantity(row.carrier_count, "carrier")}`);
    return createElement("circle", { class: type, cx: getX(row.position), cy: getY(row.carrier_count), r: 3 }, title);
  });
  const label = `Carriers by position on ${rows[0].contig}; SNVs are blue and other variants orange`;
  const attributes = { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": label };
  return createElement("svg", attributes, createElement("text", { x: PLOT.left, y: 10 }, label), gridLines.flat(), ticks, points);
}
