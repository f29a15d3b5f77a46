// The verdict of a search, and the cards below it.

import { useMemo } from "preact/hooks";
import {
  abbreviateBases,
  formatAlleleFrequency,
  formatCarriers,
  formatCount,
  formatPeople,
  formatPercent,
  formatQuantity,
  formatTarget,
  formatTime,
  listScope,
} from "../format";
import { useFocusIfLost } from "../hooks";
import { buildQuestionLink, buildSearchLink } from "../route";
import { loadUploadNotes } from "../search/upload";
import { type Column, Table } from "../table";
import type { Catalog, Counts, GroupResult, QueryDocument, QueryRequest, QueryResult } from "../types";
import { WatchForm } from "../watches";
import { Card } from "../widgets";
import { Actions } from "./actions";
import { describeConsequence } from "./consequences";
import { countVerdicts, ListCard } from "./list";
import { listCoverageNotes, listReasons } from "./notes";
import { RecordsCard } from "./records";
import { ContactsCard, PartialWarning, SitesCard, StaleWarning } from "./sites";

// The counts that are shown only above 0.
const CARRIER_LABELS = [
  ["allele_count", "Alleles"],
  ["homozygous_count", "Homozygous"],
  ["hemizygous_count", "Hemizygous"],
  ["filtered_carrier_count", "Carriers failing FILTER"],
  ["unknown_value_carrier_count", "Carriers with unknown values"],
  ["low_quality_carrier_count", "Low-quality carriers"],
  ["unknown_quality_carrier_count", "Carriers of unknown quality"],
  ["off_target_carrier_count", "Off target, in no frequency"],
] as const;

const PEOPLE_LABELS = [
  ["called_sample_count", "People called"],
  ["unlisted_sample_count", "Assumed reference"],
  ["missing_sample_count", "Without a call"],
] as const;

// A region has no `carrier_frequency` of its own.
function getCarrierFrequency({
  carrier_frequency: frequency,
  carrier_count: carrierCount,
  sample_count: sampleCount,
}: Counts) {
  return frequency === undefined && carrierCount != null && sampleCount ? carrierCount / sampleCount : frequency;
}

const GROUP_COLUMNS: Column<GroupResult>[] = [
  { title: "Carriers", getValue: (group) => group.carrier_count, render: formatCarriers },
  {
    title: "Carrier frequency",
    getValue: getCarrierFrequency,
    render: (group) => formatPercent(getCarrierFrequency(group)),
    isSecondary: true,
  },
  { title: "Alleles", getValue: (group) => group.allele_count, isSecondary: true },
  {
    title: "Allele frequency",
    getValue: (group) => group.allele_frequency,
    render: (group) => formatPercent(group.allele_frequency),
    isOptional: true,
  },
  {
    title: "faf95",
    getValue: (group) => group.faf95,
    render: (group) => formatPercent(group.faf95),
    isSecondary: true,
    isOptional: true,
  },
  { title: "Homozygous", getValue: (group) => group.homozygous_count, isSecondary: true, isOptional: true },
];

function describeFinding(result: QueryResult): string {
  const people = formatPeople(result);
  if (result.verdict === "absent") return `No carrier among ${people}.`;
  if (result.verdict_reasons?.includes("filtered")) return listReasons(result).join(" ");
  if (result.verdict === "inconclusive")
    return `No carrier was found, but this is not "absent". ${listReasons(result).join(" ")}`;
  if (result.carrier_count == null) return `Found in a search of ${people}.`;
  return `${formatQuantity(result.carrier_count, "carrier")} among ${people} (${formatPercent(getCarrierFrequency(result))}).`;
}

function describeProgress({ query, interim }: QueryDocument): string {
  const finding = interim?.verdict === "present" && !query.variants ? ` So far: ${describeFinding(interim)}` : "";
  const duration = query.wait_for_sites
    ? " This can take up to a day, and goes on if you close the page; see Recent."
    : "";
  return `Waiting for the remaining sites.${duration}${finding}`;
}

// Returns the card's style and its title. A running query and a plain list have no verdict of their own.
function selectHeading({ state, query, result, error }: QueryDocument): [string, string] {
  if (error?.code === "cancelled") return ["list", "Cancelled"];
  const name = state === "running" || !result ? state : (result.verdict ?? "inconclusive");
  if (state === "running" || !result?.variants || query.combine)
    return [name, name.charAt(0).toUpperCase() + name.slice(1)];
  return [
    state === "partial" ? state : "list",
    countVerdicts(result.variants)
      .map(([, label]) => label)
      .join(", "),
  ];
}

function Finding({ result, query }: { result: QueryResult; query: QueryRequest }) {
  const counts = [
    ...CARRIER_LABELS.filter(
      ([field]) => result[field] || (field === "homozygous_count" && result.carrier_count && field in result),
    ),
    ...PEOPLE_LABELS.filter(([field]) => field in result),
  ].map(([field, label]) => [label, formatCount(result[field])]);
  if (result.carrier_count && "allele_frequency" in result)
    counts.unshift(["Allele frequency", formatAlleleFrequency(result)]);
  if (result.carrier_count && result.faf95 != null)
    counts.splice(1, 0, ["Filtering allele frequency (95%)", formatPercent(result.faf95)]);
  return (
    <>
      <p class="finding">{describeFinding(result)}</p>
      {query.people && result.sample_count === 0 && result.verdict_reasons?.includes("no_genotypes") && (
        <p>No covered person shows the selected values; rare values are hidden.</p>
      )}
      {counts.length > 0 && (
        <dl>
          {counts.map(([label, value]) => (
            <div key={label}>
              <dt>{label}</dt>
              <dd>{value}</dd>
            </div>
          ))}
        </dl>
      )}
      {result.related_variants?.map(({ variant, carrier_count: carrierCount }) => (
        <p key={variant}>
          Related: <a href={buildSearchLink(variant, query)}>{abbreviateBases(variant)}</a>,{" "}
          {formatQuantity(carrierCount, "carrier")}
        </p>
      ))}
    </>
  );
}

interface AnswerProps {
  documents: QueryDocument[];
  catalog: Catalog;
  // Set if the documents come from a link or the history, and not from a search that was just submitted.
  earlierTime?: string;
  // Repeats the search with `wait_for_sites`.
  onWait: () => void;
}

export function AnswerView({ documents, catalog, earlierTime, onWait }: AnswerProps) {
  const hasDosageCondition = Boolean(documents[0]?.query.min_dosage);
  const records = documents.find((document) => document.query.kind === "records" && !hasDosageCondition);
  // A dataset can be registered between the count and the record list.
  const isCountOutdated = documents[0]?.result?.verdict === "absent" && records?.result?.verdict === "present";
  const first = isCountOutdated ? records : documents[0];
  const id = documents[0]?.id;
  const upload = useMemo(() => (id ? loadUploadNotes(id) : null), [id]);
  const heading = useFocusIfLost<HTMLHeadingElement>();
  if (!first) return null;
  const { query, state } = first;
  const result = state === "running" ? undefined : first.result;
  const notes = result ? listCoverageNotes(result) : [];
  const target = query.gene ?? query.region;
  const [style, title] = selectHeading(first);
  const scope = [upload?.fileName ?? [], listScope(query)].flat();
  const valueColumns = (query.group_by ?? []).map((title) => ({
    title,
    getValue: (group: GroupResult) => group.values[title] ?? "(none)",
  }));
  return (
    <>
      <section id="verdict" class={`card ${style}`}>
        <h2 aria-live="polite" ref={heading} tabIndex={-1}>
          <span class="state">{title}</span>
          <code>{formatTarget(query)}</code>
        </h2>
        {result?.consequence && <p id="consequence">{describeConsequence(result)}</p>}
        {scope.length > 0 && <p class="scope">{scope.join("; ")}</p>}
        {earlierTime && result && (
          <p id="earlier-answer" class="scope">
            This is an earlier answer, from {formatTime(earlierTime)}. Search again for the current data.
          </p>
        )}
        {state === "running" && <p>{describeProgress(first)}</p>}
        {first.error && <p>{first.error.message}</p>}
        {result && (!query.variants || query.combine) && <Finding result={result} query={query} />}
        {result && hasDosageCondition && (
          <p>
            No variants are listed under this condition.{" "}
            {target && (
              <a href={buildQuestionLink(target, { ...query, min_dosage: undefined })}>List those of all carriers</a>
            )}
          </p>
        )}
        <PartialWarning document={first} catalog={catalog} />
        <StaleWarning document={first} />
        {documents.some((document) => document.state === "partial") && (
          <button type="button" onClick={onWait}>
            Wait for these sites
          </button>
        )}
        {notes.map((note) => (
          <p key={note} class="muted">
            {note}
          </p>
        ))}
        {result && first.matching === "trimmed" && (
          <p class="muted">There is no reference sequence, so other spellings of an indel do not match.</p>
        )}
        <Actions documents={hasDosageCondition ? [first] : documents} />
        {result && <WatchForm answer={first} />}
      </section>
      {result?.groups && result.verdict !== "inconclusive" && (
        <Card id="groups" title="Groups">
          <Table columns={[...valueColumns, ...GROUP_COLUMNS]} items={result.groups} />
        </Card>
      )}
      {first.sites.length > 0 && <SitesCard document={first} catalog={catalog} />}
      {result?.variants && <ListCard id={first.id} entries={result.variants} query={query} upload={upload} />}
      {records && <RecordsCard document={records} scope={query} shownNotes={notes} catalog={catalog} />}
      {result && <ContactsCard result={result} catalog={catalog} />}
    </>
  );
}
