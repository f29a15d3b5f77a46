// The queries of one search: a count and, for a region or a gene, its record list.

import { generateKey, requestJson } from "../api";
import type { QueryDocument, QueryRequest } from "../types";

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
export async function submitSearch(form: QueryRequest, signal: AbortSignal): Promise<QueryDocument[]> {
  const isCount = form.kind !== "exists";
  const request: QueryRequest = {
    ...form,
    kind: isCount ? "count" : "exists",
    feature: form.target ? form.feature : undefined,
    group_by: isCount ? form.group_by : undefined,
    combine: isCount && form.variants ? form.combine : undefined,
    include_datasets: !form.variants,
  };
  // Only the service can tell whether the text is a gene.
  const first = await submitQuery(request, signal).catch((error: Error) => {
    if (error.message !== "feature requires gene") throw error;
    request.feature = undefined;
    return submitQuery(request, signal);
  });
  if (form.kind !== "records" || first.query.variant || first.query.variants) return [first];
  return [
    first,
    await submitQuery({ ...request, kind: "records", group_by: undefined, include_datasets: false }, signal),
  ];
}
