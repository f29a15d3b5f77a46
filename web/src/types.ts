// The bodies of the HTTP API. `generate-types.mjs` writes `schema.d.ts` from the OpenAPI document.

import type { AssemblyDocument, DatasetDocument, QueryResult, SiteDocument } from "./schema";

export type * from "./schema";

// The fields that results, groups, sites and rows share.
export type Counts = Partial<
  Pick<QueryResult, Extract<keyof QueryResult, `${string}_${"count" | "frequency" | "number" | "alleles"}`>>
>;

export interface Catalog {
  assemblies: AssemblyDocument[];
  sites: SiteDocument[];
  datasets: DatasetDocument[];
}
