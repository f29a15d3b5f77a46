// The other notations of a row's variant, which only the query can compare with it.

import { getCell, getNotation, parseVariantCell, type VariantCell } from "./cells";
import type { Layout } from "./layout";
import { isMatch } from "./rules";
import { isLifted, parsePosition } from "./statements";
import { formatStatedChange } from "./transcripts";

const MAX_OTHER_SPELLING_COUNT = 4;

const isLocatedSnv = ({ text }: VariantCell) =>
  isMatch("single_base_variant", text) && parsePosition(text) !== undefined;

// Returns the text to append to the entry of a row with one variant. `expected` is the assembly of the query.
export function formatOtherSpellings(
  layout: Layout,
  cells: string[],
  variants: VariantCell[],
  expected: string[],
): string {
  const [variant, secondVariant] = variants;
  if (!variant || secondVariant || variant.spelling === "identifier" || isMatch("structural_allele", variant.text))
    return "";
  const texts = layout.roles.map((role, index) => {
    if (layout.columns.includes(index) || (role !== "variant" && !layout.identifierIndexes.includes(index))) return "";
    const other = parseVariantCell(getCell(cells, index));
    if (!other) return "";
    if (other.spelling === "identifier") return other.text;
    if (role !== "variant" || [getNotation(other), "change"].includes(getNotation(variant))) return "";
    if (getNotation(other) === "change") return formatStatedChange(layout, cells, other, index);
    // The parser has compared two SNVs.
    return [variant, other].every(isLocatedSnv) || isLifted(layout, variant, other, index, expected) ? "" : other.text;
  });
  return [...new Set(texts.filter(Boolean))]
    .slice(0, MAX_OTHER_SPELLING_COUNT)
    .map((text) => ` ALSO=${text}`)
    .join("");
}
