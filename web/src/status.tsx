// The status of sites and nodes, with the failing ones first.

import { useEffect, useState } from "preact/hooks";
import { requestJson, sleep } from "./api";
import { formatQuantity } from "./format";
import { useFocusAnchor, useTask } from "./hooks";
import { type Column, Table } from "./table";
import type { ClusterStatus, CoordinatorStatus, SiteStatus, WorkerStatus } from "./types";
import { Card, ErrorMessage, StateLabel } from "./widgets";

type Load = Pick<SiteStatus, "permits_in_use" | "permit_count" | "queued_read_count">;
type NodeStatus = Partial<CoordinatorStatus & WorkerStatus>;

const REFRESH_INTERVAL_MS = 2000;
const HEALTH_ORDER = ["failing", "stale", "slow", "unassigned", "paused", "draining", "healthy"];

const rankHealth = ({ health }: { health: string }) => HEALTH_ORDER.indexOf(health);

const HEALTH_COLUMN: Column<{ health: string }> = {
  title: "Health",
  getValue: rankHealth,
  render: ({ health }) => <StateLabel state={health} />,
};

const LOAD_COLUMNS: Column<Load>[] = [
  {
    title: "Permits in use",
    getValue: (load) => load.permits_in_use,
    render: (load) => `${load.permits_in_use} / ${load.permit_count}`,
    isSecondary: true,
  },
  { title: "Queued reads", getValue: (load) => load.queued_read_count, isSecondary: true },
];

const SITE_COLUMNS: Column<SiteStatus>[] = [
  { title: "Site", getValue: (site) => site.id, isName: true },
  HEALTH_COLUMN,
  { title: "Cap", getValue: (site) => site.max_concurrent_reads, isSecondary: true },
  ...LOAD_COLUMNS,
  { title: "Median ms", getValue: (site) => site.latency_p50_ms && Math.round(site.latency_p50_ms), isSecondary: true },
  { title: "p99 ms", getValue: (site) => site.latency_p99_ms && Math.round(site.latency_p99_ms) },
  { title: "Error", getValue: (site) => site.error },
];

const NODE_COLUMNS: Column<NodeStatus & { health: string }>[] = [
  { title: "Address", getValue: (node) => `${node.rpc_address}${node.is_leader ? " (leader)" : ""}`, isName: true },
  HEALTH_COLUMN,
  {
    title: "Warnings",
    getValue: (node) => [node.message ?? [], node.warnings ?? []].flat().join("; "),
  },
];

function addHealth<Node extends NodeStatus>(node: Node) {
  const isHealthy = node.is_reachable && node.is_ready !== false;
  return { ...node, health: node.is_draining ? "draining" : isHealthy ? "healthy" : "failing" };
}

// A steward gets no nodes, and so no card for them.
function HealthCard<Item extends { health: string }>(props: { title: string; columns: Column<Item>[]; items: Item[] }) {
  const items = props.items.toSorted((left, right) => rankHealth(left) - rankHealth(right));
  const healthyCount = items.filter(({ health }) => health === "healthy").length;
  if (items.length === 0) return null;
  return (
    <Card title={`${props.title} (${healthyCount} of ${items.length} healthy)`} takesFocus>
      <Table columns={props.columns} items={items} />
    </Card>
  );
}

function describeOutage({ coordinators, is_recovery_pending: isRecoveryPending }: ClusterStatus): string | undefined {
  if (coordinators.length > 0 && !coordinators.some((node) => node.is_ready))
    return "The coordinators have no quorum, so queries are refused. Start or reconnect the unreachable ones.";
  return isRecoveryPending ? "No site is read until an admin runs fedvar admin confirm-recovery." : undefined;
}

export function StatusView() {
  const [status, setStatus] = useState<ClusterStatus & { time: string }>();
  const [{ error }, startTask] = useTask();
  useFocusAnchor();
  useEffect(() => {
    startTask(async (signal) => {
      for (;;) {
        setStatus({
          ...(await requestJson<ClusterStatus>("/v1/status", { signal })),
          time: new Date().toLocaleTimeString(),
        });
        await sleep(REFRESH_INTERVAL_MS);
      }
    });
  }, [startTask]);
  if (error || !status) return <ErrorMessage error={error} />;
  const nodes = [...status.coordinators, ...status.workers].map(addHealth);
  const failingCount = nodes.filter(({ health }) => health === "failing").length;
  const runningQueries = formatQuantity(status.running_query_count, "running query", "running queries");
  return (
    <>
      <p class="muted">
        Updated at {status.time}. {nodes.length > 0 && `${runningQueries}. `}
        {failingCount > 0 && (
          <span class="state failing">{formatQuantity(failingCount, "failing node")}, listed below the sites.</span>
        )}
      </p>
      <ErrorMessage error={describeOutage(status)} />
      <HealthCard title="Sites" columns={SITE_COLUMNS} items={status.sites} />
      <HealthCard title="Coordinators" columns={NODE_COLUMNS} items={status.coordinators.map(addHealth)} />
      <HealthCard title="Workers" columns={[...NODE_COLUMNS, ...LOAD_COLUMNS]} items={status.workers.map(addHealth)} />
    </>
  );
}
