// The question of an earlier answer, as it was submitted. Its echo has a resolved target and a default transcript.

import { buildQueryPath, requestJson } from "../api";
import { pickSearchOptions } from "../route";
import type { QueryDocument, QueryRequest, QuerySummary } from "../types";
import { omitEmptyFields } from "./values";

export const fetchSummary = (id: string, signal: AbortSignal) =>
  requestJson<QuerySummary>(`${buildQueryPath(id)}/summary`, { signal });

// Returns the form that gives `document`, whose summary has `input` and `transcript`.
export function restoreForm(
  { query, result }: QueryDocument,
  { input, transcript }: QuerySummary,
  hasRecordList = false,
): QueryRequest {
  // The service moves the change of a protein target into the filter.
  const isProteinTarget = Boolean(query.filter?.protein_change) && /[\s:]/.test(input ?? "");
  const target = (!isProteinTarget && query.gene) || (input ?? undefined);
  const filter = { ...query.filter, ...(isProteinTarget && { protein_change: undefined }) };
  const hasEverything = query.kind === "count" && (query.variant || query.variants || query.min_dosage);
  const feature = (query.feature === "gene" && !query.padding) || isProteinTarget ? undefined : query.feature;
  const variants = result?.variants?.map((entry) => entry.input) ?? query.variants;
  return {
    ...pickSearchOptions(query),
    filter: omitEmptyFields(filter),
    padding: feature && (query.padding ?? 0),
    combine: query.combine,
    min_dosage: query.min_dosage,
    kind: hasRecordList || hasEverything ? "records" : query.kind,
    target,
    feature,
    transcript,
    ...(target ? {} : { variants, regions: query.regions }),
  };
}
