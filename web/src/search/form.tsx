// The search form. Its state is a request.

import { useEffect, useRef } from "preact/hooks";
import { CONSEQUENCE_FILTERS } from "../answer/consequences";
import { FEATURE_LABELS, formatTarget, listScope } from "../format";
import { useFocusIfLost } from "../hooks";
import type { Catalog, Combine, GeneFeature, QueryKind, QueryRequest } from "../types";
import { Select } from "../widgets";
import { ColumnFields } from "./people";
import { DEFAULT_PADDING } from "./submit";
import { createPastedFile } from "./upload";
import { omitEmptyFields, splitValues } from "./values";

const KINDS = [
  ["records", "Carriers and variants"],
  ["count", "Carriers"],
  ["exists", "Existence only"],
];
const COMBINATIONS = [
  ["", "Each variant"],
  ["any", "Carriers of any"],
  ["all", "Carriers of all"],
];
const TYPES = [
  ["", "Any"],
  ...["SNV", "MNV", "INDEL", "INS", "DEL", "DUP", "INV", "CNV", "BND", "SV"].map((name) => [name]),
];
const FREQUENCIES = [
  ["", "Any"],
  ["0.05", "5%"],
  ["0.01", "1%"],
  ["0.001", "0.1%"],
  ["0.0001", "0.01%"],
];
const PADDINGS = ["0", "2", "8", "20", "75"].map((value) => [value]);
const DOSAGES = [
  ["", "One allele or more"],
  ["2", "Two alleles or more"],
];
const OVERLAPS = [
  ["", "Any"],
  ["0.5", "50%"],
  ["0.8", "80%"],
  ["0.95", "95%"],
];

interface FieldProps {
  form: QueryRequest;
  catalog: Catalog;
  onChange: (fields: Partial<QueryRequest>) => void;
}

function FilterFields(props: FieldProps) {
  const { form, catalog, onChange } = props;
  const columns = catalog.columns.filter((column) => column.dataset_count > 0);
  const changeFilter = (fields: QueryRequest["filter"]) =>
    onChange({ filter: omitEmptyFields({ ...form.filter, ...fields }) });
  const conditions = listScope({
    ...form,
    padding: form.feature && form.padding,
    feature: undefined,
    pass_only: false,
    calls: undefined,
  });
  if (form.filter?.protein_change) conditions.push(`protein change: ${form.filter.protein_change}`);
  if (form.transcript) conditions.push(`transcript: ${form.transcript}`);
  const resetFilters = () =>
    onChange({
      filter: undefined,
      people: undefined,
      combine: undefined,
      min_dosage: undefined,
      transcript: undefined,
      sites: undefined,
      exclude_sites: undefined,
      datasets: undefined,
    });
  return (
    <details class="options">
      <summary>Filters and groups{conditions.length > 0 && `: ${conditions.join("; ")}`}</summary>
      <div class="row options">
        <Select
          label="Variant type"
          value={form.filter?.variant_types?.join() ?? ""}
          options={TYPES}
          onChange={(value) => changeFilter({ variant_types: splitValues(value) })}
        />
        <Select
          label="Consequence"
          value={form.filter?.consequences?.join() ?? ""}
          options={CONSEQUENCE_FILTERS}
          onChange={(value) => changeFilter({ consequences: splitValues(value) })}
        />
        {form.feature && (
          <Select
            label="Bases around exons"
            value={String(form.padding ?? DEFAULT_PADDING)}
            options={PADDINGS}
            onChange={(value) => onChange({ padding: Number(value) })}
          />
        )}
        <Select
          label="Carrier frequency at most"
          value={String(form.filter?.max_carrier_frequency ?? "")}
          options={FREQUENCIES}
          onChange={(value) => changeFilter({ max_carrier_frequency: value ? Number(value) : undefined })}
        />
        <Select
          label="Reciprocal overlap at least"
          value={String(form.filter?.min_reciprocal_overlap ?? "")}
          options={OVERLAPS}
          onChange={(value) => changeFilter({ min_reciprocal_overlap: value ? Number(value) : undefined })}
        />
        <Select
          label="Alleles in a carrier"
          value={String(form.min_dosage ?? "")}
          options={DOSAGES}
          onChange={(value) => onChange({ min_dosage: value ? Number(value) : undefined })}
        />
        <Select
          label="Of a list"
          value={form.combine ?? ""}
          options={COMBINATIONS}
          onChange={(value) => onChange({ combine: (value as Combine) || undefined })}
        />
        <Select
          label="Without the site"
          value={form.exclude_sites?.join() ?? ""}
          options={[["", "None"], ...catalog.sites.map(({ id, name }) => [id, name ?? id])]}
          onChange={(value) => onChange({ exclude_sites: value ? splitValues(value) : undefined })}
        />
        {conditions.length > 0 && (
          <button type="button" onClick={resetFilters}>
            Reset
          </button>
        )}
      </div>
      {columns.map((column) => (
        <ColumnFields key={column.name} column={column} {...props} />
      ))}
    </details>
  );
}

interface PasteProps {
  pastedText: string;
  onPaste: (text: string) => void;
}

function PastedList({ pastedText: text, onPaste: setText, onSubmit }: PasteProps & { onSubmit: () => void }) {
  const details = useRef<HTMLDetailsElement>(null);
  useEffect(() => {
    if (text && details.current) details.current.open = true;
  }, [text]);
  return (
    <details class="options" ref={details}>
      <summary>Paste several variants</summary>
      <textarea
        aria-label="Pasted variants"
        placeholder="One variant on each line, or the rows of a spreadsheet"
        rows={5}
        spellcheck={false}
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button type="button" onClick={onSubmit}>
        Answer the list
      </button>
    </details>
  );
}

export function SearchForm(
  props: FieldProps & PasteProps & { listFile?: File; takesFocus: boolean; onSubmit: (file?: File) => void },
) {
  const { form, catalog, listFile, onChange } = props;
  const input = useFocusIfLost<HTMLInputElement>(props.takesFocus);
  const hasRestoredList = Boolean(form.variants ?? form.regions);
  const element = useRef<HTMLFormElement>(null);
  // A file or a pasted list is submitted without the form's own validation.
  const onSubmit = (file?: File) => {
    const inputs = element.current?.querySelectorAll<HTMLInputElement>("input:not(#target)") ?? [];
    if ([...inputs].every((input) => input.reportValidity())) props.onSubmit(file);
  };
  // The input would join the lines.
  const pasteLines = (event: ClipboardEvent) => {
    const text = event.clipboardData?.getData("text") ?? "";
    if (!/[\r\n]/.test(text.trim())) return;
    event.preventDefault();
    onChange({ target: undefined });
    props.onPaste(text);
  };
  const submitText = (event: Event) => {
    event.preventDefault();
    if (form.target || hasRestoredList) return onSubmit();
    onSubmit(listFile ?? createPastedFile(props.pastedText));
  };
  const submitFile = (input: HTMLInputElement) => {
    const file = input.files?.[0];
    input.value = "";
    if (!file) return;
    props.onPaste("");
    onSubmit(file);
  };
  return (
    <form id="search" class="card" autocomplete="off" ref={element} onSubmit={submitText}>
      <div class="row">
        <input
          id="target"
          ref={input}
          class="grow"
          type="search"
          aria-label="Variant, region or gene"
          spellcheck={false}
          required={!listFile && !props.pastedText && !hasRestoredList}
          placeholder={
            listFile?.name ??
            (hasRestoredList ? formatTarget(form) : "A variant, HGVS, an rsID, a protein change, a region or a gene")
          }
          value={form.target ?? ""}
          onInput={(event) =>
            onChange({
              target: event.currentTarget.value,
              filter: omitEmptyFields({ ...form.filter, protein_change: undefined }),
            })
          }
          onPaste={pasteLines}
        />
        <button type="submit" class="primary">
          Search
        </button>
      </div>
      <div class="row options">
        <Select
          label="Assembly"
          value={form.assembly}
          options={catalog.assemblies.map(({ id }) => [id])}
          onChange={(assembly) => onChange({ assembly })}
        />
        <Select
          label="Answer"
          value={form.kind}
          options={KINDS}
          onChange={(kind) => onChange({ kind: kind as QueryKind })}
        />
        <Select
          label="Of a gene"
          value={form.feature ?? "gene"}
          options={Object.entries(FEATURE_LABELS)}
          onChange={(value) => onChange({ feature: value === "gene" ? undefined : (value as GeneFeature) })}
        />
        <label>
          <input
            type="checkbox"
            checked={form.pass_only ?? false}
            onChange={(event) => onChange({ pass_only: event.currentTarget.checked })}
          />{" "}
          PASS only
        </label>
        <label>
          <input
            type="checkbox"
            checked={form.calls === "high_quality"}
            onChange={(event) => onChange({ calls: event.currentTarget.checked ? "high_quality" : undefined })}
          />{" "}
          High-quality calls
        </label>
        <label>
          Or a VCF, CSV, TSV or BED file <input type="file" onChange={(event) => submitFile(event.currentTarget)} />
        </label>
      </div>
      <PastedList
        {...props}
        onSubmit={() => onSubmit(form.variants && !form.target ? undefined : createPastedFile(props.pastedText))}
      />
      <FilterFields {...props} />
    </form>
  );
}
