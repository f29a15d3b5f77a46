// The bodies of the HTTP API. `generate-types.mjs` writes `schema.d.ts` from the OpenAPI document.

import type {
  AssemblyDocument,
  ColumnDocument,
  DatasetDocument,
  QueryResult,
  SiteDocument,
  VariantResult,
} from "./schema";

export type * from "./schema";

// The fields that results, groups, sites and rows share.
export type Counts = {
  [Field in Extract<keyof QueryResult, `${string}_${"count" | "frequency" | "number" | "alleles"}`>]?:
    | QueryResult[Field]
    | null;
};

// An entry with an error lacks the fields of a result, which the schema cannot express.
export type ListEntry = Partial<QueryResult> & Pick<VariantResult, "input" | "variant" | "error">;

export interface Catalog {
  assemblies: AssemblyDocument[];
  sites: SiteDocument[];
  columns: ColumnDocument[];
  datasets: DatasetDocument[];
}
