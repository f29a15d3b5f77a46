// The assemblies that a list and its rows state.

import {
  getCell,
  getNotation,
  joinCells,
  listAssemblies,
  parseNumber,
  parseVariantCell,
  RowError,
  type VariantCell,
} from "./cells";
import { hasKnownTitles, type Layout, listValues, selectCells } from "./layout";
import {
  ACCESSIONS,
  ASSEMBLIES,
  CONTIG_HEADERS,
  captureGroup,
  createError,
  isMatch,
  listMatchingKeys,
  removeMatches,
} from "./rules";
import type { Row } from "./text";

// Among adjacent notes, only those of the highest priority count.
const [COMMENT_PRIORITY, DECLARATION_PRIORITY, COORDINATE_PRIORITY] = [0, 1, 2];
// The notations of one indel differ in their position.
const MAX_POSITION_OFFSET = 100;
// HGVS and VCF write an indel at opposite ends of its repeat.
const MAX_REPEAT_OFFSET = 1000;

export interface RowAssemblies {
  // From the variant's cell or an assembly column. They replace the list's.
  declared?: string[];
  // From other cells that hold only an assembly. They must agree with the list's.
  named?: string[];
  // From free text. They count if nothing else states an assembly.
  mentioned?: string[];
}

function scanCells(cells: string[]): RowAssemblies {
  const isDistinct = (cell: string) => isMatch("distinct_assembly", cell);
  // `B37` can be a sample.
  const isName = (cell: string) => isMatch("assembly_cell", cell) && (isDistinct(cell) || cell === cell.toLowerCase());
  return {
    named: cells.filter(isName).flatMap(listAssemblies),
    mentioned: cells.filter((cell) => isDistinct(cell) && !isName(cell)).flatMap(listAssemblies),
  };
}

// Returns whether `name`, the fourth field of a BED line, shows that its column does not hold assemblies.
export const isFeatureName = (name: string) => !isMatch("missing_value", name) && !isMatch("assembly_cell", name);

// `cells` follow the 1-based region. Skips a feature name such as `hs1`, and a locus outside the region.
export function scanBedCells(cells: string[], start: number, end: number, hasFeatureNames: boolean): RowAssemblies {
  const isStatement = (cell: string, index: number) => {
    if (index === 0 && hasFeatureNames && isMatch("bed_numbered_name", cell)) return false;
    const position = cell.includes(":") ? parsePosition(cell) : undefined;
    return position === undefined || (start - MAX_POSITION_OFFSET <= position && position <= end + MAX_POSITION_OFFSET);
  };
  return scanCells(cells.filter(isStatement));
}

function listAssemblyCells(layout: Layout, cells: string[]): string[] {
  const genomeCells = listValues(layout, cells, "genome").filter((cell) => isMatch("assembly_value", cell));
  return [...listValues(layout, cells, "assembly"), ...genomeCells];
}

export function findRowAssemblies(
  layout: Layout,
  cells: string[],
  variant: VariantCell,
  queryAssembly: string,
): RowAssemblies {
  const declared = [...variant.assemblies];
  for (const cell of listAssemblyCells(layout, cells)) {
    const names = listAssemblies(`build ${cell}`);
    if (names.length === 0 && !isMatch("species_name", cell) && cell.toLowerCase() !== queryAssembly.toLowerCase())
      throw new RowError("(unknown assembly)");
    declared.push(...names);
  }
  if (declared.length > 0) return { declared: [...declared, ...listAssemblies(layout.usedTitles)] };
  const ownPosition = parsePosition(variant.text);
  // The position of an SNV differs only with the coordinate base.
  const maxOffset = isMatch("single_base_variant", variant.text) ? 1 : MAX_POSITION_OFFSET;
  const [otherCells, implied]: [string[], string[]] = [[], []];
  const [titleNames, exactNames] = [new Set<string>(), new Set<string>()];
  for (const [index, cell] of cells.entries()) {
    if (layout.columns.includes(index) || layout.roles[index] === "alias") continue;
    const title = getCell(layout.titles.cells, index);
    if (isMatch("person_identifier", cell) && isMatch("person_title", title)) continue;
    const position = parsePosition(cell);
    if (ownPosition !== undefined && position !== undefined) {
      // The assembly of another position, such as a lifted one, is not that of the variant.
      if (Math.abs(position - ownPosition) > maxOffset && !variant.text.endsWith(`=${position}`)) continue;
      for (const name of listAssemblies(title)) {
        // GRCh37 and GRCh38 have the same mitochondrial sequence, unlike hg19.
        if (!(isMatch("grch_name", title) && isMatch("mitochondrial_variant", variant.text))) titleNames.add(name);
        if (position === ownPosition) exactNames.add(name);
      }
    }
    implied.push(...listMatchingKeys(ACCESSIONS, getCell(cell.split(":"), 0)));
    otherCells.push(cell);
  }
  // A position that is equal on several assemblies does not select one.
  if (exactNames.size < 2 || listAssemblies(queryAssembly).some((name) => !exactNames.has(name)))
    implied.push(...[...titleNames].filter((name) => exactNames.has(name) || exactNames.size === 0));
  const { named, mentioned = [] } = scanCells(otherCells);
  const hasPosition = !["change", "identifier"].includes(getNotation(variant));
  return { named, mentioned: hasPosition ? [...mentioned, ...implied] : [] };
}

// Returns whether `other`, in column `index`, states another assembly than that of `variant`.
export function isLifted(
  layout: Layout,
  variant: VariantCell,
  other: VariantCell,
  index: number,
  expected: string[],
): boolean {
  const formatNames = ({ assemblies, text }: VariantCell, title: string) =>
    [...new Set([...assemblies, ...listMatchingKeys(ACCESSIONS, text), ...listAssemblies(title)])].sort().join();
  const otherNames = formatNames(other, getCell(layout.titles.cells, index));
  return otherNames !== "" && otherNames !== (formatNames(variant, layout.usedTitles) || expected.toSorted().join());
}

// X, Y and MT count as one contig, because they have many names and share the pseudoautosomal regions.
const hasOtherContig = (variant: VariantCell, other: VariantCell) =>
  [variant, other].every(({ text }) => !isMatch("foreign_accession", text)) &&
  captureGroup("autosome_number", variant.text) !== captureGroup("autosome_number", other.text);

// Returns a number that is equal for an SNV, for its exchanged alleles and for those of the other strand.
function computeSubstitutionClass({ text }: VariantCell): number | undefined {
  const bases = captureGroup("substitution_bases", text)?.toUpperCase();
  return bases ? "ACGT".indexOf(bases.slice(0, 1)) ^ "ACGT".indexOf(bases.slice(-1)) : undefined;
}

// Returns whether the marker name `other` is none of `variants` on any assembly or strand.
export function isOtherMarker(variants: VariantCell[], other: VariantCell): boolean {
  const [first = other] = variants;
  const hasPositions = [first, other].every(({ text }) => parsePosition(text) !== undefined);
  if (!hasPositions || isMatch("structural_allele", first.text)) return false;
  const [classes, otherClass] = [variants.map(computeSubstitutionClass), computeSubstitutionClass(other)];
  return (
    hasOtherContig(first, other) || (![otherClass, ...classes].includes(undefined) && !classes.includes(otherClass))
  );
}

// Returns whether `other`, in column `index`, has other genomic coordinates than `variants` on their assembly.
export function hasOtherPosition(
  layout: Layout,
  variants: VariantCell[],
  other: VariantCell,
  index: number,
  expected: string[],
): boolean {
  const findBase = ({ text }: VariantCell) => captureGroup("single_base_variant", text)?.toUpperCase();
  const [first = other] = variants;
  const [position, otherPosition] = [parsePosition(first.text), parsePosition(other.text)];
  if (position === undefined || otherPosition === undefined || isMatch("structural_allele", first.text)) return false;
  if (isLifted(layout, first, other, index, expected)) return false;
  if (hasOtherContig(first, other)) return true;
  const offset = Math.abs(
    position + Number(first.spelling === "spdi") - otherPosition - Number(other.spelling === "spdi"),
  );
  const [bases, base] = [variants.map(findBase), findBase(other)];
  return base && bases.every(Boolean)
    ? offset > 0 || !bases.includes(base)
    : offset > MAX_REPEAT_OFFSET + first.text.length;
}

// Returns whether the comment `text` is only a variant, at another position than `previous_variant`.
export function isOtherVariantComment(text: string, previousVariant: string): boolean {
  const variant = parseVariantCell(captureGroup("variant_comment", text) ?? "");
  if (!variant) return false;
  const [position, previousPosition] = [parsePosition(variant.text), parsePosition(previousVariant)];
  if (position === undefined || previousPosition === undefined) return false;
  return Math.abs(position - previousPosition) > MAX_POSITION_OFFSET;
}

// Returns the number that `cell` is, or the position of the locus or the variant with which it starts.
export function parsePosition(cell: string): number | undefined {
  if (!cell.includes(":") && !isMatch("mention", cell)) return parseNumber(cell);
  return parseNumber(captureGroup("locus_position", removeMatches("assembly_statement", cell)) ?? "");
}

// Collects what the notes of a list state.
export class Statements {
  readonly expected: string[];
  // The list names GRCh37 only as hg19, whose chrM has other positions.
  private isHg19 = false;
  private readonly listNames = new Set<string>();
  private readonly rowNames = new Set<string>();
  private blockNames: string[] = [];
  private blockPriority = COMMENT_PRIORITY;

  // `assembly` is that of the query.
  constructor(assembly: string) {
    this.expected = listAssemblies(assembly);
  }

  // `text` is the whole file.
  detectHg19(text: string) {
    this.isHg19 = isMatch("hg19_name", text) && !isMatch("cambridge_assembly_name", text);
  }

  addNote(text: string) {
    this.addNames(COORDINATE_PRIORITY, listMatchingKeys(CONTIG_HEADERS, text));
    this.addNames(DECLARATION_PRIORITY, listAssemblies(captureGroup("bed_database", text) ?? ""));
    // The last name of a path is the file's own.
    const names = (text.includes(" ") ? [text] : text.split("/")).map(listAssemblies).findLast(({ length }) => length);
    this.addNames(
      isMatch("assembly_declaration", text) ? DECLARATION_PRIORITY : COMMENT_PRIORITY,
      names ?? listMatchingKeys(ACCESSIONS, text),
    );
  }

  // Returns the text that describes the variants: their titles, and cells that are not the title of other data.
  addTitles(layout: Layout, titles: string[]): string {
    const usedTitles = joinCells(selectCells(titles, layout.columns));
    this.addNames(COORDINATE_PRIORITY, listAssemblies(usedTitles));
    const isHeading = !hasKnownTitles(layout) || isMatch("assembly_sentence", joinCells(titles));
    const note = joinCells(
      titles.filter(
        (_, index) =>
          isHeading || index >= layout.maxWidth || ["assembly", "genome"].includes(getCell(layout.roles, index)),
      ),
    );
    this.addNote(note);
    return `${usedTitles} ${note}`;
  }

  private addNames(priority: number, names: string[]) {
    if (names.length > 0 && priority > this.blockPriority) [this.blockPriority, this.blockNames] = [priority, []];
    if (priority === this.blockPriority) this.blockNames.push(...names);
  }

  // Ends the block of adjacent notes. The row's assemblies also apply to rows that state none, as merged cells do.
  addRow({ declared = [], named = [] }: RowAssemblies) {
    for (const name of [...declared, ...named]) this.rowNames.add(name);
    for (const name of this.blockNames) this.listNames.add(name);
    [this.blockPriority, this.blockNames] = [COMMENT_PRIORITY, []];
  }

  // The assembly cell, and the `heading` of a row that fills most titled cells, apply only to rows that state none.
  addInvalidRow(layout: Layout, row: Row, heading: string) {
    const usedText = joinCells(selectCells(row.cells, layout.columns));
    const isData =
      layout.titleCount > 1 &&
      layout.delimiter !== " " &&
      row.number > layout.titles.number &&
      2 * row.cells.filter(Boolean).length > layout.titleCount &&
      !isMatch("comment", heading) &&
      !isMatch("assembly_sentence", heading) &&
      listAssemblies(usedText).length === 0 &&
      (listAssemblies(row.cells.find(Boolean) ?? "").length === 0 || isMatch("variant_data", usedText));
    if (isData) for (const name of listAssemblies(heading)) this.rowNames.add(name);
    else this.addNote(heading);
    const footers = row.cells.filter((cell) => isMatch("assembly_footer", cell));
    for (const cell of [...listAssemblyCells(layout, row.cells), ...footers])
      for (const name of listAssemblies(`build ${cell}`)) this.rowNames.add(name);
  }

  // Returns the text to append to `entry`, or nothing for several assemblies. Call it after all rows.
  buildSuffix(entry: string, { declared, named = [], mentioned = [] }: RowAssemblies): string | undefined {
    const candidates = declared ? [declared] : [[...this.checkListNames(), ...named], mentioned, [...this.rowNames]];
    const [name, otherName] = new Set(candidates.find(({ length }) => length));
    if (otherName) return undefined;
    if (this.isHg19 && name === "GRCh37" && isMatch("hg19_mitochondrial_variant", entry)) return " (hg19)";
    return name && !this.expected.includes(name) ? ` (${name})` : "";
  }

  private checkListNames(): string[] {
    const names = ASSEMBLIES.map(([name]) => name).filter(
      (name) => this.listNames.has(name) || this.blockNames.includes(name),
    );
    if (names.length > 1) throw createError("ambiguous_assembly", ...names);
    if (names[0] && this.expected[0] && !this.expected.includes(names[0]))
      throw createError("other_assembly", names[0], this.expected[0]);
    return names;
  }
}
