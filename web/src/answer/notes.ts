// What qualifies a verdict, as sentences.

import { formatNames, formatQuantity } from "../format";
import type { QueryResult } from "../types";

const REASONS: Record<string, string> = {
  incomplete_sites: "Some sites were not read.",
  no_genotypes: "Nobody is genotyped for this target.",
  related_variants: "A related variant may be the same allele.",
  filtered:
    'An option leaves out a carrier or a variant that can be the target. Reset the filters, and clear "PASS only" and "High-quality calls", to count them.',
  unverified_datasets: "A dataset that was not read whole may hold the target.",
  unknown_values: "A carrier's values in the selected columns are unknown or hidden.",
  withheld_calls: "Some calls are withheld, because too few people of a group are genotyped there.",
  invalid_variants: "Some entries of the list have an error.",
};

const DATASET_LABELS = [
  ["uncovered_datasets", "Not covered, so not evidence of absence"],
  ["partly_covered_datasets", "Only partly covered"],
  ["uncounted_datasets", "Not fully counted in"],
  ["unverified_datasets", "Outdated or unverified"],
  ["lifted_datasets", "Lifted to another assembly for"],
] as const;

export const listReasons = (result: Partial<QueryResult>) =>
  result.verdict_reasons?.map((reason) => REASONS[reason] ?? reason) ?? [];

export function listCoverageNotes(result: Partial<QueryResult>): string[] {
  const lists = new Map<string, string[]>(DATASET_LABELS.map(([field, label]) => [label, result[field] ?? []]));
  for (const { id, reason, detail } of result.unconsulted_datasets ?? []) {
    const label = `Not consulted (${[reason.replaceAll("_", " "), detail].filter(Boolean).join(": ")})`;
    lists.set(label, [...(lists.get(label) ?? []), id]);
  }
  const notes = [...lists].filter(([, ids]) => ids.length > 0).map(([label, ids]) => `${label}: ${formatNames(ids)}.`);
  const overlapCount = result.overlapping_variant_count;
  return overlapCount ? [...notes, `Its span overlaps ${formatQuantity(overlapCount, "other variant")}.`] : notes;
}
