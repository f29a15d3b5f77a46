// The other notations of a row's variant, which only the query can compare with it.

import { getCell, getNotation, parseVariantCell, type VariantCell } from "./cells";
import type { Layout } from "./layout";
import { captureGroup, isMatch } from "./rules";
import { isLifted, parsePosition } from "./statements";
import { formatGeneChange, formatStatedChange } from "./transcripts";

const MAX_OTHER_SPELLING_COUNT = 4;

const isLocatedSnv = ({ text }: VariantCell) =>
  isMatch("single_base_variant", text) && parsePosition(text) !== undefined;

// The parser has compared two SNVs. A contig that is no chromosome or accession can be a person's name.
const needsComparison = (variant: VariantCell, other: VariantCell) =>
  (parsePosition(other.text) !== undefined || isMatch("mitochondrial_change", other.text)) &&
  !isMatch("structural_allele", other.text) &&
  ![variant, other].every(isLocatedSnv);

// Returns the text to append to the entry of a row with one variant. `expected` is the assembly of the query.
export function formatOtherSpellings(
  layout: Layout,
  cells: string[],
  variants: VariantCell[],
  expected: string[],
): string {
  const [variant, secondVariant] = variants;
  if (!variant || secondVariant || isMatch("structural_allele", variant.text)) return "";
  const texts = layout.roles.map((role, index) => {
    if (layout.columns.includes(index) || (role !== "variant" && !layout.identifierIndexes.includes(index))) return "";
    const other = parseVariantCell(getCell(cells, index));
    if (
      !other ||
      getNotation(other) === getNotation(variant) ||
      isMatch("alias_title", getCell(layout.titles.cells, index))
    )
      return "";
    // In upper case, it can be a person's number in a study.
    if (other.spelling === "identifier") return other.text.startsWith("RS") ? "" : other.text;
    if (role !== "variant") return "";
    // An rsID states no allele, so it is also compared with a change without a transcript.
    if (getNotation(other) === "change")
      return (
        formatStatedChange(layout, cells, other, index) ||
        (variant.spelling === "identifier"
          ? formatGeneChange(layout, cells, other) || captureGroup("change", other.text)
          : "")
      );
    return needsComparison(variant, other) && !isLifted(layout, variant, other, index, expected) ? other.text : "";
  });
  return [...new Set(texts.filter(Boolean))]
    .slice(0, MAX_OTHER_SPELLING_COUNT)
    .map((text) => ` ALSO=${text}`)
    .join("");
}
