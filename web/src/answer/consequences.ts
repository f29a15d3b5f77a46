// The four classes of consequences by which a gene's variants are colored and filtered.

import { abbreviateBases } from "../format";
import type { QueryResult, Row } from "../types";

const TERMS_BY_CLASS: Record<string, string[]> = {
  "Loss of function": [
    "transcript_ablation",
    "splice_acceptor_variant",
    "splice_donor_variant",
    "stop_gained",
    "frameshift_variant",
    "feature_truncation",
  ],
  "Missense or in-frame": [
    "missense_variant",
    "inframe_insertion",
    "inframe_deletion",
    "protein_altering_variant",
    "start_lost",
    "stop_lost",
  ],
  Synonymous: ["synonymous_variant"],
};

const CLASSES_BY_TERM = new Map(
  Object.entries(TERMS_BY_CLASS).flatMap(([name, terms]) => terms.map((term) => [term, name] as const)),
);

// A row has only its most severe term, which is the splice region for a synonymous change at an exon's edge.
export const classifyConsequence = ({ consequence, hgvs_p }: Row) =>
  consequence === "splice_region_variant" && /^p\.(?!Ter|Met1=).*=$/.test(hgvs_p ?? "")
    ? "Synonymous"
    : (CLASSES_BY_TERM.get(consequence ?? "") ?? "Other");

export const formatConsequence = (term?: string | null) => term?.replace(/_variant$/, "").replaceAll("_", " ");

// Each value of `filter.consequences`, separated by commas, and its label.
export const CONSEQUENCE_FILTERS = [
  ["", "Any"],
  ["lof", "Loss of function"],
  [TERMS_BY_CLASS["Missense or in-frame"]?.join() ?? "", "Missense or in-frame"],
  [`lof,${TERMS_BY_CLASS["Missense or in-frame"]?.join()}`, "Either of them"],
  ["synonymous_variant", "Synonymous"],
];

// Returns text such as "BRAF NM_004333.6:c.1799T>A p.Val600Glu (missense)".
export function describeConsequence({ gene, transcript, hgvs_c, hgvs_p, consequence }: Partial<QueryResult>) {
  const change = [transcript, hgvs_c && abbreviateBases(hgvs_c)].filter(Boolean).join(":");
  return consequence
    ? [gene, change, hgvs_p, `(${formatConsequence(consequence)})`].filter(Boolean).join(" ")
    : undefined;
}
