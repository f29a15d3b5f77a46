// The parts of the HTTP API's bodies that the page uses. `/openapi.json` describes all of them.

export type Kind = "exists" | "count" | "records";

export interface QueryRequest {
  kind: Kind;
  assembly: string;
  target?: string;
  variant?: string;
  variants?: string[];
  region?: string;
  regions?: string[];
  gene?: string;
  feature?: string;
  pass_only?: boolean;
  filter?: { variant_types?: string[] | null; max_carrier_frequency?: number; min_reciprocal_overlap?: number };
  people?: Record<string, string[]>;
  group_by?: string[];
  combine?: string;
  sites?: string[];
  datasets?: string[];
  include_datasets?: boolean;
}

export interface Counts {
  sample_count?: number;
  carrier_count?: number | null;
  allele_count?: number | null;
  homozygous_count?: number;
  hemizygous_count?: number;
  filtered_carrier_count?: number;
  off_target_carrier_count?: number;
  called_sample_count?: number;
  allele_number?: number;
  on_target_alleles?: { numerator: number; denominator: number };
  unlisted_sample_count?: number;
  missing_sample_count?: number;
  carrier_frequency?: number | null;
  allele_frequency?: number | null;
}

export interface Row extends Counts {
  contig: string;
  position: number;
  end: number;
  ref: string;
  alt: string;
  site_count: number;
}

export interface Group extends Counts {
  values: Record<string, string | null>;
}

export interface DatasetResult extends Counts {
  id: string;
  site: string;
  exists: boolean;
}

export interface QueryResult extends Counts {
  verdict: "present" | "absent" | "inconclusive";
  verdict_reasons?: string[];
  related_variants?: { variant: string; carrier_count: number | null }[];
  overlapping_variant_count?: number;
  variant_count?: number;
  uncovered_datasets: string[];
  partly_covered_datasets?: string[];
  uncounted_datasets: string[];
  unverified_datasets?: string[];
  lifted_datasets?: string[];
  unconsulted_datasets: { id: string; reason: string; detail?: string }[];
  groups?: Group[];
  datasets?: DatasetResult[];
  variants?: ListEntry[];
  records?: Row[];
  next_cursor?: string | null;
}

export interface ListEntry extends Partial<QueryResult> {
  input: string;
  variant?: string;
  error?: { message: string };
}

export interface SiteResult extends Counts {
  id: string;
  state: "running" | "complete" | "incomplete";
  datasets: string[];
  exists: boolean | null;
  reason?: string;
  data_age_s?: number;
  progress?: { completed_task_count: number; task_count: number };
}

export interface QuerySummary {
  id: string;
  state: "running" | "complete" | "partial" | "failed";
  query: QueryRequest;
}

export interface RecentQuery extends QuerySummary {
  submitted_at: string;
}

export interface QueryDocument extends QuerySummary {
  matching: "normalized" | "trimmed";
  result?: QueryResult;
  interim?: QueryResult;
  error?: { message: string };
  sites: SiteResult[];
  duration_ms?: number;
}

export interface Identity {
  user: string;
  role: string;
}

export interface Assembly {
  id: string;
}

export interface Member {
  id: string;
  name?: string;
  description?: string;
  contact?: string;
}

export interface Dataset extends Member {
  site: string;
  assembly: string;
  queryable_columns?: string[];
}

export interface Catalog {
  assemblies: Assembly[];
  sites: Member[];
  datasets: Dataset[];
}

export interface Span {
  contig: string;
  start: number;
  end: number;
}

export interface Gene {
  exons: Span[];
  coding_sequence: Span[];
}

export interface Load {
  permits_in_use: number;
  permit_count: number;
  queued_read_count: number;
}

export interface NodeStatus {
  rpc_address: string;
  is_reachable: boolean;
  is_ready?: boolean;
  is_leader?: boolean;
  is_draining?: boolean;
  message?: string | null;
  warnings?: string[];
}

export interface SiteStatus extends Load {
  id: string;
  health: string;
  max_concurrent_reads: number;
  latency_p50_ms: number | null;
  latency_p99_ms: number | null;
  error?: string | null;
}

export interface ClusterStatus {
  running_query_count: number;
  is_recovery_pending?: boolean;
  coordinators: NodeStatus[];
  workers: (NodeStatus & Load)[];
  sites: SiteStatus[];
}
