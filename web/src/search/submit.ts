// The queries of one search: a count and, for a region or a gene, its record list.

import { generateKey, requestJson } from "../api";
import type { Catalog, QueryDocument, QueryRequest } from "../types";

// It includes the splice sites.
export const DEFAULT_PADDING = 2;

const DOSAGE_REFUSAL =
  '"Two alleles or more" needs a gene or a region. Choose "One allele or more"; a variant\'s answer has its homozygous carriers.';

const COMBINATION_REFUSAL =
  '"Carriers of all" needs a list of variants. A BED file gives the carriers in any of its regions.';

function submitQuery(request: QueryRequest, signal: AbortSignal): Promise<QueryDocument> {
  const headers = { "Idempotency-Key": generateKey() };
  return requestJson("/v1/queries?wait=0.25", {
    method: "POST",
    body: new Blob([JSON.stringify(request)]),
    headers,
    signal,
  });
}

// Leaves out the options of the form that do not apply to the target.
export async function submitSearch(
  form: QueryRequest,
  catalog: Catalog,
  signal: AbortSignal,
): Promise<QueryDocument[]> {
  if (form.regions && form.combine === "all") throw new Error(COMBINATION_REFUSAL);
  // Only a count can apply these conditions, so it also answers whether anybody meets them.
  const combine = form.variants ? form.combine : undefined;
  const isCount = form.kind !== "exists" || Boolean(combine ?? form.min_dosage ?? form.group_by);
  const assembly = catalog.assemblies.find(({ id }) => id === form.assembly);
  const feature = form.target ? form.feature : undefined;
  const request: QueryRequest = {
    ...form,
    kind: isCount ? "count" : "exists",
    feature,
    padding: feature && (form.padding ?? DEFAULT_PADDING),
    include_consequences: assembly?.has_annotation && assembly.matching === "normalized",
    combine,
    include_datasets: !form.variants,
  };
  // Only the service can tell whether the text is a gene.
  const first = await submitQuery(request, signal).catch((error: Error) => {
    if (error.message.startsWith("min_dosage requires")) throw new Error(DOSAGE_REFUSAL);
    if (error.message !== "feature and padding require gene") throw error;
    [request.feature, request.padding] = [undefined, undefined];
    return submitQuery(request, signal);
  });
  // A record list cannot select people by their alleles, and would contradict the count.
  if (form.kind !== "records" || form.min_dosage || first.query.variant || first.query.variants) return [first];
  return [
    first,
    await submitQuery({ ...request, kind: "records", group_by: undefined, include_datasets: false }, signal),
  ];
}
