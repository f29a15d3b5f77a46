// Numbers, alleles and requests as text.

import type { Counts, QueryRequest, Row } from "./types";

const MAX_BASE_COUNT = 16;
const MAX_NAME_COUNT = 20;
const numberFormat = new Intl.NumberFormat("en-US");

export const FEATURE_LABELS: Record<string, string> = { gene: "Whole span", exon: "Exons", cds: "Coding sequence" };

const OPERATOR_LABELS: Record<string, string> = {
  min: "at least",
  max: "at most",
  any: "any of",
  all: "all of",
  none: "none of",
};

export const formatCount = (count?: number | null) => (count == null ? "unknown" : numberFormat.format(count));

export function formatQuantity(count: number | null | undefined, singular: string, plural = `${singular}s`): string {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

// A download has all names.
export function formatNames(names: string[]): string {
  const omittedCount = names.length - MAX_NAME_COUNT;
  return names.slice(0, MAX_NAME_COUNT).join(", ") + (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
}

// Keeps enough digits to tell a fraction from 0 and from 1.
export function formatPercent(fraction?: number | null): string {
  if (fraction == null) return "unknown";
  const distance = Math.min(fraction, 1 - fraction);
  return `${(100 * fraction).toFixed(distance > 0 ? Math.ceil(-Math.log10(distance)) : 0)}%`;
}

// For a variant, people without a call are no evidence, so they are not counted.
export function countInformativePeople(counts: Counts): number {
  const { called_sample_count: calledCount, unlisted_sample_count: unlistedCount } = counts;
  return calledCount == null ? (counts.sample_count ?? 0) : calledCount + (unlistedCount ?? 0);
}

export function formatPeople(counts: Counts): string {
  const people = formatQuantity(counts.sample_count, "covered person", "covered people");
  const informativeCount = countInformativePeople(counts);
  return informativeCount === counts.sample_count ? people : `${formatCount(informativeCount)} of ${people}`;
}

export function formatAlleleFrequency(counts: Counts): string {
  const { allele_frequency: frequency, allele_number: calledCount, unlisted_sample_count: unlistedCount } = counts;
  const denominator = counts.on_target_alleles?.denominator ?? (calledCount ?? 0) + 2 * (unlistedCount ?? 0);
  return formatPercent(frequency) + (frequency == null ? "" : ` of ${formatCount(denominator)}`);
}

export const formatTime = (time: string) =>
  new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

export function formatCarriers(counts: Counts & { has_withheld_calls?: boolean }): string {
  const carriers = formatCount(counts.carrier_count);
  const lowerBound = counts.carrier_count ? `at least ${carriers}` : "withheld";
  return `${counts.has_withheld_calls ? lowerBound : carriers} / ${formatCount(countInformativePeople(counts))}`;
}

export function abbreviateBases(text: string): string {
  const abbreviateRun = (bases: string) =>
    `${bases.slice(0, MAX_BASE_COUNT / 2)}… (${formatCount(bases.length)} bases)`;
  return text.replace(/[ACGTN]+/g, (bases) => (bases.length > MAX_BASE_COUNT ? abbreviateRun(bases) : bases));
}

// With colons, an accession would make this SPDI, whose position is 0-based.
export const formatVariant = ({ contig, position, ref, alt, end }: Row) =>
  [contig, position, ref, alt].join("-") + (alt.startsWith("<") && end >= position + ref.length ? ` END=${end}` : "");

export function formatTarget(query: QueryRequest): string {
  const list = query.variants
    ? formatQuantity(query.variants.length, "variant")
    : formatQuantity(query.regions?.length, "region");
  const name = abbreviateBases(query.variant ?? query.gene ?? query.region ?? query.target ?? list);
  return `${[name, query.filter?.protein_change].filter(Boolean).join(" ")} on ${query.assembly}`;
}

function formatCondition(condition: unknown): string {
  if (typeof condition !== "object" || Array.isArray(condition)) return [condition].flat().join(" or ");
  const operators = Object.entries(condition ?? {}).filter(([, value]) => value != null);
  return operators.map(([name, value]) => `${OPERATOR_LABELS[name]} ${[value].flat().join(", ")}`).join(" and ");
}

// Lists everything besides the target that changes what an answer means.
export function listScope(query: QueryRequest): string[] {
  const conditions = [
    { ...query.filter, protein_change: undefined },
    query.people,
    { sites: query.sites, without_sites: query.exclude_sites, datasets: query.datasets },
  ]
    .flatMap((fields) => Object.entries(fields ?? {}))
    .filter(([, value]) => value != null)
    .map(([name, value]) => `${name.replaceAll("_", " ")}: ${formatCondition(value)}`);
  const options = [
    query.feature && FEATURE_LABELS[query.feature],
    query.pass_only && "PASS only",
    query.calls === "high_quality" && "high-quality calls",
    query.min_dosage && `at least ${query.min_dosage} alleles in a carrier`,
    query.padding && `${query.padding} bases around exons`,
    query.combine && `carriers of ${query.combine} of the variants`,
  ];
  return [...options.filter((text) => typeof text === "string"), ...conditions];
}
