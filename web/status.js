// The status of nodes and sites.

import { createCard, createStateLabel, createTable, formatCount, formatQuantity } from "./dom.js";

const formatLatency = (milliseconds) => (milliseconds == null ? "" : `${milliseconds.toFixed(0)} ms`);
const createNodeLabel = (isHealthy) => createStateLabel(isHealthy ? "healthy" : "failing");
const listLoadCells = (entry) => [`${entry.permits_in_use} / ${entry.permit_count}`, formatCount(entry.queued_read_count)];

export function createStatusView(status) {
  const coordinators = status.coordinators.map((node) => [
    node.rpc_address,
    createNodeLabel(node.is_reachable && node.is_ready),
    node.is_leader ? "leader" : "follower",
  ]);
  const workers = status.workers.map((node) => [
    node.rpc_address,
    node.is_draining ? "draining" : createNodeLabel(node.is_reachable),
    formatCount(node.site_count),
    ...listLoadCells(node),
  ]);
  const sites = status.sites.map((site) => [
    site.id,
    createStateLabel(site.health),
    formatCount(site.max_concurrent_reads),
    ...listLoadCells(site),
    ...[site.latency_p50_ms, site.latency_p99_ms].map(formatLatency),
    site.error,
  ]);
  const running = formatQuantity(status.running_query_count, "running query", "running queries");
  const loadTitles = ["Permits in use", "Queued reads"];
  return [
    createCard(`Coordinators (${running})`, createTable(["Address", "Health", "Role"], coordinators)),
    createCard("Workers", createTable(["Address", "Health", "Sites", ...loadTitles], workers)),
    createCard("Sites", createTable(["Site", "Health", "Cap", ...loadTitles, "Median", "p99", "Error"], sites)),
  ];
}
